"""The passes that secure a dispatch: each screens the iterate, and corrects the master's rows.

See docs/reference/security.md.
"""

import math
from copy import copy
from dataclasses import replace
from functools import partial
from itertools import count

import numpy as np

from tdopf.model.arrays import BoolArray, FloatArray
from tdopf.model.security import OVERLOAD_THRESHOLD
from tdopf.model.security_task import SecurityTask
from tdopf.solver.interface import ConvergenceError, MasterResult
from tdopf.solver.master.coupled import CoupledIterate
from tdopf.solver.master.loop import follow_central_path
from tdopf.solver.master.path import Outcome
from tdopf.solver.master.prices import add_prices
from tdopf.solver.master.run import Run, complete_run
from tdopf.solver.master.security_fitting import add_cuts, add_trial_cuts, correct_offsets, cover_violations, fit_rows
from tdopf.solver.master.security_pairs import (
    Pairs,
    choose_exact_pairs,
    compute_backoff,
    select_row_pairs,
)
from tdopf.solver.master.security_pricing import PriceMonitor
from tdopf.solver.master.security_screening import (
    COMPLETE_SCOPE,
    ScreenedIterate,
    ScreeningScope,
    compute_tolerated_gap,
    compute_true_cost,
    describe_pass,
    estimate_price_error,
    has_only_exact_rows,
    measure_damping_force,
    measure_work,
    price_rows,
    screen_iterate,
)
from tdopf.solver.master.security_search import LAST_DESCENT, Descent, continue_descent
from tdopf.solver.master.security_warm_start import CarriedRows, ReserveState, attach_rows
from tdopf.solver.master.shortage import restart_run
from tdopf.solver.options import SecurityOptions, SolverOptions
from tdopf.solver.protocol import Action
from tdopf.solver.transmission.constraints.outages import (
    compute_excess_prices,
)
from tdopf.solver.transmission.constraints.security import SecurityModel
from tdopf.solver.transmission.iterate import MasterIterate
from tdopf.solver.transmission.outage_rows import NO_ROWS, OutageRows
from tdopf.solver.transmission.problem import MasterProblem
from tdopf.solver.transmission.secondary_costs import Damping
from tdopf.solver.transmission.start import export_iterate, import_iterate

SCREENING, SECURED, PRICING = "screening", "secured", "pricing"


class SecurityPasses:
    """The passes of a run depend only on its iterates, so a run that is repeated has the same ones."""

    def __init__(
        self,
        task: SecurityTask,
        options: SecurityOptions,
        carried: CarriedRows,
        *,
        defers_screening: bool = False,
        restores_outages: bool = False,
    ) -> None:
        self._restores_outages = restores_outages
        self._defers_screening, self.has_deferred_screening = defers_screening, False
        self.pass_weight = 1.0  # The largest cost weight of a pass, to which the first one after a plain run changes.
        self._task, self._options, self._carried = task, options, carried
        self._final_rows, self._final_restoration = NO_ROWS, carried.restoration
        self.begin_run()

    def begin_plain_solve(self) -> bool:
        """Return whether the runs before the first screening have neither rows nor the cost weight that rows need.

        Both add iterations.
        """
        self.has_deferred_screening = self._defers_screening
        return self.has_deferred_screening

    def add_carried_rows(self, problem: MasterProblem) -> MasterProblem:
        """Return the problem of a warm start."""
        carried = self._carried
        return problem.replace_security(
            SecurityModel(self._task.policy, carried.rows, carried.reserve.is_needed, None, carried.restoration.rows)
        )

    def begin_run(self) -> None:
        self._coarse_count = self._options.coarse_pass_limit
        self._reserve, self._correction_count = self._carried.reserve, 0
        self._restoration, self._closing_level = self._carried.restoration, 0
        self._priced_iterate: CoupledIterate | None = None
        self._damped_iterate: CoupledIterate | None = None  # The solution that has its prices.
        self._was_accurate: bool | None = None  # Of the rows at the run's first screening.
        self.last_screening: ScreenedIterate | None = None  # Of a converged iterate.

    def choose_largest_weight(self, problem: MasterProblem, *, has_priced_limits: bool = False) -> float:
        """Return the largest cost weight at which an overload costs at most its scaled price in the options.

        At the larger price, a run near a voltage collapse can leave hundreds of further outages without a power flow.
        So that price needs a preceding solution in which every outage had one, without the reactive reserve.
        """
        options, reserve = self._options, self._carried.reserve
        has_larger_price = has_priced_limits and reserve.tolerated_collapses == 0 and not reserve.is_needed
        largest_price = options.priced_scaled_overload_price if has_larger_price else options.scaled_overload_price
        price = problem.cost_scale * problem.network.base_mva * self._task.policy.overload_price_per_mvah
        return float(np.clip(largest_price / price, problem.options.scarcity_cost_weight, 1.0))

    def adapt_options(self, problem: MasterProblem, warm: MasterIterate | None) -> SolverOptions:
        """Return the options of ``problem`` without the runs that only rows' prices and errors would cause."""
        options, own = problem.options, self._options
        if warm and len(self._carried.rows):  # Several excesses in series raise a price above that of a shortage.
            price = own.shortage_price_growth * float(warm.y.clip(0.0).sum(axis=1).max())
            options = replace(options, shortage_trigger_price=max(options.shortage_trigger_price, price))
        return replace(options, holding_gain=own.relative_gap) if problem.bus_count > own.exact_bus_limit else options

    def revise_rows(self, iterate: CoupledIterate) -> bool:
        """Screen a running ``iterate`` that is near its optimum, before it rounds. Return whether it has other rows."""
        if not (self._coarse_count and is_near_optimum(iterate)) or self._awaits_plain_optimum():
            return False
        screening = self._screen_iterate(iterate, may_be_final=False)
        if not self._needs_revision(iterate, screening, is_converged=False):
            self._coarse_count = 0
            if security := correct_model_offsets(iterate, screening):
                continue_with_rows(iterate, security, iterate.barrier)
            return bool(security)
        self._coarse_count -= 1
        iterate.path.record_stage(SCREENING, Outcome.ROWS_ADDED)
        self._apply_screening(iterate, screening, iterate.barrier)
        return True

    def finish_run(self, iterate: CoupledIterate, run: Run) -> None:
        """Solve the converged ``iterate`` again while its rows are wrong. It ends at a solution that was screened."""
        pass_run = run._replace(
            options=replace(run.options, iteration_limit=self._options.iteration_limit), revise=None
        )
        # After a run without screenings, the first pass has the work of a first run, and so its limit and screenings.
        is_unscreened = self.has_deferred_screening or not run.is_first
        first_run = run._replace(revise=self.revise_rows) if is_unscreened else pass_run
        screening = self._repeat_passes(iterate, first_run, pass_run)
        if self._options.final_pass_limit:
            screening = self._close_passes(iterate, pass_run, screening)
        self.last_screening = screening
        self._reserve = self._reserve.record_solution(screening.collapse_count, _has_reserve(iterate))
        self._final_rows = self._fit_final_rows(iterate, screening)
        self._final_restoration = screening.restoration

    def solve_for_prices(self, iterate: CoupledIterate, run: Run) -> None:
        """If a proximal term distorts the prices of ``iterate``, take them from a run of its rows without it."""
        options, security = self._options, iterate.problem.security
        if (
            not (security and options.pricing_iteration_limit)
            or measure_damping_force(iterate) <= options.largest_damping_force
        ):
            return
        saved, outcome = iterate.save_solution(), Outcome.CONVERGED
        try:
            continue_with_rows(iterate, security._replace(damping=None), options.pricing_barrier)
            run_options = replace(run.options, iteration_limit=options.pricing_iteration_limit, restoration_limit=0)
            follow_central_path(iterate, run_options, run.observe, is_interrupted=PriceMonitor().has_settled_prices)
            self._priced_iterate, self._damped_iterate = copy(iterate), saved
        except ConvergenceError:
            outcome = Outcome.FAILED
        iterate.restore_solution(saved, Action.RESTORE_SETPOINTS if self._priced_iterate else Action.RESTORE)
        iterate.path.record_stage(PRICING, outcome)
        self._examine_pricing_run(iterate)

    def fit_intermediate_rows(self, iterate: CoupledIterate) -> None:
        """Prepare ``complete_result`` for a converged ``iterate`` before the end of ``finish_run``."""
        if self.last_screening:
            self._final_rows = self._fit_final_rows(iterate, self.last_screening)
            self._final_restoration = self.last_screening.restoration
        else:
            self._final_rows = iterate.problem.security.rows if iterate.problem.security else NO_ROWS

    def complete_result(self, result: MasterResult, iterate: CoupledIterate) -> MasterResult:
        """Return the ``result`` of ``iterate`` with the rows' prices, and with the rows in its warm start."""
        solution = replace(result.unpriced_solution, security_rows=price_rows(iterate.point, self._task.policy))
        if self._priced_iterate:
            result = replace(
                result, add_prices=partial(add_prices, iterate=self._priced_iterate, optimum=self._damped_iterate)
            )
        warm_start, has_deferred = self.attach_final_rows(result.warm_start), self.has_deferred_screening
        result = replace(result, has_deferred_screening=has_deferred, has_plain_start=has_deferred)
        return replace(result, unpriced_solution=solution, warm_start=warm_start)

    def attach_final_rows(self, warm_start: bytes) -> bytes:
        return attach_rows(warm_start, self._describe_carried_rows())

    def _describe_carried_rows(self) -> CarriedRows:
        restoration = self._final_restoration, self._carried.restoration_age
        return CarriedRows(self._final_rows, self._reserve, bool(self._was_accurate), *restoration)

    def _examine_pricing_run(self, iterate: CoupledIterate) -> None:
        """``iterate`` is at its solution again. ``_priced_iterate`` is None if that run has failed."""

    def _awaits_plain_optimum(self) -> bool:
        return self.has_deferred_screening and not self.last_screening

    def _repeat_passes(self, iterate: CoupledIterate, first_run: Run, run: Run) -> ScreenedIterate:
        """Leave ``iterate`` at the best solution, and return its screening."""
        options = self._options
        best: tuple[CoupledIterate, ScreenedIterate] | None = None
        first_descent = Descent() if measure_work(iterate, 1) <= options.repeated_descent_size else LAST_DESCENT
        descent = first_descent if has_only_exact_rows(iterate) and options.final_pass_limit else None
        is_searching = bool(descent) and measure_work(iterate) <= options.gap_work
        for pass_count in count():
            screening = self.last_screening = self._screen_iterate(iterate, may_be_final=True)
            is_settled = not self._needs_revision(iterate, screening, is_converged=True)
            descent = descent and continue_descent(descent, describe_pass(iterate, screening, is_settled), options)
            if is_searching:
                is_last = not descent or measure_work(iterate) > options.search_work_limit
            else:
                is_last = is_settled or pass_count == options.final_pass_limit
            if not best or self._rank_solution(iterate, screening) < self._rank_solution(*best):
                if is_last:
                    return screening
                best = iterate.save_solution(), screening
            if (
                is_last
                or self._repeat_run(iterate, run if pass_count else first_run, screening, descent) == Outcome.FAILED
            ):
                break
        assert best
        iterate.restore_solution(best[0])
        return best[1]

    def _close_passes(self, iterate: CoupledIterate, run: Run, screening: ScreenedIterate) -> ScreenedIterate:
        """While an excess is unpriced, make passes whose proximal term grows until they stay where their rows hold."""
        if not _has_unpriced_excess(screening):
            return screening
        self.last_screening = screening
        best = iterate.save_solution(), screening
        for level in range(1, self._options.closing_pass_limit + 1):
            self._closing_level = level
            if self._repeat_run(iterate, run, screening, None) == Outcome.FAILED:
                iterate.restore_solution(best[0])
                screening = best[1]
                continue
            screening = self.last_screening = self._screen_iterate(iterate, may_be_final=True)
            if self._rank_solution(iterate, screening) < self._rank_solution(*best):
                if not _has_unpriced_excess(screening):
                    return screening
                best = iterate.save_solution(), screening
        iterate.restore_solution(best[0])
        return best[1]

    def _screen_iterate(
        self, iterate: CoupledIterate, scope: ScreeningScope = COMPLETE_SCOPE, *, may_be_final: bool
    ) -> ScreenedIterate:
        restoration = self._restoration if self._restores_outages else None
        screening = screen_iterate(iterate, self._task, restoration, scope, may_be_final=may_be_final)
        self._restoration = screening.restoration
        return screening

    def _fit_final_rows(self, iterate: CoupledIterate, screening: ScreenedIterate) -> OutageRows:
        """Return the rows of the next warm start. In a large network, it may converge before its first screening."""
        if has_only_exact_rows(iterate):
            security = correct_model_offsets(iterate, screening)
            return security.rows if security else NO_ROWS
        pairs = select_row_pairs(screening.pairs, len(iterate.problem.formulation.terminal_bus), self._options)
        # An exact gradient holds only until a generator reaches a reactive limit, so it predicts the next case worse.
        return fit_rows(iterate.point, screening.point, pairs, np.zeros_like(pairs.is_exact), self._options, self._task)

    def _needs_revision(self, iterate: CoupledIterate, screening: ScreenedIterate, *, is_converged: bool) -> bool:
        options, assessment = self._options, screening.assessment
        if self._was_accurate is None:
            if has_only_exact_rows(iterate):  # A small solve does not rely on another forecast's collapses.
                self._reserve = ReserveState()
            is_cheap = assessment.gap <= compute_tolerated_gap(iterate, options.trusted_iteration_count)
            self._was_accurate = is_cheap and assessment.unpriced_excess <= options.trusted_excess
        if self._task.policy.reactive_reserve_fraction:
            # A margin is cheaper than the reserve, so an outage counts only once it has none.
            is_first = math.isinf(self._reserve.tolerated_collapses)
            collapse_count = screening.collapse_count - (0 if is_first else screening.attempt_count)
            self._reserve = self._reserve.record_screening(collapse_count, options.reserve_solve_count)
        if self._reserve.is_needed != _has_reserve(iterate):
            return True
        unpriced_tolerance, iteration_count = options.final_tolerance, iterate.path.effective_iteration_count
        if not is_converged:
            unpriced_tolerance = options.unpriced_tolerance
            if not has_only_exact_rows(iterate):  # The tolerance will have grown by the end of the run.
                iteration_count = max(iteration_count, options.trusted_iteration_count)
        elif screening is not self.last_screening:  # The rest of the run can still raise an excess.
            unpriced_tolerance = options.refresh.late_tolerance
        tolerated_gap = compute_tolerated_gap(iterate, iteration_count)
        return assessment.unpriced_excess > unpriced_tolerance or assessment.gap > tolerated_gap

    def _choose_damping(self, iterate: CoupledIterate) -> Damping | None:
        """Q is almost free, as is P among equal offers, so a pass can move them far beyond the range of its rows."""
        options, problem = self._options, iterate.problem
        level = self._correction_count - options.undamped_pass_count
        weight = min(options.first_damping * options.damping_growth**level, options.largest_damping)
        if self._closing_level:
            level, weight = self._closing_level, options.largest_damping * options.closing_growth**self._closing_level
        elif level < 0 or has_only_exact_rows(iterate):
            return None
        generation = iterate.master.generation
        curvature = (
            weight * problem.network.base_mva**2 * np.array([options.active_damping_ratio * (level > 0), 1.0, 0.0])
        )
        return Damping(np.tile(curvature, len(generation)), generation.flatten())

    def _choose_exact_pairs(self, iterate: CoupledIterate, pairs: Pairs) -> BoolArray:
        options, problem = self._options, iterate.problem
        if has_only_exact_rows(iterate):
            return np.ones(len(pairs.outage), np.bool_)
        pairs = pairs._replace(error=self._weigh_errors(pairs))
        price = compute_excess_prices(problem.network, self._task.policy, pairs.monitor >> 1)
        iteration_count = max(iterate.path.effective_iteration_count, options.trusted_iteration_count)
        gap, count_limit = (
            compute_tolerated_gap(iterate, iteration_count),
            options.exact_work_limit // problem.bus_count,
        )
        return choose_exact_pairs(pairs, price, gap, count_limit, options)

    def _weigh_errors(self, pairs: Pairs) -> FloatArray:
        """In a large network, a row first gets a correction of its offset, which usually suffices."""
        return pairs.error * (pairs.is_exact | (self._correction_count > 0))

    def _rank_solution(self, iterate: CoupledIterate, screening: ScreenedIterate) -> tuple[float, bool, int, float]:
        """A smaller value is better. A collapse hides its outage's excesses, so it outweighs any cost."""
        cost = compute_true_cost(iterate, screening)
        cost += self._options.price_preference * abs(cost) * estimate_price_error(iterate, screening)
        further_collapses = max(screening.collapse_count - self._reserve.tolerated_collapses - 1, 0)
        return further_collapses, _has_unpriced_excess(screening), screening.collapse_count, cost

    def _repeat_run(
        self, iterate: CoupledIterate, run: Run, screening: ScreenedIterate, descent: Descent | None
    ) -> Outcome:
        try:
            self._apply_screening(iterate, screening, self._options.smallest_barrier, descent)
            if iterate.weights.cost > self.pass_weight:
                restart_run(iterate, run.device_policies, iterate.barrier, self.pass_weight)
            complete_run(iterate, run)
        except ConvergenceError:
            return iterate.path.record_stage(SECURED, Outcome.FAILED)
        return iterate.path.record_stage(SECURED, Outcome.CONVERGED)

    def _apply_screening(
        self,
        iterate: CoupledIterate,
        screening: ScreenedIterate,
        smallest_barrier: float,
        descent: Descent | None = None,
    ) -> None:
        """Recenter ``iterate`` with the rows of ``screening``, at a barrier that grows with their errors."""
        options, terminal_count = self._options, len(iterate.problem.formulation.terminal_bus)
        damping = self._choose_damping(iterate)
        pairs = select_row_pairs(screening.pairs, terminal_count, options)
        is_exact = self._choose_exact_pairs(iterate, pairs) & (not descent or descent.has_exact_rows(options))
        rows = fit_rows(iterate.point, screening.point, pairs, is_exact, options, self._task)
        if self._lowers_limits(iterate, damping):
            rows = replace(rows, limit=rows.limit - compute_backoff(pairs, options))
        elif descent and descent.curvature:
            damping = Damping(np.tile([1.0, 1.0, 0.0], len(descent.center) // 3) * descent.curvature, descent.center)
        self._correction_count += bool(len(screening.state.outage))
        previous = iterate.problem.security
        if not (descent and descent.has_failed_step):
            self._center = iterate.point
        if previous and len(previous.rows) and descent and descent.has_failed_step:
            rows = add_trial_cuts(self._center, previous.rows, screening.state, rows, pairs)
        elif previous and len(previous.rows) and (not descent or descent.keeps_cuts):
            rows = add_cuts(iterate.problem.formulation, rows, previous.rows, screening.state, pairs, options)
        security = SecurityModel(self._task.policy, rows, self._reserve.is_needed, damping, screening.restoration.rows)
        barrier = np.clip(self._choose_barrier(iterate, screening), smallest_barrier, options.largest_barrier)
        continue_with_rows(iterate, security, float(barrier))

    def _lowers_limits(self, iterate: CoupledIterate, damping: Damping | None) -> bool:
        """Return whether a correction lowers the limit of each row by its unpriced excess."""
        return bool(damping)

    def _choose_barrier(self, iterate: CoupledIterate, screening: ScreenedIterate) -> float:
        error = screening.assessment.largest_error_pu
        return error * min(error / self._options.large_error_pu, 1.0) ** 2


def correct_model_offsets(iterate: CoupledIterate, screening: ScreenedIterate) -> SecurityModel | None:
    """Return the model of ``iterate`` with the same rows, at the values of ``screening``, or None without rows."""
    if not (security := iterate.problem.security) or not len(security.rows):
        return None
    return security._replace(rows=correct_offsets(security.rows, screening.state, screening.pairs))


def continue_with_rows(iterate: CoupledIterate, security: SecurityModel, barrier: float) -> None:
    stored = export_iterate(iterate.problem, iterate.master)
    iterate.problem = iterate.full_problem = iterate.full_problem.replace_security(security)
    iterate.problem.cost_scale = iterate.cost_scale
    master = import_iterate(iterate.problem, stored, barrier)
    assert master is not None
    cover_violations(iterate.problem, master, barrier)
    iterate.master = master
    iterate.recenter(barrier)
    iterate.screen_limits()


def _has_unpriced_excess(screening: ScreenedIterate) -> bool:
    return screening.assessment.unpriced_excess > OVERLOAD_THRESHOLD


def _has_reserve(iterate: CoupledIterate) -> bool:
    return bool(iterate.problem.security and iterate.problem.security.has_reactive_reserve)


def is_near_optimum(iterate: CoupledIterate) -> bool:
    """This holds no later than the conditions for rounding."""
    options, residuals = iterate.options, iterate.residuals
    is_balanced = iterate.barrier <= options.security.coarse_barrier and iterate.length > 0
    is_balanced &= residuals.primal <= options.security.coarse_primal_pu
    is_matched = max(residuals.relative_mismatch, residuals.dual) <= options.rounding_mismatch
    return is_matched and (is_balanced or iterate.barrier <= options.rounding_barrier)
