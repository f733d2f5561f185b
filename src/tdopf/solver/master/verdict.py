"""The handling of a solve whose first run has failed: its diagnosis, and its error if no later run converges."""

from collections.abc import Callable
from contextlib import suppress
from dataclasses import replace
from functools import partial
from itertools import compress

import numpy as np

from tdopf.model.arrays import FloatArray
from tdopf.model.shortage import ShortagePolicy
from tdopf.solver.interface import ConvergenceError, InfeasibleError, SolveError
from tdopf.solver.master.amounts import complete_verdict
from tdopf.solver.master.boundary import Attachment
from tdopf.solver.master.causes import describe_relaxed_ders
from tdopf.solver.master.coupled import CoupledIterate
from tdopf.solver.master.diagnosis import (
    Verdict,
    diagnose_case,
    diagnose_collapse,
)
from tdopf.solver.master.failure import Failure
from tdopf.solver.master.locality import (
    exempt_infeasible_feeders,
    exempt_violating_feeders,
    find_feeder_verdict,
    is_due_to_feeders,
)
from tdopf.solver.master.loop import Observer
from tdopf.solver.master.shortage import has_surplus_prices
from tdopf.solver.master.supply_voltages import (
    bound_deepened_excesses,
    has_unavoidable_excesses,
    propose_supply_voltages,
)
from tdopf.solver.master.tolerance_gap import is_marginal_violation, is_violation_within_mismatch, tighten_diagnosis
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
        self.feasible_point: MasterPoint | None = None
        self.verdict: Verdict | None = None
        self._supply_voltages = iterate.supply_voltages  # Those of the last search, after which a run can add more.
        self.dispatch: FloatArray | None = None  # Near which the next cold run starts.
        self._iterate, self._observe, self._has_priced_limits = iterate, observe, has_priced_limits
        self._shortage = shortage
        self._is_started = self._has_tested_feeders = False
        self._feeder_error: SolveError | None = None  # That of a ``verdict`` which no shedding would remove.
        self._failing_names: list[str] = []  # The feeders with the largest residuals in the first run.
        self._first_dispatch: FloatArray | None = None
        self._relaxed_ders = ""  # See ``describe_relaxed_ders``.

    def examine_failure(self, failure: Failure) -> None:
        """Take the failed run's state from the iterate. After the first failure, search for the least violation."""
        iterate, self.dispatch = self._iterate, failure.mirrored_dispatch
        if not has_surplus_prices(iterate):
            iterate.permit_shortage(self._shortage)
        confirmed, proposed = iterate.supply_voltages, propose_supply_voltages(iterate)
        has_new_bounds = not np.array_equal(iterate.supply_voltages, self._supply_voltages)
        if not self._is_started or (has_new_bounds and self.feasible_point):
            self.feasible_point = None
            self._is_started, self._first_dispatch = True, self.dispatch
            self._failing_names = list(compress(iterate.attachment.feeder_names, failure.is_failing))
            exemptions = iterate.exemptions
            if not self._shortage and has_feeder_without_power_flow(iterate):
                self._execute_search(self._diagnose_collapse)
            if not self.verdict:
                self._execute_search(self._diagnose_failure)
            if self._shortage and not self.feasible_point and iterate.exemptions is exemptions:
                self._exempt_remaining_feeders()
            if iterate.exemptions is not exemptions:  # The case has changed, so its next failure gets a new diagnosis.
                self.verdict = self.dispatch = None
                self._is_started = self._has_tested_feeders = False
            if self.feasible_point and (proposed != confirmed).any():
                self._execute_search(partial(self._diagnose_with_bounds, self.feasible_point, proposed))
            self._supply_voltages = iterate.supply_voltages

    def build_error(self, last_error: ConvergenceError, *, has_devices: bool) -> SolveError:
        """Return the error of a solve in which no run has converged. No run may follow."""
        if self._feeder_error:
            return self._feeder_error
        if not self.verdict or self._iterate.problem.network.base_mva != STANDARD_BASE_MVA:
            self._execute_search(self._repeat_diagnosis)
        if not (self.verdict or self.feasible_point) and self._iterate.attachment.feeder_names:
            self._execute_search(self._diagnose_collapse)
        if self.verdict:
            complete = partial(
                complete_verdict, self._iterate, self._observe, self.verdict, has_priced_limits=self._has_priced_limits
            )
            return self._iterate.path.repeat_after_state_loss("amounts", complete)
        finding = "neither a point within all limits nor evidence that there is none was found"
        if self.feasible_point:
            condition = " with fractional settings of taps and capacitors" * has_devices + self._relaxed_ders
            finding = f"the limits can hold{condition}"
        if 0 < len(self._failing_names) <= _QUOTED_FEEDER_COUNT:
            finding += f"; the first run's largest residuals were at feeders {', '.join(self._failing_names)}"
        return ConvergenceError(f"{last_error}; {finding}")

    def _execute_search(self, search: Callable[[], None]) -> None:
        with suppress(ConvergenceError):
            self._iterate.path.repeat_after_state_loss("diagnosis", search)

    def _test_feeders(self) -> bool:
        """Search once for feeders that no shedding can help. Return whether that has found a verdict or exemptions.

        Without ``[shortage]``, only emergency limits need this search: in the others, they outweigh the network's.
        """
        own = self._iterate
        if self._has_tested_feeders or not (
            own.attachment.feeder_names and (self._shortage or self._has_priced_limits)
        ):
            return False
        self._has_tested_feeders, iterate = True, _convert_to_standard_base(own, self._shortage or ShortagePolicy())
        iterate.options = replace(iterate.options, needs_amounts=False)
        if not self._shortage:
            self._execute_search(partial(self._record_feeder_verdict, iterate))
            return self._feeder_error is not None
        self._execute_search(
            partial(exempt_infeasible_feeders, iterate, self._observe, has_priced_limits=self._has_priced_limits)
        )
        if iterate.exemptions is own.exemptions:
            return False
        own.exemptions = iterate.exemptions
        return True

    def _exempt_remaining_feeders(self) -> None:
        """``_test_feeders`` may have failed where the diagnosis has not, or the reverse."""
        iterate, verdict = self._iterate, self.verdict
        if verdict and is_due_to_feeders(iterate, verdict):
            exempt_violating_feeders(iterate, verdict, has_priced_limits=self._has_priced_limits)
        elif not verdict:
            self._test_feeders()

    def _record_feeder_verdict(self, iterate: CoupledIterate) -> None:
        """A feeder meets its bounds at the nominal bus voltage, so a violation there is no evidence."""
        if not (verdict := find_feeder_verdict(iterate, self._observe)):
            return
        if isinstance(verdict.error, InfeasibleError) and exempt_violating_feeders(
            iterate, verdict, has_priced_limits=True
        ):
            self.verdict, self._feeder_error = verdict, verdict.error

    def _diagnose_failure(self) -> None:
        """After a surplus, first search without shedding, which can end at a minimum that sheds load needlessly."""
        iterate, exemptions = self._iterate, self._iterate.exemptions
        diagnose = partial(diagnose_case, iterate, self._observe, self.dispatch, is_superseded=self._test_feeders)
        if self._shortage and not iterate.full_problem.shortage:
            with suppress(ConvergenceError):
                if not diagnose():
                    return self._record_feasible_point(iterate)
            if iterate.exemptions is not exemptions:
                return None
            iterate.permit_shortage(self._shortage)
        if not (verdict := diagnose()):
            return self._record_feasible_point(iterate)
        if self._feeder_error or iterate.exemptions is not exemptions:
            return None
        self._record_verdict(iterate, verdict)
        # The deficit is certain. Its amount is that which deepens no excess.
        if (
            self.verdict
            and bound_deepened_excesses(iterate, suspects_controls=True)
            and (verdict := diagnose_case(iterate, self._observe, self.dispatch))
        ):
            self._record_verdict(iterate, verdict)
        return None

    def _diagnose_with_bounds(self, point: MasterPoint, proposed: FloatArray) -> None:
        """Test whether ``point`` is feasible only because the feeders' controls deepen their excesses.

        The ``proposed`` supply voltages may be out of reach, so they only set the amount of a certain deficit.
        """
        iterate, confirmed = self._iterate, self._iterate.supply_voltages
        if not (has_unavoidable_excesses(iterate) & (proposed != confirmed)).any():
            return
        reached = np.minimum(proposed, point.iterate.voltage[iterate.attachment.bus_index])
        try:
            for iterate.supply_voltages in (np.maximum(reached, confirmed), proposed):
                if not (verdict := diagnose_case(iterate, self._observe, self.dispatch)):
                    return
                self._record_verdict(iterate, verdict)
        finally:
            if self.verdict:
                self.feasible_point = None
            else:
                iterate.supply_voltages = confirmed

    def _repeat_diagnosis(self) -> None:
        """Search on ``STANDARD_BASE_MVA``, since another base weights the causes differently, or stalls the search."""
        own, point, options = self._iterate, self.feasible_point, self._iterate.options
        iterate = _convert_to_standard_base(own, self._shortage)
        base_ratio = own.problem.network.base_mva / STANDARD_BASE_MVA
        if self.verdict:
            dispatch: FloatArray | None = self.verdict.dispatch
        else:
            dispatch = point.iterate.generation[:, 0] if point else self._first_dispatch
            iterate.options = tighten_diagnosis(options, has_feasible_point=point is not None)
        dispatch = None if dispatch is None else base_ratio * dispatch
        if not (verdict := diagnose_case(iterate, self._observe, dispatch, stage="second_diagnosis")):
            if not point:
                self._record_feasible_point(iterate)
            return
        tolerance = max(base_ratio, 1.0) * options.feasibility_tolerance
        if point and not is_marginal_violation(verdict.certificate, own.problem.bus_count, tolerance):
            return
        if self.verdict or not is_violation_within_mismatch(verdict.certificate, options):
            self._record_verdict(iterate, verdict)

    def _diagnose_collapse(self) -> None:
        """Search with loads at which a feeder in voltage collapse has a well-conditioned power flow."""
        iterate = _convert_to_standard_base(self._iterate, self._shortage)
        iterate.assumes_collapse = True
        diagnose = diagnose_collapse if self._has_priced_limits else partial(diagnose_case, stage="collapse_test")
        verdict = diagnose(iterate, self._observe)
        if verdict and verdict.certificate.feeder_violations.max() > iterate.options.gross_violation:
            self._iterate, self.verdict = iterate, verdict

    def _record_feasible_point(self, iterate: CoupledIterate) -> None:
        self.feasible_point, self.dispatch = iterate.point, iterate.master.generation[:, 0]
        self._relaxed_ders = describe_relaxed_ders(iterate, self._failing_names)

    def _record_verdict(self, iterate: CoupledIterate, verdict: Verdict) -> None:
        """A feeder meets its emergency bounds at the nominal bus voltage, so only the network makes it a cause."""
        error = verdict.error
        if self._has_priced_limits:
            if not isinstance(error, InfeasibleError):
                return
            if verdict.has_conflicts or not all(
                limits.is_avoidable for name, limits in error.violations.items() if name
            ):
                if not (limits := error.violations.get("")):
                    return
                verdict = verdict._replace(error=InfeasibleError(f"infeasible: {limits.description}", {"": limits}))
        self._iterate, self.verdict = iterate, verdict  # The amounts need the same base and options.


def has_feeder_without_power_flow(iterate: CoupledIterate) -> bool:
    """A feeder whose standalone solves all diverge reports an excess of every kind."""
    return bool((iterate.replies[:, Reply.UNAVOIDABLE_KINDS] == 0b111).any())


def _convert_to_standard_base(own: CoupledIterate, shortage: ShortagePolicy | None) -> CoupledIterate:
    """Return a new iterate of the same case. A verdict must hold for any shedding, so it has that of ``shortage``."""
    network = convert_to_base(own.problem.network, STANDARD_BASE_MVA)
    bus_numbers = network.buses.number[own.attachment.bus_index].tolist()
    problem = MasterProblem(network, own.options).permit_shortage(shortage)
    iterate = CoupledIterate(problem, Attachment(network, own.attachment.feeder_names, bus_numbers), own.pool, own.path)
    iterate.supply_voltages, iterate.exemptions = own.supply_voltages, own.exemptions
    return iterate
