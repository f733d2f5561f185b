"""Open defects: published results that contradict the documented cost."""

from dataclasses import replace

import numpy as np

from benchmarks.stressed_feeders import compare_with_oracle
from tdopf.formats.matpower.reader import read_matpower
from tdopf.solver.options import DEFAULT_OPTIONS
from tdopf.solver.transmission_only import solve_transmission
from tests.solver.test_documented_costs import assert_moves_cost_no_more_than_holding
from tests.solver.test_excess_prices import create_grid, read_rows, solve_table
from tests.support.known_failures import mark_known_failure
from tests.support.transmission_networks import replace_generator_fields, update_rows

# Only the first generator has Q, and it is the cheaper one.
TWO_GENERATORS = """mpc.version = '2';
mpc.baseMVA = 100;
mpc.bus = [1 3 0 0 0 0 1 1 0 69 1 1.05 0.95; 2 1 100 20 0 0 1 1 0 69 1 1.05 0.95];
mpc.gen = [1 0 0 50 -50 1 100 1 100 0; 2 0 0 0 0 1 100 1 100 0];
mpc.branch = [1 2 0 0.01 0 0 0 0 0 0 1 -360 360];
mpc.gencost = [2 0 0 2 20 0; 2 0 0 2 30 0];
"""


@mark_known_failure("beyond its emergency limit, a further excess is cheaper than the first of a normal limit")
def test_overload_beyond_its_emergency_limit_is_not_raised_to_hold_a_normal_limit(tmp_path):
    """The house draws constant power, so a lower voltage raises the current of its transformer."""
    grid = create_grid(tmp_path, ["Edit Load.house kw=60"], load_mw=10)
    table = "feeder,element,voltage_min_pu,voltage_max_pu\nf0,limits,0.9,{}\n"
    least_amps, *currents = (
        next(row["value"] for row in read_rows(solve_table(grid, table.format(limit_pu))) if row["exceeds_emergency"])
        for limit_pu in (1.1, 1.0, 0.97)
    )
    assert max(currents) <= 1.01 * least_amps


@mark_known_failure("the other parts of a curve are searched only after a failure")
def test_cheaper_dispatch_beyond_a_notch_of_the_capability_curve_is_found(tmp_path):
    (path := tmp_path / "case.m").write_text(TWO_GENERATORS)
    for notch_mw in (70.0, 75.0, 80.0):
        points = np.array([[0, -50, 50], [notch_mw, -50, 5], [100, -50, 50]])
        network = replace_generator_fields(read_matpower(path), curve_points={0: points})
        restricted = solve_transmission(update_rows(network, "generators", 0, p_min_mw=97))
        assert solve_transmission(network).statistics.objective <= 1.001 * restricted.statistics.objective


def test_moves_cost_no_more_than_holding_when_the_search_budget_is_spent(tmp_path):
    for seed in (2, 0):
        assert_moves_cost_no_more_than_holding(
            tmp_path / str(seed), seed, replace(DEFAULT_OPTIONS, search_work_limit=0)
        )


@mark_known_failure("the cost is concave in a small feeder's shed fraction, which stays at 0")
def test_shed_load_costs_no_more_than_that_of_ipopt(tmp_path):
    for seed in (61094, 61083, 61043):
        assert not compare_with_oracle(tmp_path / str(seed), seed)[0]
