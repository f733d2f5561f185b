"""Open defects: published results that contradict the documented cost."""

from tests.solver.test_excess_prices import create_grid, read_rows, solve_table
from tests.support.known_failures import mark_known_failure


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
