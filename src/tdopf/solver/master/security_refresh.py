"""The passes of a large network, whose runs correct their rows from screenings of the outages near a limit.

Such a *partial* screening costs about as much as an iteration, and a complete one as much as fifteen.
See journal/decisions/partial-screenings.md.
"""

from dataclasses import replace

import numpy as np

from tdopf.model.arrays import BoolArray, FloatArray, IntegerArray
from tdopf.solver.master.coupled import CoupledIterate
from tdopf.solver.master.path import Outcome
from tdopf.solver.master.run import Run
from tdopf.solver.master.security import (
    SCREENING,
    SecurityPasses,
    continue_with_rows,
    correct_model_offsets,
    is_near_optimum,
)
from tdopf.solver.master.security_fitting import add_cuts, fit_rows
from tdopf.solver.master.security_pairs import BINDING_SHARE, Pairs, select_row_pairs
from tdopf.solver.master.security_screening import (
    COMPLETE_SCOPE,
    ScreenedIterate,
    ScreeningScope,
    compute_tolerated_gap,
    screen_iterate,
)
from tdopf.solver.master.security_search import Descent
from tdopf.solver.master.security_warm_start import CarriedRows
from tdopf.solver.options import SolverOptions
from tdopf.solver.transmission.iterate import MasterIterate
from tdopf.solver.transmission.outage_rows import OutageRows
from tdopf.solver.transmission.problem import MasterProblem
from tdopf.solver.transmission.secondary_costs import Damping

_CARRIED_OUTAGE_RATIO = 2  # Of the outages in a warm start to those that the last screening found near a limit.
_KEPT_GAIN = 0.5


class LargeNetworkPasses(SecurityPasses):
    """A run is screened *early*, before it rounds, if its rows are doubtful, and *late* in each descent of its barrier.

    So the complete screening after its convergence usually only confirms the rows.
    """

    def begin_plain_solve(self) -> bool:
        """Carried rows are kept, because there may be no time to find them again. Their screenings are partial."""
        self._defers_screening &= not (len(self._carried.rows) or self._carried.is_trusted)
        return super().begin_plain_solve()

    def adapt_options(self, problem: MasterProblem, warm: MasterIterate | None) -> SolverOptions:
        """A proximal term keeps the shed loads near their start, so a lasting shortage needs no larger barrier."""
        options = super().adapt_options(problem, warm)
        if problem.shortage and self._carried.damped_solve_count:
            return replace(options, shortage_barrier=options.warm_barrier)
        return options

    def begin_run(self) -> None:
        super().begin_run()
        carried = self._carried
        self._near_outages = np.union1d(carried.near_outages, carried.rows.outage)
        self._coarse_count, self._complete_count = self._options.refresh.correction_limit, 0
        self._damping_weight, self._damped_solve_count = 0.0, carried.damped_solve_count
        self._relative_gap = 0.0  # Of the last screening.
        self._has_begun = self._has_late_screening = self._needs_complete_screening = False
        self._has_carried_damping = False
        self._misled_outages = carried.near_outages[:0]  # They have lost their power flow although they had rows.
        self._is_held_back = False  # That term has cost more than the tolerated gap, so a further pass is due.
        self._remaining_step = 1.0  # The part of the residuals at the last recentring that the steps have left.

    def revise_rows(self, iterate: CoupledIterate) -> bool:
        """Screen the running ``iterate`` if that is due. Return whether it has another problem."""
        options, residuals = self._options.refresh, iterate.residuals
        if self._awaits_plain_optimum():
            return False
        if not self._has_begun and self._begin_damping(iterate):
            return True
        self._remaining_step = self._remaining_step * (1 - iterate.length) if iterate.length else 1.0
        self._has_late_screening &= iterate.barrier <= options.late_barrier
        is_late = iterate.barrier <= options.late_barrier and residuals.dual <= options.late_dual_tolerance
        is_late &= not iterate.has_relaxed_devices()
        if not self._is_screening_due(iterate, is_late=is_late):
            return False
        screening = self._screen_iterate(iterate, self._choose_scope(iterate), may_be_final=False)
        if self._needs_revision(iterate, screening, is_converged=is_late):
            self._coarse_count -= 1
            iterate.path.record_stage(SCREENING, Outcome.ROWS_ADDED)
            self._apply_screening(iterate, screening, iterate.barrier)
            return True
        self._has_late_screening = is_late
        # At a late barrier, even a small correction would block the next ten steps.
        if is_late or not (security := correct_model_offsets(iterate, screening)):
            return False
        security = security._replace(damping=self._create_damping(iterate), margins=screening.restoration.rows)
        continue_with_rows(iterate, security, iterate.barrier)
        return True

    @property
    def _has_rough_rows(self) -> bool:
        return self._relative_gap > self._options.refresh.rough_gap

    def _lacks_rows(self, iterate: CoupledIterate) -> bool:
        is_informed = iterate.problem.security and (len(self._near_outages) or self._carried.is_trusted)
        return not (self._complete_count or is_informed)

    def _begin_damping(self, iterate: CoupledIterate) -> bool:
        """Center a carried proximal term at the warm start. Return whether there is one."""
        self._has_begun, security = True, iterate.problem.security
        if not (security and self._carried.damped_solve_count) or self.last_screening:
            return False
        self._damping_weight, self._has_carried_damping = self._options.refresh.carried_damping, True
        continue_with_rows(iterate, security._replace(damping=self._create_damping(iterate)), iterate.barrier)
        return True

    def _is_screening_due(self, iterate: CoupledIterate, *, is_late: bool) -> bool:
        """Rows that were fitted at the last optimum are nearer to the next one than those of an early screening."""
        options, own, is_first = iterate.options, self._options.refresh, self._was_accurate is None
        if not self._coarse_count or self._remaining_step > own.remaining_step:
            return False
        if self._has_rough_rows or self._lacks_rows(iterate):
            # The rows' errors exceed those of the feeders' powers, so this does not wait for them.
            is_near = (
                iterate.barrier <= options.rounding_barrier and iterate.residuals.dual <= options.rounding_mismatch
            )
            return (is_near and iterate.length >= own.rough_step_length) or is_near_optimum(iterate)
        is_early = is_first and not (self._carried.is_trusted or self._damping_weight)
        is_late &= not self._has_late_screening and bool(len(self._near_outages))
        return (is_early or is_late) and is_near_optimum(iterate)

    def _choose_scope(self, iterate: CoupledIterate) -> ScreeningScope:
        """A large redispatch brings further outages near a limit, but each of its corrections can bring others."""
        is_due = self._complete_count < self._options.refresh.rough_complete_limit + (not self._has_rough_rows)
        is_complete = self._lacks_rows(iterate) or (self._needs_complete_screening and is_due)
        outages = None if is_complete else self._near_outages
        return ScreeningScope(outages, measures_margins=is_complete or self._has_rough_rows, absorbs_imbalances=True)

    def _screen_iterate(
        self, iterate: CoupledIterate, scope: ScreeningScope = COMPLETE_SCOPE, *, may_be_final: bool
    ) -> ScreenedIterate:
        options, is_complete = self._options.refresh, scope.outages is None
        scope = scope._replace(candidate_ratio=options.candidate_ratio)
        screening = super()._screen_iterate(iterate, scope, may_be_final=may_be_final)
        assessment, cost = screening.assessment, max(abs(iterate.compute_objective()), 1.0)
        self._near_outages = np.union1d(self._near_outages, _list_near_outages(screening))
        self._relative_gap = assessment.gap / cost
        self._needs_complete_screening &= not is_complete
        self._needs_complete_screening |= assessment.hidden_penalty > options.large_redispatch * cost
        self._complete_count += is_complete
        self._misled_outages = np.union1d(
            self._misled_outages, np.intersect1d(screening.state.outage, screening.unsolved)
        )
        return screening

    def _repeat_run(
        self, iterate: CoupledIterate, run: Run, screening: ScreenedIterate, descent: Descent | None
    ) -> Outcome:
        return super()._repeat_run(iterate, run._replace(revise=self.revise_rows), screening, descent)

    def _choose_damping(self, iterate: CoupledIterate) -> Damping | None:
        """The term costs a pricing run, so it applies only after a correction has left a large gap, or after many."""
        options, own = self._options, self._options.refresh
        if self._closing_level:
            return super()._choose_damping(iterate)
        has_failed = self._correction_count >= options.undamped_pass_count and self._relative_gap > own.nonlinear_gap
        if has_failed or self._damping_weight or self._correction_count >= own.undamped_correction_limit:
            weight = options.damping_growth * self._damping_weight or options.first_damping
            self._damping_weight = min(weight, options.largest_damping)
        return self._create_damping(iterate)

    def _create_damping(self, iterate: CoupledIterate) -> Damping | None:
        if not self._damping_weight:
            return None
        generation, weight = iterate.master.generation, self._damping_weight * iterate.problem.network.base_mva**2
        curvature = weight * np.array([self._options.active_damping_ratio, 1.0, 0.0])
        return Damping(np.tile(curvature, len(generation)), generation.flatten())

    def _lowers_limits(self, iterate: CoupledIterate, damping: Damping | None) -> bool:
        """At a larger barrier, the rows' prices do not show which excesses will be priced."""
        return iterate.barrier <= self._options.refresh.late_barrier and not self._has_rough_rows

    def _choose_barrier(self, iterate: CoupledIterate, screening: ScreenedIterate) -> float:
        """Return the barrier whose own gap is that of the rows, or more if that is a large part of the cost."""
        options = self._options.refresh
        if not self._has_rough_rows or (np.isfinite(self._relative_gap) and len(screening.state.outage)):
            barrier = screening.assessment.gap * iterate.cost_scale / len(iterate.master.s)
            barrier *= max(self._relative_gap / options.nonlinear_gap, 1.0)
        else:
            barrier = super()._choose_barrier(iterate, screening)
        return max(barrier, options.smallest_barrier)

    def solve_for_prices(self, iterate: CoupledIterate, run: Run) -> None:
        """If a carried term has kept the dispatch near the last one, repeat the passes without it, and price again."""
        super().solve_for_prices(iterate, run)
        if not self._is_held_back:
            return
        self._has_carried_damping, self._priced_iterate = False, None
        self._damping_weight, self._damped_solve_count, self._correction_count, self._closing_level = 0.0, 0, 0, 0
        self._coarse_count = self._options.refresh.correction_limit
        self.finish_run(iterate, run)
        super().solve_for_prices(iterate, run)

    def _needs_revision(self, iterate: CoupledIterate, screening: ScreenedIterate, *, is_converged: bool) -> bool:
        is_held_back, self._is_held_back = self._is_held_back, False
        return super()._needs_revision(iterate, screening, is_converged=is_converged) or is_held_back

    def _examine_pricing_run(self, iterate: CoupledIterate) -> None:
        """It shows what the term has cost, and whether later solves need it to stay where their rows hold."""
        options, priced, screening = self._options.refresh, self._priced_iterate, self.last_screening
        if not screening:
            return
        gain = np.inf
        if priced:
            gain = iterate.compute_objective() - iterate.point.damping_cost - priced.compute_objective()
        tolerated_gain = compute_tolerated_gap(iterate) if self._has_carried_damping else np.inf
        if gain <= tolerated_gain and self._damped_solve_count > 1:
            return
        gap, hidden_penalty = np.inf, 0.0
        if priced:
            outages = np.setdiff1d(self._near_outages, screening.unsolved)
            scope = ScreeningScope(outages, measures_margins=False, absorbs_imbalances=True)
            assessment = screen_iterate(priced, self._task, None, scope, may_be_final=False).assessment
            gap, hidden_penalty = assessment.gap, assessment.hidden_penalty - screening.assessment.hidden_penalty
        # However wrong the rows are at that run's end, corrections can keep a part of its gain.
        self._is_held_back = max(gain - hidden_penalty, _KEPT_GAIN * gain) > tolerated_gain
        if self._damped_solve_count <= 1 and gap > options.nonlinear_gap * abs(iterate.compute_objective()):
            self._damped_solve_count = options.damped_solve_count
            self._final_rows = self._fit_final_rows(iterate, screening)

    def _choose_exact_pairs(self, iterate: CoupledIterate, pairs: Pairs) -> BoolArray:
        """Near a collapse, an inexact gradient can point toward it. New inexact rows would then repeat that step."""
        is_misled = np.isin(pairs.outage, self._misled_outages) & ~pairs.has_row
        error = np.where(is_misled, pairs.excess.clip(0.0), pairs.error)
        return super()._choose_exact_pairs(iterate, pairs._replace(error=error))

    def _weigh_errors(self, pairs: Pairs) -> FloatArray:
        if not self._damping_weight:
            return super()._weigh_errors(pairs)
        return pairs.error * np.where(pairs.price_share >= BINDING_SHARE, self._options.refresh.damped_error_weight, 1)

    def _fit_final_rows(self, iterate: CoupledIterate, screening: ScreenedIterate) -> OutageRows:
        """A damped solve keeps the exact rows and their cuts. Without a cut, it would cross the same kink again."""
        options, model, security = self._options, iterate.problem.formulation, iterate.problem.security
        if self._damped_solve_count <= 1 or not security:
            return super()._fit_final_rows(iterate, screening)
        pairs = select_row_pairs(screening.pairs, len(model.terminal_bus), options)
        is_exact = pairs.is_exact & (pairs.price_share > options.cut_share)
        rows = fit_rows(iterate.point, screening.point, pairs, is_exact, options, self._task)
        return add_cuts(model, rows, security.rows, screening.state, pairs, options)

    def _describe_carried_rows(self) -> CarriedRows:
        """An outage at a reactive limit can jump back to a limit that it has left, so earlier ones are kept too."""
        latest = _list_near_outages(self.last_screening) if self.last_screening else self._near_outages
        outages = np.concatenate([latest, np.setdiff1d(self._near_outages, self._carried.near_outages)])
        outages = np.append(outages, self._carried.near_outages)
        near_outages = outages[np.sort(np.unique(outages, return_index=True)[1])][: _CARRIED_OUTAGE_RATIO * len(latest)]
        carried = super()._describe_carried_rows()
        return carried._replace(near_outages=near_outages, damped_solve_count=max(self._damped_solve_count - 1, 0))


def _list_near_outages(screening: ScreenedIterate) -> IntegerArray:
    return np.union1d(screening.pairs.outage, np.append(screening.unsolved, screening.restoration.rows.outage))
