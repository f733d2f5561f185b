"""A verdict lists the causes of the feeders and of the network independently, and none that lacks evidence."""

from contextlib import nullcontext
from dataclasses import replace

import pytest

from tdopf.formats.grid.directory import read_grid_directory
from tdopf.solver.interface import ConvergenceError, InfeasibleError
from tdopf.solver.master import run, two_stage, verdict
from tdopf.solver.transmission.power_base import convert_to_base
from testbed.grids import FIXTURE_DIRECTORY, write_grid_directory
from tests.solver.test_excess_prices import TRANSMISSION, create_grid, solve_table
from tests.solver.test_verdicts import REGULATED_FEEDER, create_regulated_grid
from tests.support.original_models import SolvedModel


def read_fixture(name):
    return read_grid_directory(FIXTURE_DIRECTORY / name, process_count=1)


@pytest.fixture(scope="module")
def grid():
    """Buses 7, 8 and 9 each have one branch, of 50, 200 and 200 MVA."""
    return read_fixture("three-deficits")


def find_violations(grid, base_mva, rows):
    header = replace(grid.header, transmission=convert_to_base(grid.header.transmission, base_mva))
    with pytest.raises(InfeasibleError) as raised:
        solve_table(replace(grid, header=header), f"feeder,element,scale,p_mw,ampacity_scale\n{rows}")
    return raised.value.violations


@pytest.mark.parametrize("base_mva", [1, 10, 100, 1000])
@pytest.mark.parametrize(("scale", "deficit_mw"), [(5.435, 40), (12, 1), (23, 0.1)])
def test_deficits_beside_an_overloaded_feeder_have_their_sizes(grid, base_mva, scale, deficit_mw):
    rows = f"f3,load.*,{scale},\n,bus.7,,250\n,bus.8,,240\n,bus.9,,{200 + deficit_mw}\n"
    violations = find_violations(grid, base_mva, rows)
    assert violations.keys() == {"", "f3"}
    limits = violations[""]
    assert limits.value[limits.limit == b"p_balance"].tolist() == pytest.approx([200, 40, deficit_mw + 0.04], rel=0.1)


@pytest.mark.parametrize("base_mva", [1, 10, 100, 1000])
def test_healthy_buses_are_not_listed_beside_overloaded_feeders(base_mva):
    rows = "f3,limits,,,0.12\nf0,limits,,,0.137\n"
    assert find_violations(read_fixture("two-overloads"), base_mva, rows).keys() == {"f0", "f3"}


def test_collapsed_feeder_is_the_cause_with_emergency_limits(tmp_path):
    grid = create_grid(tmp_path, ["", "Edit Load.town vminpu=0 vlowpu=0"], load_mw=10)
    for scale in (20, 40, 100):
        with pytest.raises(InfeasibleError) as raised:
            solve_table(grid, f"feeder,element,scale\nf1,load.town,{scale}\n")
        assert raised.value.violations.keys() == {"f1"}


def test_gross_overload_with_a_jump_at_vlowpu_has_an_outcome_with_emergency_limits(tmp_path):
    grid = create_grid(tmp_path, ["", "Edit Load.town vminpu=0.5"], load_mw=10)
    for scale in (16, 20):
        with pytest.raises(InfeasibleError, match="f1 has no stable power flow"):
            solve_table(grid, f"feeder,element,scale\nf1,load.town,{scale}\n")


def test_feeder_with_a_power_flow_below_the_collapse_threshold_gets_no_verdict(tmp_path, monkeypatch):
    def raise_failure(*_, **__):
        raise ConvergenceError("did not converge")

    grid = create_grid(tmp_path, ["Edit Load.house vminpu=0 vlowpu=0"], load_mw=10)
    tables = [f"feeder,element,scale\nf0,load.house,{scale}\n" for scale in (22, 24, 26)]
    for table in tables:
        solve_table(grid, table)
    monkeypatch.setattr(run, "follow_central_path", raise_failure)
    monkeypatch.setattr(verdict, "diagnose_case", raise_failure)
    monkeypatch.setattr(two_stage, "solve_with_loads_in_band", raise_failure)
    for table in tables:
        with pytest.raises(ConvergenceError):
            solve_table(grid, table)
    with pytest.raises(InfeasibleError, match="f0 has no stable power flow"):
        solve_table(grid, "feeder,element,scale\nf0,load.house,32\n")


def test_collapse_along_a_line_with_several_loads_has_a_verdict():
    header = "feeder,element,scale,p_mw,measured_p_mw,cost_per_mwh\n"
    rows = "f2,load.*,22.771\n,bus.9,,60\n,gen.1,,,90,2000\n,gen.2,,,90\n"
    with pytest.raises(InfeasibleError) as raised:
        solve_table(read_fixture("collapsing-line"), header + rows)
    assert raised.value.violations.keys() == {"", "f2"}


def test_deficit_that_parallel_tap_changers_could_remove_is_no_verdict(tmp_path):
    create_regulated_grid(tmp_path, 1.1, 16)
    commands = "New Transformer.u like=t buses=[sourcebus a]\nNew RegControl.u like=t transformer=u\nSet Voltage"
    (tmp_path / "f.dss").write_text(REGULATED_FEEDER.replace("Set Voltage", commands))
    with pytest.raises(ConvergenceError, match=r"cannot move transformer\.t, transformer\.u of feeder f"):
        solve_table(read_grid_directory(tmp_path, process_count=1), "element,scale\nbus.*,1\n")


@pytest.mark.parametrize("properties", ["%pminnovars=60", "%pminkvarmax=60", "%pminkvarmax=90 irradiance=0.8"])
def test_overload_that_curtailment_below_a_var_threshold_could_remove_is_no_verdict(tmp_path, properties):
    commands = "New Line.x bus1=a bus2=b length=0.1 normamps=15\nNew PVSystem.p bus1=b kv=12.47 kva=1000 pmpp=1000"
    with pytest.raises(ConvergenceError, match=r"cannot move pvsystem\.p \(below its %PminNoVars"):
        SolvedModel(tmp_path, f"{commands} {properties}")
    with pytest.raises(InfeasibleError):
        SolvedModel(tmp_path, f"{commands} %pminnovars=60\nNew Load.b bus1=b kv=12.47 kw=2000")


def test_overload_that_the_reactive_power_of_storage_with_a_var_threshold_could_remove_is_no_verdict(tmp_path):
    commands = (
        "New Line.x bus1=a bus2=b length=0.1 normamps=15\nNew Load.b bus1=b kv=12.47 kw=500 kvar=500\n"
        "New Storage.s bus1=b kv=12.47 kwrated=800 kva=1000 kwhrated=4000 %stored=80"
    )
    assert SolvedModel(tmp_path, commands).solution.der_q_kvar[0] > 100
    with pytest.raises(ConvergenceError, match=r"cannot move the Q of storage\.s"):
        SolvedModel(tmp_path, f"{commands} %pminnovars=10")


@pytest.mark.parametrize("properties", ["", "%pminnovars=60"])
@pytest.mark.parametrize(
    ("der", "load"),
    [("Storage.s kwrated=3500 kva=5000 kwhrated=9000 %stored=80", "3,3"), ("PVSystem.p pmpp=5000 kva=5500", "0.2,0")],
)
def test_branch_limit_that_a_der_could_meet_is_no_verdict(tmp_path, der, load, properties):
    create_grid(tmp_path, [f"New {der} bus1=town kv=12.47 {properties}"])
    (tmp_path / "case.m").write_text(TRANSMISSION.format(load_mw=0).replace("0.08 0 0", "0.08 0 1.5"))
    write_grid_directory(tmp_path, "case.m", feeders="feeders.csv")
    table = f"feeder,element,p_mw,q_mvar,in_service\nf0,load.town,{load}\n,bus.2,0,0\n,gen.2,,,false\n"
    with pytest.raises(ConvergenceError, match=r"cannot move .*%PminNoVars") if properties else nullcontext():
        assert solve_table(read_grid_directory(tmp_path, process_count=1), table)


def test_deficit_beyond_a_der_with_a_var_threshold_is_a_verdict(tmp_path):
    create_grid(tmp_path, ["New Storage.s kwrated=500 kva=600 kwhrated=9000 bus1=town kv=12.47 %pminnovars=60"])
    (tmp_path / "case.m").write_text(TRANSMISSION.format(load_mw=0).replace("0.08 0 0", "0.08 0 1.5"))
    write_grid_directory(tmp_path, "case.m", feeders="feeders.csv")
    table = "feeder,element,p_mw,q_mvar,in_service\nf0,load.town,4,0\n,bus.2,0,0\n,gen.2,,,false\n"
    with pytest.raises(InfeasibleError):
        solve_table(read_grid_directory(tmp_path, process_count=1), table)


def test_violation_only_at_a_floating_neutral_is_no_verdict(tmp_path):
    commands = (
        "New Transformer.step buses=[a plant] conns=[wye delta] kvs=[12.47 0.48] kvas=[750 750] xhl=5\n"
        "New Load.one bus1=plant.1 phases=1 kv=0.277 kw=0\nNew Load.unit bus1=plant kv=0.48 kw=20"
    )
    with pytest.raises(ConvergenceError, match=r"the floating neutral of load\.unit"):
        SolvedModel(tmp_path, commands, "feeder,element,p_mw,q_mvar\nf,load.one,0.002,0")
    with pytest.raises(InfeasibleError):
        SolvedModel(tmp_path, commands, voltage_min_pu=1.15, voltage_max_pu=1.2)
