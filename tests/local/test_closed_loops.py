"""A few loops of ``benchmarks.closed_loops``, which runs hundreds."""

import pytest

from testbed.closed_loop.loops import compare_loops
from testbed.closed_loop.scenarios import create_scenario


@pytest.mark.parametrize("seed", range(12))
def test_look_ahead_meets_its_targets(tmp_path, seed):
    comparison = compare_loops(create_scenario(seed, tmp_path))
    assert comparison.list_misses() == []
    assert comparison.planned.largest_price < 1.05 * 5100
