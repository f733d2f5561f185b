"""A feeder's inequalities are the limits that are near now, not all that an earlier case has approached."""

from dataclasses import replace

import pytest

from tdopf.model.forecast import FeederOverrides, apply_overrides
from tdopf.solver.feeder.state import _get_counts
from tdopf.solver.protocol import Reply
from tests.solver.test_emergency_bounds import FIXED_BUS, create_grid
from tests.support.solving import RecordingPool


def solve_cases(grid, load_factors):
    """Return the feeder's warm start after each case, and its last reply."""
    pool, settings = RecordingPool(grid), grid.header.settings
    conditions = apply_overrides(grid.feeders[0], FeederOverrides({}), settings)
    master_warm_start, feeder_warm_start, outcomes = None, None, []
    for factor in load_factors:
        scaled = replace(conditions, load_kw=factor * conditions.load_kw, load_kvar=factor * conditions.load_kvar)
        pool.solvers[0].begin_case(scaled, feeder_warm_start, settings.emergency_limits)
        master_warm_start = pool.solve_grid(warm_start=master_warm_start, has_priced_limits=True).warm_start
        feeder_warm_start = pool.solvers[0].get_warm_start()
        outcomes.append((feeder_warm_start, pool.exchanges[-1][2][0]))
    return outcomes


def test_emergency_limit_leaves_the_warm_start_once_it_is_distant(tmp_path):
    grid = create_grid(tmp_path, FIXED_BUS, ohms=3.0)
    warm_starts, replies = zip(*solve_cases(grid, [1.0, 1.0, 0.1, 0.1, 1.0]), strict=True)
    assert [bool(reply[Reply.UNAVOIDABLE_KINDS]) for reply in replies] == [True, True, False, False, True]
    emergency_counts = [_get_counts(each)[2] for each in warm_starts]
    assert emergency_counts[2] == emergency_counts[3] == 0 < emergency_counts[1] == emergency_counts[4]
    assert replies[4][Reply.DRAW_P] == pytest.approx(replies[1][Reply.DRAW_P], rel=1e-6)
