"""Planning between forecasts: each case takes the plan of the previous forecast's advisory intervals.

That plan could be ready before the forecast arrives, so it would add no latency. But it knows neither the forecast's
values nor a trip. This measures what that costs; it still solves the plan within the case, so ignore its latency.

python -m benchmarks.alternatives.early_plan --local --look-ahead 60 [OPTIONS OF benchmarks.real_day]
See journal/decisions/look-ahead-policy.md.
"""

from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import replace
from unittest import mock

from benchmarks.real_day.__main__ import main
from tdopf.model.forecast import Forecast
from tdopf.results.lifecycle import create_case
from tdopf.results.look_ahead import policy


def advance_forecast(forecast: Forecast) -> Forecast:
    """Return the horizon that begins with the first advisory interval of ``forecast``."""
    first, *later = forecast.advisory
    shifted = tuple(replace(each, offset_minutes=each.offset_minutes - first.offset_minutes) for each in later)
    return replace(first, offset_minutes=0.0, advisory=shifted)


@contextmanager
def plan_between_forecasts() -> Iterator[None]:
    previous: list[Forecast] = []

    class EarlyPlanner(policy._Planner):
        async def solve_with_plan(self) -> policy.SolvedCase:
            self.submitted = self._forecast
            if previous:
                self._forecast = advance_forecast(previous.pop())
                self._case = create_case(self._case.header, self._forecast, self._state, self._case.identity)
            previous.append(self.submitted)
            return await super().solve_with_plan()

        def _create_case(self, forecast: Forecast, rows: object) -> policy.Case:
            return super()._create_case(replace(self.submitted, warnings=forecast.warnings), rows)

    with mock.patch.object(policy, "_Planner", EarlyPlanner):
        yield


if __name__ == "__main__":
    with plan_between_forecasts():
        main()
