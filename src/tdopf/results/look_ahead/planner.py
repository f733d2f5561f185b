"""Builds and solves the plan of a case, and turns it into the binding case's terms.

Every function blocks, and none reads a clock. ``policy.py`` decides when they run.
"""

import hashlib
from collections.abc import Callable, Sequence
from dataclasses import dataclass, replace

import pyarrow as pa

from tdopf.formats.forecast.initial_state import InitialState, replace_plan_rows
from tdopf.formats.forecast.plan_rows import build_plan_rows
from tdopf.model.advisory import list_offsets
from tdopf.model.element_index import GridIndex
from tdopf.model.forecast import Forecast
from tdopf.model.plan import Horizon, Plan, PlanFailure
from tdopf.results.lifecycle import Case, CaseIdentity, create_case
from tdopf.results.look_ahead.horizon import ExactFeeders, build_horizon
from tdopf.results.look_ahead.reduction import ReducedFeeder
from tdopf.results.look_ahead.tables import build_term_rows, describe_imbalance, encode_plan, list_der_batteries
from tdopf.results.screening import ScreeningPool
from tdopf.results.security import CaseScreening
from tdopf.solver.plan.solve import solve_plan


@dataclass(frozen=True, slots=True)
class AppliedPlan:
    """A plan with those of its terms that a binding solve takes."""

    horizon: Horizon
    plan: Plan
    reduced: Sequence[ReducedFeeder]
    warnings: tuple[str, ...] = ()  # About the terms that were dropped.
    # Further terms and the MW shed with them. They are final unless these shed less.
    suspected: "tuple[AppliedPlan, float] | None" = None
    is_final: bool = False  # These are those further terms, whose solution stands.


def compute_inputs_digest(identity: CaseIdentity) -> str:
    return hashlib.sha256(f"{identity.model_digest}:{identity.forecast_digest}".encode()).hexdigest()


@dataclass(frozen=True, slots=True)
class Planner:
    index: GridIndex
    forecast: Forecast  # Without the initial state.
    state: InitialState | None
    case: Case  # Without a plan.

    def build_horizon(self, reduced: Sequence[ReducedFeeder], exact: ExactFeeders | None) -> Horizon:
        return build_horizon(self.case.header, self.case.forecast, reduced, exact)

    def solve_horizon(
        self, horizon: Horizon, warm_start: bytes | None, pool: ScreeningPool, check_continuation: Callable[[], None]
    ) -> Plan | PlanFailure:
        """``check_continuation`` is called between iterations, and raises to end the solve."""
        screenings = self._create_screenings(pool)
        return solve_plan(horizon, warm_start, security=screenings, observe_iteration=lambda _: check_continuation())

    def screen_plan(self, plan: Plan, pool: ScreeningPool) -> bytes:
        """Return the next plan's warm start, with the N-1 rows that ``plan`` needs."""
        return plan.refit_rows(self._create_screenings(pool)) if plan.refit_rows else plan.warm_start

    def create_planned_case(self, applied: AppliedPlan) -> Case:
        header, offsets = self.case.header, list_offsets(self.case.forecast)
        horizon, plan, batteries = applied.horizon, applied.plan, list_der_batteries(header, applied.reduced)
        minutes = float(min(offsets[-1], list_offsets(self.forecast)[-1]))  # Rounding can extend the plan's horizon.
        rows = build_term_rows(horizon, plan, batteries, minutes, compute_inputs_digest(self.case.identity))
        return replace(
            self._create_case(rows, (*applied.warnings, *describe_imbalance(plan, offsets))),
            advisory_files=encode_plan(header, horizon, plan, batteries, offsets),
            plan_path=tuple(f"plan_{stage.removeprefix('plan_')}" for stage in plan.solve_path),
        )

    def create_unplanned_case(self, *warnings: str) -> Case:
        """Return the case with an initial state that tells a replay not to plan."""
        return self._create_case(build_plan_rows(0.0, compute_inputs_digest(self.case.identity)), warnings)

    def create_case_without_terms(self) -> Case:
        """Return the case from which the original of a replay was planned."""
        return self._create_case(None, ())

    def _create_case(self, rows: pa.Table | None, warnings: Sequence[str]) -> Case:
        forecast = replace(self.forecast, warnings=(*self.forecast.warnings, *warnings))
        state = replace_plan_rows(self.index, self.state, rows)
        return create_case(self.case.header, forecast, state, self.case.identity)

    def _create_screenings(self, pool: ScreeningPool) -> list[CaseScreening]:
        header, forecast = self.case.header, self.case.forecast
        policy = header.settings.security
        return [CaseScreening(header, each, policy, pool) for each in (forecast, *forecast.advisory) if policy]
