"""The handling of a solve whose first run has failed: its diagnosis, and its error if no later run converges."""

from collections.abc import Callable
from contextlib import suppress
from dataclasses import replace
from functools import partial

import numpy as np

from tdopf.model.arrays import FloatArray
from tdopf.model.shortage import ShortagePolicy
from tdopf.solver.interface import ConvergenceError, InfeasibleError, SolveError
from tdopf.solver.master.boundary import Attachment
from tdopf.solver.master.coupled import CoupledIterate
from tdopf.solver.master.diagnosis import (
    Verdict,
    complete_verdict,
    describe_relaxed_ders,
    diagnose_case,
    diagnose_collapse,
)
from tdopf.solver.master.failure import Failure
from tdopf.solver.master.loop import Observer
from tdopf.solver.master.path import Outcome
from tdopf.solver.master.shortage import has_surplus_prices
from tdopf.solver.master.tolerance_gap import (
    is_marginal_violation,
    is_violation_within_mismatch,
    restrict_feasibility_tolerance,
)
from tdopf.solver.protocol import Reply
from tdopf.solver.transmission.power_base import STANDARD_BASE_MVA, convert_to_base
from tdopf.solver.transmission.problem import MasterPoint, MasterProblem

_QUOTED_FEEDER_COUNT = 5  # More failing feeders than this suggest a cause elsewhere.


class Diagnosis:
    """What is known about the feasibility of a case. Each search is a stage of the solve's path."""

    def __init__(
        self,
        iterate: CoupledIterate,
        observe: Observer | None,
        shortage: ShortagePolicy | None,
        *,
        has_priced_limits: bool,
    ) -> None:
        self.shortage = shortage
        self.feasible_point: MasterPoint | None = None
        self.verdict: Verdict | None = None
        self.dispatch: FloatArray | None = None  # Near which the next cold run starts.
        self._iterate, self._observe, self._has_priced_limits = iterate, observe, has_priced_limits
        self._first_failure: Failure | None = None
        self._is_undecided = False  # No search has reached a certificate or a feasible point.
        self._relaxed_ders = ""  # See ``describe_relaxed_ders``.

    def examine_failure(self, failure: Failure) -> None:
        """Take the failed run's state from the iterate. After the first failure, search for the least violation."""
        iterate, self.dispatch = self._iterate, failure.mirrored_dispatch
        if not has_surplus_prices(iterate):
            iterate.permit_shortage(self.shortage)
        iterate.diagnosis_voltages = np.nan_to_num(iterate.replies[:, Reply.DIAGNOSIS_VOLTAGE])
        if not self._first_failure:
            self._first_failure, self._is_undecided = failure, True
            self._execute_search("diagnosis", self._diagnose_failure)

    def diagnose_strictly(self) -> None:
        if self.feasible_point or self._is_undecided:
            self._execute_search("strict_diagnosis", self._diagnose_strictly)

    def build_error(self, last_error: ConvergenceError, *, has_devices: bool) -> SolveError:
        """Return the error of a solve in which no run has converged. No run may follow."""
        own_iterate = self._iterate
        if (self.verdict or self._is_undecided) and own_iterate.problem.network.base_mva != STANDARD_BASE_MVA:
            self._diagnose_on_standard_base()
        if self._is_undecided and not self.verdict:
            search = partial(self._diagnose_with_backtracking, is_own_base=self._iterate is own_iterate)
            self._execute_search("backtracking_diagnosis", search)
        if not (self.verdict or self.feasible_point) and len(own_iterate.replies):
            self._execute_search("collapse_test", self._diagnose_collapse)
        if self.verdict:
            complete = partial(
                complete_verdict, self._iterate, self._observe, self.verdict, has_priced_limits=self._has_priced_limits
            )
            error = self._iterate.path.repeat_after_state_loss("amounts", complete)
            self._iterate.path.record_stage("amounts", Outcome.INFEASIBLE)
            return error
        finding = "neither a point within all limits nor evidence that there is none was found"
        if self.feasible_point:
            condition = " with fractional settings of taps and capacitors" * has_devices + self._relaxed_ders
            finding = f"the limits can hold{condition}"
        if 0 < len(names := self._list_failing_names()) <= _QUOTED_FEEDER_COUNT:
            finding += f"; the first run's largest residuals were at feeders {', '.join(names)}"
        return ConvergenceError(f"{last_error}; {finding}")

    def _execute_search(self, stage: str, search: Callable[[], Outcome]) -> None:
        path, outcome = self._iterate.path, Outcome.FAILED
        with suppress(ConvergenceError):
            outcome = path.repeat_after_state_loss(stage, search)
        path.record_stage(stage, outcome)

    def _list_failing_names(self) -> list[str]:
        indices = np.flatnonzero(self._first_failure.is_failing).tolist() if self._first_failure else []
        return [self._iterate.attachment.feeder_names[index] for index in indices]

    def _get_first_dispatch(self) -> FloatArray | None:
        return self._first_failure.mirrored_dispatch if self._first_failure else None

    def _diagnose_failure(self) -> Outcome:
        """After a surplus, first search without shedding, which can end at a minimum that sheds load needlessly."""
        iterate = self._iterate
        if self.shortage and not iterate.full_problem.shortage:
            with suppress(ConvergenceError):
                if not diagnose_case(iterate, self._observe, self.dispatch):
                    return self._record_feasible_point()
            iterate.permit_shortage(self.shortage)
        verdict, self._is_undecided = diagnose_case(iterate, self._observe, self.dispatch), False
        return self._record_verdict(verdict) if verdict else self._record_feasible_point()

    def _diagnose_strictly(self) -> Outcome:
        """Repeat a diagnosis that has failed or has found a feasible point, with ``strict_feasibility_tolerance``."""
        iterate, options, point = self._iterate, self._iterate.options, self.feasible_point
        dispatch = point.iterate.generation[:, 0] if point else self._get_first_dispatch()
        iterate.permit_shortage(self.shortage)  # A verdict must hold for any shedding.
        iterate.options = strict_options = restrict_feasibility_tolerance(options)
        try:
            verdict = diagnose_case(iterate, self._observe, dispatch)
        finally:
            iterate.options = options
        if not verdict:
            return self._record_feasible_point()
        if point and not is_marginal_violation(verdict.certificate, iterate.problem.bus_count, options):
            return Outcome.FAILED
        if is_violation_within_mismatch(verdict.certificate, options):
            return Outcome.FAILED
        outcome = self._record_verdict(verdict)
        if self.verdict:  # ``correct_imbalances`` must search with the same tolerance.
            iterate.options, self._is_undecided = strict_options, False
        return outcome

    def _diagnose_on_standard_base(self) -> None:
        """Repeat a diagnosis that has failed or has a verdict on ``STANDARD_BASE_MVA``.

        The penalties are in per unit, so on another base the search can stall, or weight the causes differently.
        A feasible point is ignored, because the tolerance is in per unit too.
        """
        first_verdict, previous, network = self.verdict, self._iterate, self._iterate.problem.network
        dispatch = first_verdict.dispatch if first_verdict else self._get_first_dispatch()
        dispatch = None if dispatch is None else dispatch * network.base_mva / STANDARD_BASE_MVA
        problem = MasterProblem(convert_to_base(network, STANDARD_BASE_MVA), previous.problem.options)
        names, bus_numbers = previous.attachment.feeder_names, network.buses.number[previous.attachment.bus_index]
        attachment = Attachment(problem.network, names, bus_numbers.tolist())
        self._iterate = CoupledIterate(problem.permit_shortage(self.shortage), attachment, previous.pool, previous.path)
        self._iterate.options, self._iterate.diagnosis_voltages = previous.options, previous.diagnosis_voltages

        def search() -> Outcome:
            verdict = diagnose_case(self._iterate, self._observe, dispatch)
            return self._record_verdict(verdict) if verdict else Outcome.FEASIBLE

        self._execute_search("standard_base_diagnosis", search)
        if first_verdict and self.verdict is first_verdict:  # Its amounts are in per unit of the case's base.
            self._iterate = previous

    def _diagnose_with_backtracking(self, *, is_own_base: bool) -> Outcome:
        """Repeat a failed diagnosis with a run's step acceptance, since full steps can cycle at a gross violation."""
        iterate = self._iterate
        iterate.options = options = replace(iterate.options, search_rejection_limit=iterate.options.rejection_limit)
        if not (verdict := diagnose_case(iterate, self._observe)):
            return self._record_feasible_point() if is_own_base else Outcome.FEASIBLE
        if is_violation_within_mismatch(verdict.certificate, options):
            return Outcome.FAILED
        return self._record_verdict(verdict)

    def _diagnose_collapse(self) -> Outcome:
        """Search once more, with loads at which a feeder in voltage collapse has a well-conditioned power flow."""
        iterate = self._iterate
        iterate.assumes_collapse, iterate.options = True, iterate.problem.options
        verdict = (diagnose_collapse if self._has_priced_limits else diagnose_case)(iterate, self._observe)
        if not verdict or verdict.certificate.feeder_violations.max() <= iterate.options.gross_violation:
            return Outcome.FAILED
        self.verdict = verdict
        return Outcome.INFEASIBLE

    def _record_feasible_point(self) -> Outcome:
        iterate, self._is_undecided = self._iterate, False
        self.feasible_point, self.dispatch = iterate.point, iterate.master.generation[:, 0]
        self._relaxed_ders = describe_relaxed_ders(iterate, self._list_failing_names())
        return Outcome.FEASIBLE

    def _record_verdict(self, verdict: Verdict) -> Outcome:
        """A feeder meets its emergency bounds at the nominal bus voltage, so only the network makes it a cause."""
        error = verdict.error
        if self._has_priced_limits:
            if not isinstance(error, InfeasibleError):
                return Outcome.FAILED
            if verdict.has_conflicts or not all(
                limits.is_avoidable for name, limits in error.violations.items() if name
            ):
                if not (limits := error.violations.get("")):
                    return Outcome.FAILED
                verdict = verdict._replace(error=InfeasibleError(f"infeasible: {limits.description}", {"": limits}))
        self.verdict = verdict
        return Outcome.INFEASIBLE
