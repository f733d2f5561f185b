"""Planning between forecasts: each case takes the plan of the previous forecast's advisory intervals.

That plan could be ready before the forecast arrives, so it would add no latency. But it knows neither the forecast's
values nor a trip. This measures what that costs; it still solves the plan within the case, so ignore its latency.

python -m benchmarks.alternatives.early_plan --local --look-ahead 60 [OPTIONS OF benchmarks.real_day]
See journal/decisions/look-ahead-policy.md.
"""

from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import replace
from typing import Any
from unittest import mock

from benchmarks.real_day.__main__ import main
from tdopf.formats.forecast.initial_state import InitialState
from tdopf.model.element_index import GridIndex
from tdopf.model.forecast import Forecast
from tdopf.results.lifecycle import Case, create_case
from tdopf.results.look_ahead import policy
from tdopf.results.look_ahead.planner import Planner


def advance_forecast(forecast: Forecast) -> Forecast:
    """Return the horizon that begins with the first advisory interval of ``forecast``."""
    first, *later = forecast.advisory
    shifted = tuple(replace(each, offset_minutes=each.offset_minutes - first.offset_minutes) for each in later)
    return replace(first, offset_minutes=0.0, advisory=shifted)


@contextmanager
def plan_between_forecasts() -> Iterator[None]:
    previous: list[Forecast] = []

    def create_planner(index: GridIndex, submitted: Forecast, state: InitialState | None, case: Case) -> Planner:
        class EarlyPlanner(Planner):
            def _create_case(self, *arguments: Any) -> Case:
                return Planner(index, submitted, state, case)._create_case(*arguments)

        forecast = advance_forecast(previous.pop()) if previous else submitted
        previous.append(submitted)
        return EarlyPlanner(index, forecast, state, create_case(case.header, forecast, state, case.identity))

    with mock.patch.object(policy, "Planner", create_planner):
        yield


if __name__ == "__main__":
    with plan_between_forecasts():
        main()
