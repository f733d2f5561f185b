"""Open defects: small cases that get neither a result nor a verdict."""

from contextlib import suppress

from tdopf.formats.grid.directory import read_grid_directory
from tdopf.local.solve import solve_grid
from tdopf.results.pipeline import VerificationError
from tdopf.solver.interface import ConvergenceError, InfeasibleError
from tdopf.synthetic.generate import generate_grid
from testbed.grids import write_grid_directory
from testbed.stressed_feeders import EMERGENCY_LIMITS, create_stressed_case
from tests.solver.test_degraded_results import STIFF_TRANSMISSION
from tests.solver.test_discrete_controls import write_regulator_chain
from tests.solver.test_edge_of_feasibility import solve_verified_network, solve_with_voltage_minimum
from tests.solver.test_excess_prices import solve_table
from tests.support.known_failures import mark_known_failure
from tests.support.transmission_networks import create_network, update_rows

RESONANT_FEEDER = """New Circuit.c basekv=12.47 bus1=head MVAsc3=2000 MVAsc1=2000
New Line.l bus1=head bus2=p r1=0.1 x1=0.2 r0=0.3 x0=0.5 length=1 normamps=400
New Transformer.t0 phases=1 buses=[p.1.2 s.1.2] kvs=[12.47 0.48] kvas=[150 150] xhl=2
New Transformer.t1 phases=1 buses=[p.2.3 s.2.3] kvs=[12.47 0.48] kvas=[150 150] xhl=2
New Line.m bus1=s bus2=e r1=0.00768 x1=0.00768 r0=0.00768 x0=0.00768 c1=3.4 c0=1.7 length=1 normamps=4000
New Load.a bus1=e conn=delta kv=0.48 kw=30 pf=0.95
Set VoltageBases=[12.47 0.48]
CalcVoltageBases
"""


@mark_known_failure("neither whole positions nor evidence that there are none is found", ConvergenceError)
def test_limits_that_fractional_taps_barely_meet_have_a_result_or_a_verdict(tmp_path):
    for seed, voltage_min_pu in ((13, 0.949), (13, 0.95), (25, 0.964), (26, 0.964), (37, 0.959), (38, 0.963)):
        grid = read_grid_directory(
            write_regulator_chain(tmp_path, seed, voltage_min_pu=voltage_min_pu), process_count=1
        )
        with suppress(InfeasibleError):
            assert solve_grid(grid, None, process_count=1)


@mark_known_failure("neither a run nor a diagnosis converges near the feeder's threshold", ConvergenceError)
def test_voltage_limit_near_its_threshold_has_a_result_or_a_verdict(tmp_path):
    generate_grid(tmp_path, bus_count=20, feeder_count=2, forecast_count=0, seed=5, process_count=1)
    grid = read_grid_directory(tmp_path, process_count=1)
    for voltage_min_pu in (1.02548828125, 1.02549, 1.02548, 1.0255, 1.02547):
        with suppress(InfeasibleError):
            assert solve_with_voltage_minimum(grid, "f0001", voltage_min_pu)


@mark_known_failure("the line's capacitance cancels ppm_antifloat, which amplifies the residual", VerificationError)
def test_ungrounded_secondary_at_its_resonance_passes_the_release_check(tmp_path):
    (tmp_path / "stiff.m").write_text(STIFF_TRANSMISSION)
    (tmp_path / "f.dss").write_text(RESONANT_FEEDER)
    write_grid_directory(tmp_path, "stiff.m", [{"feeder": "f", "bus": 2, "model": "f.dss"}])
    grid = read_grid_directory(tmp_path, process_count=1)
    for percent in range(30, 130, 5):
        assert solve_table(grid, f"feeder,element,scale\nf,load.a,{percent / 100}\n")


@mark_known_failure("at 1e-11 pu, a flow's rounding error exceeds the tolerance", ConvergenceError)
def test_rated_branch_of_almost_no_impedance_has_a_result():
    for index in range(8):
        values = {"reactance_pu": 1e-11, "resistance_pu": 0, "charging_pu": 0}
        solve_verified_network(update_rows(create_network(), "branches", index, **values))


@mark_known_failure("no run converges on a grid of three buses and four feeders", ConvergenceError)
def test_stressed_feeders_are_published(tmp_path):
    for seed, settings in ((170, {"is_short": False}), (61076, {"is_short": True, "shortage": {}})):
        case = create_stressed_case(seed)
        directory = case.write_grid(tmp_path / str(seed), emergency_limits=EMERGENCY_LIMITS, **settings)
        assert solve_grid(read_grid_directory(directory, process_count=1), None, process_count=1)
