"""A verdict needs evidence on any power base, and its reason gives the size and the cause of the problem."""

from dataclasses import replace

import numpy as np
import pytest

from tdopf.formats.grid.directory import read_grid_directory
from tdopf.formats.matpower.reader import read_matpower
from tdopf.local.solve import solve_grid
from tdopf.solver.interface import ConvergenceError, InfeasibleError
from tdopf.solver.master import diagnosis, two_stage, verdict
from tdopf.solver.options import SolverOptions
from tdopf.solver.serial_pool import SerialPool
from tdopf.solver.transmission.power_base import convert_to_base
from tdopf.solver.transmission_only import solve_transmission
from tdopf.synthetic.generate import generate_grid
from testbed.grids import FIXTURE_DIRECTORY, write_grid_directory
from testbed.loads import scale_loads
from testbed.public_data import PUBLIC_DATA_DIRECTORY
from tests.solver.test_degraded_results import create_congested_grid, set_limits
from tests.solver.test_excess_prices import create_grid, solve_table
from tests.support.solving import update_conditions
from tests.support.transmission_networks import add_island, create_network, update_rows

NETWORK_DIRECTORY = FIXTURE_DIRECTORY / "networks"
NEV_MODEL = PUBLIC_DATA_DIRECTORY / "feeders" / "ieee" / "NEVTestCase" / "NEVMASTER.DSS"
HEALTHY_FEEDER = """New Circuit.f basekv=12.47 mvasc3=300 mvasc1=250
New Line.trunk bus1=sourcebus bus2=a r1=0.2 x1=0.4 r0=0.5 x0=1.2 length=1 units=km normamps=400
New Load.a bus1=a kv=12.47 kw=1500 kvar=400
Set VoltageBases=[12.47]
CalcVoltageBases
"""
REGULATED_FEEDER = """New Circuit.f basekv=115
New Transformer.t buses=[sourcebus a] kvs=[115 12.47] kvas=[10000 10000] xhl=7
New RegControl.t transformer=t winding=2 vreg=120 band=4 ptratio=60
New Load.a bus1=a kv=12.47 kw=3000 kvar=500 vminpu=0.8
Set VoltageBases=[115 12.47]
CalcVoltageBases
"""


def create_radial_network(directory, rating_mva, load_mw):
    """Return two buses on 100 MVA. The load's bus has a source of reactive power only."""
    (directory / "radial.m").write_text(f"""mpc.version = '2';
        mpc.baseMVA = 100;
        mpc.bus = [1 3 0 0 0 0 1 1 0 345 1 1.06 0.94; 2 2 {load_mw} 0 0 0 1 1 0 345 1 1.06 0.94];
        mpc.gen = [1 0 0 {rating_mva} {-rating_mva} 1 100 1 {4 * rating_mva} 0;
            2 0 0 {rating_mva} {-rating_mva} 1 100 1 0 0];
        mpc.branch = [1 2 {0.2 / rating_mva} {4 / rating_mva} 0 {rating_mva} 0 0 0 0 1 -360 360];
        mpc.gencost = [2 0 0 2 20 0; 2 0 0 2 0 0];
    """)
    return read_matpower(directory / "radial.m")


def assert_deficit_is_the_shortage(network, expected_limit):
    with pytest.raises(InfeasibleError) as raised:
        solve_transmission(network)
    limits, load_mw = raised.value.violations[""], network.buses.load_mw[1]
    (deficit_mw,) = limits.value[(limits.element == b"bus.2") & (limits.limit == b"p_balance")]
    assert f"bus.2: active power balance has a deficit of {deficit_mw:.4g} MW" in str(raised.value)
    assert expected_limit in limits.limit
    solve_transmission(update_rows(network, "buses", 1, load_mw=load_mw - 1.1 * deficit_mw))
    with pytest.raises(InfeasibleError):
        solve_transmission(update_rows(network, "buses", 1, load_mw=load_mw - 0.9 * deficit_mw))


@pytest.mark.parametrize("base_mva", [1, 10, 100, 2000])
@pytest.mark.parametrize("rating_mva", [20, 150, 1000, 2000])
def test_deficit_behind_a_rating_is_the_shortage(tmp_path, rating_mva, base_mva):
    network = convert_to_base(create_radial_network(tmp_path, rating_mva, 1.1 * rating_mva), base_mva)
    assert_deficit_is_the_shortage(network, b"apparent_power_max")


@pytest.mark.parametrize("base_mva", [0.1, 0.5, 1, 10, 100, 2000])
def test_deficit_behind_an_angle_limit_is_the_shortage(tmp_path, base_mva):
    network = update_rows(create_radial_network(tmp_path, 1000, 600), "branches", 0, angle_max_deg=1.0)
    assert_deficit_is_the_shortage(convert_to_base(network, base_mva), b"angle_difference_max")


def write_angle_limited_case(directory, load_mw):
    """Write two buses on 1 MVA, whose angle limit admits less than 14 MW."""
    (directory / "angle.m").write_text(f"""mpc.version = '2';
        mpc.baseMVA = 1;
        mpc.bus = [1 3 0 0 0 0 1 1 0 115 1 1.06 0.94; 2 2 {load_mw} 0 0 0 1 1 0 115 1 1.06 0.94];
        mpc.gen = [1 0 0 100 -100 1 100 1 300 0; 2 0 0 50 -50 1 100 1 0 0];
        mpc.branch = [1 2 0.0002 0.002 0 0 0 0 0 0 1 -1 1];
        mpc.gencost = [2 0 0 2 30 0; 2 0 0 2 0 0];
    """)
    return directory / "angle.m"


@pytest.mark.parametrize("load_mw", [14, 14.5, 15])
def test_small_shortage_behind_an_angle_limit_has_a_verdict_on_a_small_base(tmp_path, load_mw):
    with pytest.raises(InfeasibleError, match=r"branch\.1 .* degrees above the maximum"):
        solve_transmission(read_matpower(write_angle_limited_case(tmp_path, load_mw)))


@pytest.mark.parametrize("has_emergency_limits", [False, True])
def test_shortage_with_a_feeder_has_a_verdict_on_a_small_base(tmp_path, has_emergency_limits):
    network = update_rows(create_radial_network(tmp_path, 1000, 600), "branches", 0, angle_max_deg=1.0)
    (tmp_path / "f.dss").write_text(HEALTHY_FEEDER)
    rows = [{"feeder": "healthy", "bus": 2, "model": "f.dss"}]
    write_grid_directory(tmp_path, tmp_path / "radial.m", rows)
    grid = read_grid_directory(tmp_path, process_count=1)
    grid = replace(grid, header=replace(grid.header, transmission=convert_to_base(network, 0.1)))
    with pytest.raises(InfeasibleError, match=r"branch\.1 .* degrees above the maximum") as raised:
        solve_grid(set_limits(grid) if has_emergency_limits else grid, None, process_count=1)
    assert raised.value.violations.keys() == {""}


def test_base_conversion_preserves_the_dispatch_with_end_shunts(tmp_path):
    network = create_radial_network(tmp_path, 150, 100)
    network = replace(network, branches=replace(network.branches, end_shunt_pu=np.array([[0.01 - 0.1j, 0.02 - 0.2j]])))
    actual, expected = (solve_transmission(each).solution for each in (convert_to_base(network, 10), network))
    assert actual.generator_p_mw == pytest.approx(expected.generator_p_mw, rel=1e-6)


def test_listed_branch_limits_are_exceeded():
    with pytest.raises(InfeasibleError, match=r"branch\.2 .* MVA above the rating") as raised:
        solve_transmission(read_matpower(NETWORK_DIRECTORY / "binding_rating.m"))
    limits = raised.value.violations[""]
    is_flow = limits.limit == b"apparent_power_max"
    assert is_flow.any()
    assert (limits.value[is_flow] > limits.bound[is_flow]).all()
    assert "is 0 MVA" not in str(raised.value)


@pytest.mark.parametrize("base_mva", [0.5, 1, 2, 10, 1000])
@pytest.mark.parametrize("load_scale", [0.15, 0.2, 0.25])
def test_optimum_does_not_depend_on_the_base(load_scale, base_mva):
    network = scale_loads(read_matpower(NETWORK_DIRECTORY / "small_base.m"), load_scale)
    objective, expected = (
        solve_transmission(convert_to_base(network, each)).statistics.objective for each in (base_mva, 100)
    )
    assert objective == pytest.approx(expected, rel=1e-6)


@pytest.mark.parametrize("load_scale", [0.8, 0.9, 1.0])
def test_circulating_flow_is_the_cause_with_emergency_limits(tmp_path, load_scale):
    (tmp_path / "f.dss").write_text(HEALTHY_FEEDER)
    rows = [{"feeder": "healthy", "bus": 4, "model": "f.dss"}]
    write_grid_directory(tmp_path, NETWORK_DIRECTORY / "circulating_flow.m", rows)
    grid = set_limits(read_grid_directory(tmp_path, process_count=1))
    grid = replace(grid, header=replace(grid.header, transmission=scale_loads(grid.header.transmission, load_scale)))
    with pytest.raises(InfeasibleError, match=r"branch\.6 .* above the rating") as raised:
        solve_grid(grid, None, process_count=1)
    assert "healthy" not in str(raised.value)
    assert raised.value.violations.keys() == {""}


def test_overload_that_a_feeder_could_relieve_is_no_verdict_at_ordinary_prices(tmp_path):
    grid = create_congested_grid(tmp_path, 10 + 0.3 * 0.92**2, 300)
    with pytest.raises(ConvergenceError, match="the limits can hold"):
        solve_grid(grid, None, process_count=1, options=SolverOptions(iteration_limit=1))


def create_regulated_grid(directory, voltage_max_pu, max_tap_moves):
    """Return a feeder that needs 1.02 pu behind its tap changer, on a weak bus whose voltage is below 0.98 pu."""
    (directory / "f.dss").write_text(REGULATED_FEEDER)
    (directory / "levels.csv").write_text("feeder,min_kv,voltage_min_pu\n*,60,0.9\n")
    (directory / "weak.m").write_text(f"""mpc.version = '2';
        mpc.baseMVA = 100;
        mpc.bus = [1 3 0 0 0 0 1 1 0 115 1 1 0.9; 2 1 10 5 0 0 1 1 0 115 1 {voltage_max_pu} 0.9];
        mpc.gen = [1 0 0 500 -500 1 100 1 500 0];
        mpc.branch = [1 2 0.05 0.4 0 0 0 0 0 0 1 -360 360];
        mpc.gencost = [2 0 0 2 30 0];
    """)
    rows = [{"feeder": "f", "bus": 2, "model": "f.dss", "voltage_min_pu": 1.02}]
    settings = {"voltage_levels": "levels.csv", "optimize_discrete_controls": True, "max_tap_moves": max_tap_moves}
    return read_grid_directory(write_grid_directory(directory, "weak.m", rows, **settings), process_count=1)


@pytest.mark.parametrize(("voltage_max_pu", "expected_cause"), [(0.96, "f"), (1.1, "")])
def test_reason_names_the_move_limit(tmp_path, voltage_max_pu, expected_cause):
    with pytest.raises(InfeasibleError, match=r"max_tap_moves .* stops transformer\.t of feeder f$") as raised:
        solve_grid(create_regulated_grid(tmp_path, voltage_max_pu, 4), None, process_count=1)
    assert raised.value.violations.keys() >= {expected_cause}
    assert solve_grid(create_regulated_grid(tmp_path, voltage_max_pu, 16), None, process_count=1)


def test_reason_names_no_move_limit_at_the_last_position(tmp_path):
    with pytest.raises(InfeasibleError, match="below voltage_min_pu") as raised:
        solve_grid(create_regulated_grid(tmp_path, 0.91, 16), None, process_count=1)
    assert "max_tap_moves" not in str(raised.value)


def test_independent_voltage_and_current_violations_of_one_feeder_are_listed(tmp_path):
    """The bus allows at most 1.05 pu, and the house overloads its transformer at any voltage."""
    grid = set_limits(create_grid(tmp_path, ["Edit Load.house kw=48"]), None)
    with pytest.raises(InfeasibleError) as raised:
        solve_grid(update_conditions(grid, "f0", voltage_min_pu=1.06, voltage_max_pu=1.2), None, process_count=1)
    assert set(raised.value.violations["f0"].limit) == {b"voltage_min", b"current_max"}


def test_overvoltage_that_an_overload_causes_is_not_listed(tmp_path):
    """A higher voltage lowers the current of the house's constant power, so the least violation has both kinds."""
    grid = set_limits(create_grid(tmp_path, ["Edit Load.house kw=48"], load_mw=10), None)
    with pytest.raises(InfeasibleError) as raised:
        solve_grid(update_conditions(grid, "f0", voltage_min_pu=0.8, voltage_max_pu=0.98), None, process_count=1)
    assert set(raised.value.violations["f0"].limit) == {b"current_max"}


@pytest.mark.parametrize("load_mw", [70, 66, 60])
def test_small_independent_deficit_is_listed_with_the_size_that_it_has_alone(load_mw):
    """The leaf bus of each island has one branch of 65 MVA. A load of 60 MW is feasible."""

    def find_deficits(first_load_mw):
        network = update_rows(add_island(create_network()), "buses", [11, 23], load_mw=[first_load_mw, load_mw])
        try:
            solve_transmission(network)
        except InfeasibleError as error:
            limits = error.violations[""]
            is_active = limits.limit == b"p_balance"
            return dict(zip(limits.element[is_active], limits.value[is_active], strict=True))
        return {}

    deficits, expected = find_deficits(400), find_deficits(10)
    assert deficits.pop(b"bus.112") > 300
    assert deficits == pytest.approx(expected, rel=0.1)
    assert (b"bus.124" in deficits) == (load_mw > 65)


def create_two_branch_grid(directory):
    """Return a grid whose buses 2 and 3 each have one branch of 50 MVA. Feeder f is at the generator's bus."""
    (directory / "case.m").write_text("""mpc.version = '2';
        mpc.baseMVA = 100;
        mpc.bus = [1 3 0 0 0 0 1 1 0 69 1 1.05 0.95; 2 1 0 0 0 0 1 1 0 69 1 1.1 0.9; 3 1 0 0 0 0 1 1 0 69 1 1.1 0.9];
        mpc.gen = [1 0 0 500 -500 1 100 1 1000 0];
        mpc.branch = [1 2 0 0.001 0 50 0 0 0 0 1 -360 360; 1 3 0 0.001 0 50 0 0 0 0 1 -360 360];
        mpc.gencost = [2 0 0 2 20 0];
    """)
    (directory / "f.dss").write_text(HEALTHY_FEEDER)
    write_grid_directory(directory, "case.m", [{"feeder": "f", "bus": 1, "model": "f.dss"}])
    return read_grid_directory(directory, process_count=1)


@pytest.mark.parametrize("load_mw", [52, 49])
def test_small_independent_deficit_is_listed_if_a_feeder_is_at_fault_too(tmp_path, load_mw):
    table = f"feeder,element,p_mw,rating_scale\n,bus.2,150,\n,bus.3,{load_mw},\nf,line.trunk,,0.1\n"
    with pytest.raises(InfeasibleError) as raised:
        solve_table(create_two_branch_grid(tmp_path), table)
    assert raised.value.violations.keys() == {"", "f"}
    assert (b"bus.3" in raised.value.violations[""].element) == (load_mw > 50)


@pytest.mark.parametrize("load_mw", [19.9998, 19.99985, 19.9997])
def test_surplus_below_the_tolerance_at_each_bus_is_listed_once(tmp_path, load_mw):
    """The generator's minimum is 20 MW, and the bus tie divides the surplus between both buses."""
    (tmp_path / "tie.m").write_text(f"""mpc.version = '2';
        mpc.baseMVA = 100;
        mpc.bus = [1 3 0 0 0 0 1 1 0 115 1 1.06 0.94; 2 1 {load_mw} 0 0 0 1 1 0 115 1 1.06 0.94];
        mpc.gen = [1 0 0 100 -100 1 100 1 20 20; 1 0 0 30 -30 1 100 1 0 0];
        mpc.branch = [1 2 0 1e-4 0 0 0 0 0 0 1 -360 360];
        mpc.gencost = [2 0 0 2 30 0; 2 0 0 2 50 0];
    """)
    with pytest.raises(InfeasibleError, match=r"^infeasible: .*surplus") as raised:
        solve_transmission(read_matpower(tmp_path / "tie.m"))
    assert "without those imbalances" not in str(raised.value)
    assert raised.value.violations[""].value.sum() == pytest.approx(load_mw - 20, rel=0.1)


def solve_parallel_branches(directory, first_branch, second_branch):
    """Each branch is its MATPOWER columns from RATE_A on. The generators can cause any transfer up to 100 MW."""
    (directory / "loop.m").write_text(f"""mpc.version = '2';
        mpc.baseMVA = 100;
        mpc.bus = [1 3 0 0 0 0 1 1 0 115 1 1.06 0.94; 2 2 30 0 0 0 1 1 0 115 1 1.06 0.94];
        mpc.gen = [1 0 0 100 -100 1 100 1 100 -100; 2 0 0 100 -100 1 100 1 100 -100];
        mpc.branch = [1 2 0 0.1 0 {first_branch}; 1 2 0 0.1 0 {second_branch}];
        mpc.gencost = [2 0 0 2 30 0; 2 0 0 2 50 0];
    """)
    return solve_transmission(read_matpower(directory / "loop.m"))


@pytest.mark.parametrize("shift_deg", [7, 10, 20])
def test_circulating_flow_of_a_phase_shifter_is_listed_with_its_size(tmp_path, shift_deg):
    """At the least flow, both voltages are 0.94 pu and each branch has half of the shift."""
    with pytest.raises(InfeasibleError, match="above the rating") as raised:
        solve_parallel_branches(tmp_path, f"50 0 0 1 {shift_deg} 1 -360 360", "50 0 0 0 0 1 -360 360")
    limits = raised.value.violations[""]
    expected_mva = 100 * 0.94**2 * np.radians(shift_deg / 2) / 0.1
    assert limits.value[limits.limit == b"apparent_power_max"].max() == pytest.approx(expected_mva, rel=0.01)


@pytest.mark.parametrize("load_mw", [0, 20, 40])
@pytest.mark.parametrize("shift_deg", [10, 20, 30, 40])
def test_large_circulating_flow_is_listed_with_its_size_and_without_another_bus(tmp_path, shift_deg, load_mw):
    (tmp_path / "loop.m").write_text(f"""mpc.version = '2';
        mpc.baseMVA = 100;
        mpc.bus = [1 3 50 0 0 0 1 1 0 230 1 1.05 1; 2 2 50 0 0 0 1 1 0 230 1 1.05 1;
            3 1 {load_mw} 0 0 0 1 1 0 230 1 1.05 0.95];
        mpc.gen = [1 0 0 300 -300 1 100 1 900 0; 2 0 0 300 -300 1 100 1 900 0];
        mpc.branch = [1 2 0.001 0.1 0 50 0 0 1 {shift_deg} 1 -360 360; 1 2 0.001 0.1 0 50 0 0 0 0 1 -360 360;
            1 3 0.0001 0.01 0 50 0 0 0 0 1 -360 360];
        mpc.gencost = [2 0 0 2 10 0; 2 0 0 2 20 0];
    """)
    with pytest.raises(InfeasibleError, match=r"^infeasible: branch\.") as raised:
        solve_transmission(read_matpower(tmp_path / "loop.m"))
    limits = raised.value.violations[""]
    assert set(limits.element) == {b"branch.1", b"branch.2"}
    assert limits.value.max() == pytest.approx(100 * np.radians(shift_deg / 2) / 0.1, rel=0.01)


def test_exclusive_angle_limits_are_described_once_and_without_an_imbalance(tmp_path):
    with pytest.raises(InfeasibleError, match=r"^infeasible: branch\.") as raised:
        solve_parallel_branches(tmp_path, "0 0 0 1 10 1 5 7", "0 0 0 0 0 1 -4 4")
    assert "without those imbalances" not in str(raised.value)
    assert raised.value.violations[""].value == pytest.approx([4.5, 4.5], abs=0.05)  # A tenth of the excess.


@pytest.mark.skipif(not NEV_MODEL.exists(), reason=f"the public model {NEV_MODEL} is absent")
def test_feeder_with_a_displaced_neutral_is_the_cause(tmp_path):
    write_grid_directory(tmp_path, feeder_rows=[{"feeder": "f", "bus": 2, "model": NEV_MODEL, "source_ratio": 1}])
    grid = read_grid_directory(tmp_path, process_count=1)
    table = "feeder,element,scale,voltage_min_pu,voltage_max_pu,ampacity_scale\nf,limits,,0.9,1.1,0\nf,load.*,{},,,\n"
    for per_mille in range(700, 720):
        with pytest.raises(InfeasibleError) as raised:
            solve_table(grid, table.format(per_mille / 1000))
        assert raised.value.violations.keys() == {"f"}


def test_deficit_of_a_thousandth_of_the_largest_is_listed(tmp_path):
    grid = create_two_branch_grid(tmp_path)
    for load_mw in (50.1, 50.05, 50.01):
        with pytest.raises(InfeasibleError) as raised:
            solve_table(grid, f"element,p_mw\nbus.2,150\nbus.3,{load_mw}\n")
        assert b"bus.3" in raised.value.violations[""].element


def test_feeder_just_beyond_its_voltage_threshold_is_listed(tmp_path):
    generate_grid(tmp_path, forecast_count=0, seed=27106, process_count=3, bus_count=300, feeder_count=60)
    grid = read_grid_directory(tmp_path, process_count=3)
    for minimum_pu in (1.01795, 1.018, 1.01805):
        with pytest.raises(InfeasibleError) as raised:
            solve_table(grid, f"feeder,element,voltage_min_pu\nf0007,limits,{minimum_pu}\n")
        assert "f0007" in raised.value.violations


@pytest.mark.parametrize("angle_deg", [0.013, 0.026, 0.26])
def test_deficits_behind_tight_angle_limits_are_listed_beside_an_overloaded_feeder(tmp_path, angle_deg):
    """Each branch carries 50 MW at its angle limit."""
    grid = create_two_branch_grid(tmp_path)
    values = {"reactance_pu": angle_deg / 26, "rating_mva": np.inf, "angle_max_deg": angle_deg}
    network = update_rows(grid.header.transmission, "branches", [0, 1], **values)
    table = "feeder,element,p_mw,rating_scale\n,bus.2,90,\n,bus.3,53,\nf,line.trunk,,0.1\n"
    with pytest.raises(InfeasibleError) as raised:
        solve_table(replace(grid, header=replace(grid.header, transmission=network)), table)
    assert raised.value.violations.keys() == {"", "f"}
    limits = raised.value.violations[""]
    assert limits.value[limits.limit == b"p_balance"] == pytest.approx([40, 3], rel=0.1)


DELTA_LOAD = "vminpu=0 vlowpu=0 conn=delta model=3"


@pytest.mark.parametrize("scale", [20, 40])
def test_collapsed_feeder_with_a_delta_load_is_named(tmp_path, scale):
    grid = set_limits(create_grid(tmp_path, ["", f"Edit Load.town {DELTA_LOAD}"], load_mw=10), None)
    with pytest.raises((InfeasibleError, ConvergenceError), match="f1") as raised:
        solve_table(grid, f"feeder,element,scale\nf1,load.town,{scale}\n")
    if isinstance(raised.value, InfeasibleError):
        assert raised.value.violations.keys() - {""} == {"f1"}


@pytest.mark.parametrize(
    ("properties", "scales"),
    [
        ("vminpu=0 vlowpu=0", (10, 13, 20, 40, 100)),
        ("vminpu=0", (10, 13, 20, 40, 100)),
        (DELTA_LOAD, (10, 13, 100)),
        (DELTA_LOAD, range(18, 50)),
    ],
)
def test_collapsed_feeder_is_the_cause(tmp_path, properties, scales):
    grid = set_limits(create_grid(tmp_path, ["", f"Edit Load.town {properties}"], load_mw=10), None)
    for scale in scales:
        with pytest.raises(InfeasibleError) as raised:
            solve_table(grid, f"feeder,element,scale\nf1,load.town,{scale}\n")
        assert raised.value.violations.keys() - {""} == {"f1"}


@pytest.mark.parametrize(("load_mw", "expected_reason"), [(40, "the limits can hold"), (60, r"^infeasible: bus\.2")])
def test_search_with_backtracking_gives_the_reason_if_the_others_fail(tmp_path, monkeypatch, load_mw, expected_reason):
    def fail_without_backtracking(iterate, *arguments, **options):
        if not iterate.options.search_rejection_limit:
            raise ConvergenceError("did not converge")
        return diagnosis.diagnose_case(iterate, *arguments, **options)

    monkeypatch.setattr(verdict, "diagnose_case", fail_without_backtracking)
    network = create_radial_network(tmp_path, 50, load_mw)
    with pytest.raises((ConvergenceError, InfeasibleError), match=expected_reason):
        two_stage.solve_two_stage(network, (), (), SerialPool(()), options=SolverOptions(iteration_limit=1))
