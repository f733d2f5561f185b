"""Under ``[shortage]``, a feeder that is infeasible must not shed the load of the feeders at its bus."""

import pytest

from tdopf.formats.grid.directory import read_grid_directory
from tdopf.solver.interface import ConvergenceError
from tdopf.solver.master import run
from tdopf.solver.master.starts import Starts
from tdopf.solver.protocol import DevicePolicy
from testbed.grids import write_grid_directory
from tests.solver.test_local_trouble import read_shed_fractions, read_summary, solve_sequence
from tests.support.known_failures import mark_known_failure

TRANSMISSION = """mpc.version = '2';
mpc.baseMVA = 100;
mpc.bus = [1 3 0 0 0 0 1 1 0 115 1 1.06 0.94; 2 1 20 5 0 0 1 1 0 115 1 1.06 0.94];
mpc.gen = [1 0 0 100 -100 1 100 1 150 0];
mpc.branch = [1 2 0.002 0.012 0 0 0 0 0 0 1 -30 30];
mpc.gencost = [2 0 0 2 35 0];
"""
SOURCE = """New Circuit.c basekv=12.47 bus1=head mvasc3=250 mvasc1=250
New Linecode.wire nphases=3 r1=0.2 x1=0.4 r0=0.5 x0=1.2 c1=0 c0=0 units=km normamps=600
New Transformer.boost buses=[head b0] kvs=[12.47 12.47] kvas=[9000 9000] xhl=0.01 %loadloss=0.001
New RegControl.boost transformer=boost winding=2 vreg=120 band=2 ptratio=60
"""


def format_feeder(section_count, load_kw):
    length_km, section_kw = 3 / section_count, load_kw / section_count
    sections = "".join(
        f"New Line.l{index} bus1=b{index} bus2=b{index + 1} linecode=wire length={length_km} units=km\n"
        f"New Load.d{index} bus1=b{index + 1} kv=12.47 kw={section_kw} kvar={section_kw / 3}\n"
        for index in range(section_count)
    )
    return f"{SOURCE}{sections}Set VoltageBases=[12.47]\nCalcVoltageBases\n"


def create_grid(directory, *, optimizes_taps=False, **sizes):
    """``sizes`` has the arguments of ``format_feeder`` by feeder name. All feeders are at bus 2."""
    (directory / "case.m").write_text(TRANSMISSION)
    for name, size in sizes.items():
        (directory / f"{name}.dss").write_text(format_feeder(*size))
    rows = [{"feeder": name, "bus": 2, "model": f"{name}.dss"} for name in sizes]
    write_grid_directory(directory, "case.m", rows, shortage={}, optimize_discrete_controls=optimizes_taps)
    return read_grid_directory(directory, process_count=1)


@pytest.mark.parametrize(("size", "healthy_size"), [((30, 3000), (3, 1000)), ((3, 300), (30, 3000)), ((10, 1000),) * 2])
@pytest.mark.parametrize(
    "rows",
    [
        "f,transformer.boost,,1.1,,\nf,limits,,,,1.02\n",
        "f,transformer.boost,,1.1,,\nf,limits,,,,1.02\nhealthy,transformer.boost,,0.9625,,\n",
        "f,transformer.boost,,0.9,,\nf,limits,,,0.97,\nhealthy,transformer.boost,,1.025,,\n",
    ],
    ids=["overvoltage", "opposite_taps", "undervoltage"],
)
def test_only_the_infeasible_feeder_is_de_energised(tmp_path, size, healthy_size, rows):
    for files in solve_sequence(create_grid(tmp_path, f=size, healthy=healthy_size, other=(3, 500)), rows, rows):
        assert read_shed_fractions(files) == {"f": 1}


def test_feeders_that_are_infeasible_in_opposite_directions_are_both_de_energised(tmp_path):
    grid = create_grid(tmp_path, high=(30, 3000), low=(3, 1000), healthy=(3, 1000))
    rows = "high,transformer.boost,,1.1,,\nhigh,limits,,,,1.02\nlow,transformer.boost,,0.9,,\nlow,limits,,,0.97,\n"
    (files,) = solve_sequence(grid, rows)
    assert read_shed_fractions(files) == {"high": 1, "low": 1}


@pytest.mark.parametrize("size", [(3, 1000), (30, 3000)])
def test_one_of_two_feeders_with_disjoint_voltage_windows_is_de_energised(tmp_path, size):
    grid = create_grid(tmp_path, high=size, low=(3, 1000))
    (files,) = solve_sequence(grid, "high,transformer.boost,,1.075,,\nlow,transformer.boost,,0.925,,\n")
    assert list(read_shed_fractions(files).values()) == [1]


@mark_known_failure("de-energising a feasible feeder is never compared with shedding its neighbours' load")
def test_marginal_feeder_sheds_no_more_than_its_own_load(tmp_path):
    unserved_mw = []
    for healthy_size in ((3, 3000), (10, 3000), (3, 4000)):
        (files,) = solve_sequence(
            create_grid(tmp_path, f=(3, 300), healthy=healthy_size), "f,transformer.boost,,1.1,,\n"
        )
        unserved_mw.append(read_summary(files)["unserved_mw"])
    assert max(unserved_mw) < 0.301


def test_first_run_without_shedding_keeps_the_device_policies(tmp_path, monkeypatch):
    policies, begin_run, follow_central_path = [], Starts.begin_run, run.follow_central_path

    def record_policies(starts, start):
        policies.append(set(starts.device_policies))
        return begin_run(starts, start)

    def fail_first_run(*arguments):
        if len(policies) == 1:
            raise ConvergenceError("did not converge")
        return follow_central_path(*arguments)

    monkeypatch.setattr(Starts, "begin_run", record_policies)
    monkeypatch.setattr(run, "follow_central_path", fail_first_run)
    grid = create_grid(tmp_path, optimizes_taps=True, f=(3, 3000), healthy=(3, 1000))
    (files,) = solve_sequence(grid, "f,load.*,10,,,\n")
    assert policies[:2] == [{DevicePolicy.OPTIMIZE}] * 2
    assert read_shed_fractions(files).keys() == {"f"}
