"""A verdict lists every independent deficit, also with ramp limits."""

from pathlib import Path

import pytest

from tests.solver.test_verdict_causes import InfeasibleError, read_fixture, solve_table


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="The deficit of 1 MW is omitted")
def test_small_deficit_is_listed():
    table = (Path(__file__).parents[1] / "fixtures/deficits-with-ramps/forecast.csv").read_text()
    with pytest.raises(InfeasibleError) as raised:
        solve_table(read_fixture("deficits-with-ramps"), table)
    assert b"bus.7" in raised.value.violations[""].element
