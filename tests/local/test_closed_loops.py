"""A few loops of ``benchmarks.closed_loops``, which runs hundreds."""

import pytest

from testbed.closed_loop.loops import compare_loops
from testbed.closed_loop.scenarios import create_scenario
from tests.support.known_failures import mark_known_failure


@pytest.mark.parametrize("seed", [*range(12), 97, 175, 376, 1437, 1487, 2150])
def test_look_ahead_meets_its_targets(tmp_path, seed):
    comparison = compare_loops(create_scenario(seed, tmp_path))
    assert comparison.list_misses() == []
    assert comparison.planned.largest_price < 1.05 * 5100


@mark_known_failure("a plan can count on a way around a surplus that no binding interval takes", AssertionError)
@pytest.mark.parametrize("seed", [1337])
def test_no_interval_is_lost_to_a_surplus(tmp_path, seed):
    assert compare_loops(create_scenario(seed, tmp_path)).list_misses() == []


@mark_known_failure("a plan's margins and coarse offsets can cost more than it gains", AssertionError)
@pytest.mark.parametrize("seed", [1164, 1454])
def test_look_ahead_costs_no_more(tmp_path, seed):
    assert compare_loops(create_scenario(seed, tmp_path)).list_misses() == []
