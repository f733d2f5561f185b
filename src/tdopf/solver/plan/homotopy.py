"""The warm run of a large secured plan: a path from a shifted copy of the last solution to the new optimum.

Adding to the slacks and multipliers of a solution makes it the central point of a *shifted* problem at a large barrier.
Each step lowers the residuals, which are those shifts and the change of the data, by the same factor as the barrier.
The shifts then cancel the barrier's forces on the whole path, so the dispatch stays near the optimum. An ordinary warm
start removes the residuals first, which leads to the center of the feasible set.
See journal/decisions/plan-homotopy.md.
"""

from copy import copy
from dataclasses import replace

import numpy as np

from tdopf.model.shortage import ShortagePolicy
from tdopf.solver.interface import ConvergenceError, IterationReport, StepDetails
from tdopf.solver.linalg.complementarity import center_pairs
from tdopf.solver.master.coupled import CoupledIterate, ObjectiveWeights
from tdopf.solver.master.loop import Observer
from tdopf.solver.master.security_fitting import cover_violations
from tdopf.solver.master.shortage import exceeds_shortage_prices
from tdopf.solver.options import SolverOptions
from tdopf.solver.plan.windows import WindowExcesses, WindowLimits
from tdopf.solver.transmission.constraints.bounds import Bounds
from tdopf.solver.transmission.constraints.outages import OutageLimits
from tdopf.solver.transmission.formulation import get_generator_entries
from tdopf.solver.transmission.iterate import MasterIterate, move_iterate
from tdopf.solver.transmission.limit_screening import add_near_limits
from tdopf.solver.transmission.newton import NewtonSystem
from tdopf.solver.transmission.problem import MasterPoint, MasterProblem, compute_max_norm
from tdopf.solver.transmission.secondary_costs import Damping
from tdopf.solver.transmission.steps import correct_direction, reset_piece_slacks

# Prices are multiples of the reference price, and barriers are multiples of that price times 1 pu.
_DUAL_PER_SLACK = 10.0  # The shift of a multiplier per pu of its slack's shift.
_VOLTAGE_UNIT_PU = 0.04  # The slack of a voltage limit counts in this unit.
# The first barrier is proportional to the relative change of the data, and reaches its range's end at this change.
_FIRST_BARRIER_RANGE, _LARGE_CHANGE = (1e-6, 2.0), 0.01
_COVERING_BARRIER = 0.02  # Of the N-1 rows whose excesses are raised, before the shift.
# In $/h per Mvar squared, about the last plan's Q. Q is almost free, so consecutive plans would otherwise alternate far
# beyond the range of their N-1 rows.
_REACTIVE_CURVATURE = 0.4
_FIRST_RATIO, _RATIO_RANGE = 0.3, (0.1, 0.7)  # A step aims at this part of the mean of slack times multiplier.
_RELATIVE_GAP = 5e-5  # The final barrier adds this part to the cost if two inequalities of each generator are active.
# A nonconvex plan keeps moving along almost flat directions, which shortens its steps at a small barrier. So each
# iteration beyond a count multiplies the final barrier by the growth. That count times the buses is the work.
_EXACT_WORK, _EXACT_COUNT_RANGE = 350_000, (7, 30)
_FINAL_BARRIER_GROWTH, _FINAL_BARRIER_RANGE, _FINAL_BARRIER_MARGIN = 1.5, (1e-8, 3e-4), 2.0
# A step has this proximal weight times the square of its *damping*, and a nonconvex one this regularization times its
# damping. Negative prices need a regularization of about 1, near which the matrix is almost singular.
_PROXIMAL_WEIGHT, _REGULARIZATION, _LARGEST_REGULARIZATION = 0.01, 4.0, 1e6
_DAMPING_GROWTH, _LARGEST_DAMPING = 2.0, 64.0  # From the final barrier on, so that the last steps only restore balance.
_PRICE_TOLERANCE = 0.01  # Of the generators' P, whose prices the binding case gets.
_LARGEST_COUPLING_ERROR = 1e-4  # Of the total load; see ``SolverOptions.coupling_error_range_pu``.
_ITERATION_LIMIT = 60
# From this iteration on, the final barrier may grow up to this, since a cold start would give a worse plan later.
_LATE_ITERATION, _LATE_BARRIER = 35, 3e-3


class ShortageError(ConvergenceError):
    """The run needs the priced variables of a shortage."""


def adapt_to_homotopy(options: SolverOptions, load_pu: float) -> SolverOptions:
    """Return the options for ``follow_homotopy`` in a horizon whose intervals' loads add up to ``load_pu``."""
    smallest_pu = options.coupling_error_range_pu[0]
    error_range_pu = smallest_pu, max(_LARGEST_COUPLING_ERROR * load_pu, smallest_pu)
    return replace(
        options, overshoot=2.0, accepted_error=1.0, primal_tolerance=1e-2, coupling_error_range_pu=error_range_pu
    )


def follow_homotopy(
    iterate: CoupledIterate,
    warm: MasterIterate,
    weight: float,
    policy: ShortagePolicy,
    observe: Observer,
    *,
    is_damped: bool,
) -> bool:
    """Move ``iterate`` from ``warm``, whose multipliers are of a cost weight of 1, to the optimum at ``weight``.

    If ``is_damped``, a problem with N-1 rows gets a proximal term about the Q of ``warm``.
    Return False if ``warm`` is too distant. Raise ``ShortageError`` if a price calls for the priced variables of
    ``policy``, which the problem lacks, and ``ConvergenceError`` on any other failure.
    """
    problem, reference_price = iterate.full_problem, iterate.options.reference_price
    point, price_unit = problem.evaluate_point(warm), weight * reference_price
    load_pu = float(abs(problem.formulation.load.real).sum()) or 1.0
    if (change := abs(point.balance[:, 0]).sum() / load_pu) > iterate.options.warm_barrier_range[1]:
        return False
    change += _measure_price_error(point) / reference_price - point.inequality.clip(max=0.0).sum() / load_pu
    barrier = price_unit * float(np.clip(_FIRST_BARRIER_RANGE[1] * change / _LARGE_CHANGE, *_FIRST_BARRIER_RANGE))
    if is_damped and problem.security and len(problem.security.rows):
        curvature = np.tile([0.0, _REACTIVE_CURVATURE * problem.network.base_mva**2, 0.0], len(warm.generation))
        security = problem.security._replace(damping=Damping(curvature, warm.generation.flatten()))
        problem = iterate.full_problem = problem.replace_security(security)
    cover_violations(problem, warm, _COVERING_BARRIER * reference_price)
    warm = _shift_pairs(problem, replace(warm, y=weight * warm.y, z=weight * warm.z), barrier, price_unit)
    iterate.start(barrier, warm, ObjectiveWeights(weight))
    iterate.screen_limits()
    point = _Homotopy(iterate, price_unit, policy).find_optimum(observe)
    iterate.problem, iterate.master = point.problem, point.iterate
    iterate.recenter(point.mean_product)
    if not problem.shortage and exceeds_shortage_prices(iterate, policy):
        raise ShortageError("did not converge: a multiplier exceeds the price of lost load or of an overload")
    return True


def _measure_price_error(point: MasterPoint) -> float:
    """Return the mean stationarity residual of the generators' P, weighted by their ranges up to 1 pu."""
    model = point.formulation
    lower, upper, residual = (
        get_generator_entries(model, each)[:, 0] for each in (model.lower, model.upper, point.stationarity)
    )
    width = np.minimum(upper - lower, 1.0)
    return float(abs(residual) @ width / (width.sum() or 1.0))


def _shift_pairs(problem: MasterProblem, master: MasterIterate, barrier: float, price_unit: float) -> MasterIterate:
    """Return ``master`` with every product of a slack and its multiplier at ``barrier``."""
    is_voltage = np.zeros(problem.constraints.row_count, np.bool_)
    for family, rows in problem.constraints:
        if isinstance(family, Bounds):
            is_voltage[rows] = family.variable < 2 * problem.bus_count
        elif isinstance(family, OutageLimits):
            is_voltage[rows] = family.rows.monitor >= len(problem.formulation.terminal_bus)
        else:
            is_voltage[rows] = isinstance(family, WindowExcesses | WindowLimits)
    unit_pu = np.where(is_voltage, _VOLTAGE_UNIT_PU, 1.0)
    slack, dual = master.s / unit_pu, master.z * unit_pu
    center_pairs(slack, dual, barrier, _DUAL_PER_SLACK * price_unit)
    return replace(master, s=slack * unit_pu, z=dual / unit_pu)


class _Homotopy:
    def __init__(self, iterate: CoupledIterate, price_unit: float, policy: ShortagePolicy) -> None:
        self._point, self._path, self._price_unit = iterate.point, iterate.path, price_unit
        self._lost_load_price = iterate.cost_scale * iterate.problem.network.base_mva * policy.lost_load_price_per_mwh
        self._active_count = 1 + 2 * int(iterate.problem.network.generators.in_service.sum())
        self._length, self._regularization, self._rejection_count = 0.0, 0.0, 0

    def find_optimum(self, observe: Observer) -> MasterPoint:
        damping, was_short, is_final = 1.0, False, False
        for iteration in range(_ITERATION_LIMIT):
            point, final_barrier = self._point, self._compute_final_barrier(iteration)
            price_error = _measure_price_error(point) / self._price_unit
            observe(self._create_report(price_error))
            is_short = not point.problem.shortage and point.iterate.y[:, 0].max() > self._lost_load_price
            if is_short and was_short:  # A single step can overshoot a price.
                raise ShortageError("did not converge: a bus price exceeds that of lost load")
            was_short = is_short
            is_final |= point.mean_product <= _FINAL_BARRIER_MARGIN * final_barrier
            if is_final and price_error <= _PRICE_TOLERANCE and self._is_feasible(final_barrier):
                return point
            damping = min(_DAMPING_GROWTH * damping, _LARGEST_DAMPING) if is_final else 1.0
            ratio = np.clip((1 - self._length) ** 2, *_RATIO_RANGE) if iteration else _FIRST_RATIO
            self._take_step(float(ratio), final_barrier, damping)
        raise ConvergenceError(
            f"did not converge: after {self._path.iteration_count} iterations the barrier is "
            f"{self._point.mean_product:.1e} and the primal residual {self._point.primal_error:.1e}"
        )

    def _compute_final_barrier(self, iteration: int) -> float:
        barrier = _RELATIVE_GAP * abs(self._point.problem.cost_scale * self._point.cost) / self._active_count
        exact_count = np.clip(_EXACT_WORK / self._point.problem.bus_count, *_EXACT_COUNT_RANGE)
        barrier *= _FINAL_BARRIER_GROWTH ** max(iteration - exact_count, 0)
        largest = _FINAL_BARRIER_RANGE[1] if iteration < _LATE_ITERATION else _LATE_BARRIER
        return self._price_unit * float(np.clip(barrier / self._price_unit, _FINAL_BARRIER_RANGE[0], largest))

    def _is_feasible(self, final_barrier: float) -> bool:
        """The residuals may change the cost as much as the barrier does. Rows without an interior have huge duals."""
        point, duals = self._point, np.minimum(self._point.iterate.z, self._lost_load_price)
        if point.primal_error > point.problem.options.primal_tolerance:
            return False
        cost_error = abs(np.vdot(point.iterate.y, point.balance)) + abs(duals @ point.slack_residual)
        return bool(cost_error <= final_barrier * self._active_count)

    def _take_step(self, ratio: float, final_barrier: float, damping: float) -> None:
        point = reset_piece_slacks(self._point)
        problem, options, product = point.problem, point.problem.options, point.mean_product
        barrier = max(ratio * product, min(final_barrier, product))
        fraction = (product - barrier) / (product - final_barrier) if barrier > final_barrier else 1.0
        proximal_weight = _PROXIMAL_WEIGHT * self._price_unit * damping**2
        regularization = _REGULARIZATION * damping * bool(self._regularization)
        system = _DampedSystem(_scale_residuals(point, fraction), regularization, proximal_weight)
        self._regularization = system.regularization
        direction, self._length = correct_direction(
            system, system.compute_direction(barrier), barrier, point.draw, point.voltage_gradient, options
        )
        self._path.iteration_count += 1
        accepted_pu = max(options.accepted_error, options.accepted_error_growth * compute_max_norm(point.balance))
        for self._rejection_count in range(options.rejection_limit + 1):
            self._length *= options.backtracking_factor if self._rejection_count else 1.0
            end = problem.evaluate_point(move_iterate(problem.runner, point.iterate, direction, self._length, barrier))
            if compute_max_norm(end.balance) <= accepted_pu:
                break
        if not np.isfinite(end.primal_error + end.mean_product):
            raise ConvergenceError("did not converge: the transmission network's residuals are not finite")
        extended = add_near_limits(end, barrier)
        self._point = extended[0].evaluate_point(extended[1]) if extended else end

    def _create_report(self, price_error: float) -> IterationReport:
        point, details = self._point, StepDetails(0.0, self._regularization, 1, self._rejection_count, None, 0.0)
        values = point.mean_product, point.cost, point.primal_error, price_error
        return IterationReport(self._path.iteration_count, *values, 0.0, self._length, details)


def _scale_residuals(point: MasterPoint, fraction: float) -> MasterPoint:
    """Return ``point`` for a direction that removes only ``fraction`` of its residuals."""
    scaled = copy(point)
    scaled.stationarity, scaled.slack_residual = fraction * point.stationarity, fraction * point.slack_residual
    scaled.balance = fraction * point.balance
    return scaled


class _DampedSystem(NewtonSystem):
    """It keeps the regularization of the last step, which saves the search for the least one."""

    def __init__(self, point: MasterPoint, regularization: float, proximal_weight: float) -> None:
        self._smallest_regularization = regularization
        super().__init__(point, previous_regularization=regularization, proximal_weight=proximal_weight)

    def _factor_matrix(self, regularization: float) -> bool:
        return regularization >= self._smallest_regularization and super()._factor_matrix(regularization)

    def _correct_inertia(self, estimate: float) -> None:
        regularization = max(estimate, _REGULARIZATION)
        while not self._factor_matrix(regularization):
            if (regularization := _REGULARIZATION * regularization) > _LARGEST_REGULARIZATION:
                raise ConvergenceError("did not converge: the master's KKT matrix has the wrong inertia")
