"""The master's iterate together with the feeders' replies to it, and the moves that keep the two consistent."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from tdopf.model.arrays import FloatArray
from tdopf.solver.interface import ConvergenceError, FeederCommand, FeederPool, Operation
from tdopf.solver.linalg.complementarity import center_pairs, step_pairs
from tdopf.solver.master.boundary import Attachment, FeederModels
from tdopf.solver.master.proximal import ProximalWeights
from tdopf.solver.master.windows import VoltageWindows
from tdopf.solver.options import SolverOptions
from tdopf.solver.protocol import (
    Action,
    AdvanceParameters,
    DevicePolicy,
    Reply,
    Request,
    StartParameters,
)
from tdopf.solver.transmission.iterate import MasterIterate
from tdopf.solver.transmission.newton import NewtonSystem
from tdopf.solver.transmission.problem import MasterPoint, MasterProblem, Softness, compute_max_norm
from tdopf.solver.transmission.start import build_cold_start
from tdopf.solver.transmission.steps import Step, compute_corrected_direction
from tdopf.solver.units import PRICE_SCALE


class ViolationPenalty(NamedTuple):
    """Inverse weights of the quadratic penalties that replace the master's constraints and the feeders' limits."""

    master: float
    feeder: float


class Residuals(NamedTuple):
    """Optimality errors of the whole problem. Primal ones are in per unit, and dual ones relative to the price."""

    primal: float
    mismatch: float  # Between the master's boundary values and the feeders'.
    violation: float  # Of the feeders' limits.
    dual: float  # A mean magnitude, which bounds the first-order gain in relative cost.
    complementarity: float

    @property
    def largest_primal(self) -> float:
        return max(self.primal, self.mismatch, self.violation)

    @property
    def largest_dual(self) -> float:
        return max(self.dual, self.complementarity)


def _compute_mean_magnitude(values: FloatArray) -> float:
    return float(abs(values).sum() / max(1, values.size))


class CoupledIterate:
    """After ``start``, ``replies`` always answer exactly this ``master``, ``power`` and ``barrier``."""

    master: MasterIterate
    power: FloatArray  # The master's boundary P and Q of each feeder, in MW.
    barrier: float
    replies: FloatArray
    point: MasterPoint
    residuals: Residuals

    def __init__(self, problem: MasterProblem, attachment: Attachment, pool: FeederPool) -> None:
        self.problem, self.attachment, self.pool = problem, attachment, pool
        self.options, self.cost_scale = problem.options, problem.cost_scale
        self._windows = VoltageWindows(problem.formulation, attachment.bus_index, self.options)
        self.iteration_count = 0
        self.round_count = 0

    def start(
        self,
        barrier: float,
        warm: MasterIterate | None,
        *,
        device_policies: Sequence[DevicePolicy] = (),
        violation_penalty: ViolationPenalty | None = None,
    ) -> None:
        """Begin a run. With ``violation_penalty``, it minimizes the violations instead of the cost."""
        problem, bus_index = self.problem, self.attachment.bus_index
        self.minimizes_violation, softness = violation_penalty is not None, violation_penalty or (0.0, 0.0)
        problem.cost_scale = 0.0 if self.minimizes_violation else self.cost_scale
        self.barrier, self.length, self._regularization, self._softness = barrier, 0.0, 0.0, softness[0]
        self._proximal = ProximalWeights(problem.bus_count, bus_index, self.options)
        price = 0.0 if self.minimizes_violation else self.options.cold_price
        if warm is None:
            buses = problem.network.buses
            voltage = np.clip(1.0, buses.voltage_min_pu[bus_index], buses.voltage_max_pu[bus_index])
            rows = np.column_stack([voltage, np.tile([price, 0.0], (len(bus_index), 1))])
        else:
            rows = np.column_stack([warm.voltage[bus_index], warm.y[bus_index]])
        rows = np.column_stack([rows, device_policies or [DevicePolicy.OPTIMIZE] * len(rows)])
        parameters = StartParameters(warm is not None, problem.cost_scale * problem.network.base_mva, softness[1])
        self.replies = self._exchange(Operation.START, parameters, rows)
        self.power = self._get_draw()
        self._windows.remove_windows()
        if not self.minimizes_violation:
            self._windows.apply_windows(self.replies, None)
        if warm is None:
            self.master = build_cold_start(problem, barrier, self.attachment.sum_by_bus(self.power))
            self.master.y[:, 0] = price * problem.network.buses.in_service * (len(bus_index) > 0)
        else:
            self.master = warm.copy()
            center_pairs(self.master.s, self.master.z, barrier, 1.0)
        self._evaluate()

    def recenter(self, barrier: float, *, rounds_devices: bool = False) -> None:
        """Move the slacks and duals to ``barrier``."""
        self.barrier, self.length = barrier, 0.0
        center_pairs(self.master.s, self.master.z, barrier, 1.0)
        parameters = AdvanceParameters(Action.ROUND if rounds_devices else Action.RECENTER)
        self.replies = self._exchange(Operation.ADVANCE, parameters, np.zeros((len(self.power), len(Request))))
        self._evaluate()

    def take_step(
        self, barrier: float, strategy: SolverOptions, final_weight: float = 0.0, prediction_tolerance: float = 0.0
    ) -> None:
        """Take one Newton step of the master toward the central point at ``barrier``."""
        models, start, start_power = self._models, self.master, self.power
        for _ in range(self.options.direction_limit):
            system, target, (direction, length, dual_length) = self._compute_direction(barrier, strategy, final_weight)
            if target > self.options.voltage_radius_barrier or not self._proximal.damp_long_step(
                direction, strategy.voltage_radius_pu
            ):
                break
        # A feeder's cost is comparable between two points only at one barrier.
        searches_line, barrier, self.barrier = strategy.searches_line and target == self.barrier, target, target
        step = models.compute_step(direction)
        action = Action.TRIAL_STEP if searches_line else Action.STEP
        parameters = AdvanceParameters(action, length, final_weight, strategy.overshoot, strategy.feeder_step_limit)
        if strategy.predicts_replies:
            # A feeder can defer only a full step, and its marginal values follow the master's primal length.
            dual_length = max(dual_length, length)
            power_tolerance_mw = self.options.primal_tolerance * self.problem.network.base_mva
            parameters = parameters._replace(
                prediction_tolerance=prediction_tolerance, power_tolerance_mw=power_tolerance_mw
            )
        if strategy.length_quantile is not None and len(step):
            lengths = self._exchange(Operation.PROBE, parameters, step)
            limit = float(np.quantile(lengths, strategy.length_quantile, method="lower"))
            length, dual_length = min(length, limit), min(dual_length, limit)

        self.iteration_count += 1
        weight = 2 * compute_max_norm(start.y + direction.y) if searches_line else 0.0
        merit = self._compute_merit(weight) if searches_line else 0.0
        for _ in range(self.options.backtrack_limit):
            self.length = min(length, dual_length)
            self.master = MasterIterate(
                start.x + length * direction.x, start.y + length * direction.y, start.s.copy(), start.z.copy()
            )
            step_pairs(self.master.s, self.master.z, direction.s, direction.z, length, dual_length, barrier)
            self.power = start_power + length * (models.predict_power(step, barrier) - start_power)
            rows = np.column_stack([step, self.master.voltage[self.attachment.bus_index], self.power])
            self.replies = self._exchange(Operation.ADVANCE, parameters._replace(action=action, length=length), rows)
            self._evaluate(moves_windows=not final_weight or self.residuals.mismatch > self.options.settled_mismatch)
            if not searches_line or self._compute_merit(weight) <= merit + 1e-9 * abs(merit):
                break
            action, length, dual_length = Action.RETRY, length / 2, dual_length / 2
        if not self.minimizes_violation:
            self._proximal.adapt_weights(system.point, self.point, self.length, barrier)

    def _compute_direction(
        self, barrier: float, strategy: SolverOptions, final_weight: float
    ) -> tuple[NewtonSystem, float, Step]:
        """Return the factored system, the barrier that the step aims at, and the step."""
        curvature, slope, compliance = self._models.compute_matrix_terms()
        system = NewtonSystem(
            self.point,
            curvature + self._proximal.voltage_weight,
            slope,
            compliance,
            previous_regularization=self._regularization,
            proximal_weight=max(self._proximal.weight, final_weight * self.options.master_final_weight_factor),
        )
        self._regularization = system.regularization or self._regularization
        barrier = max(barrier, min(self.barrier, self.options.barrier_per_regularization * system.regularization))
        draw, gradient = self._models.compute_right_hand_sides(barrier)
        fraction, margin = 0.99 + strategy.overshoot, strategy.margin * barrier**0.5
        return system, barrier, compute_corrected_direction(system, barrier, draw, gradient, fraction, margin)

    def compute_objective(self) -> float:
        """Return the cost of generators and DERs in $/h."""
        if self.minimizes_violation:
            return self.point.cost
        return self.point.cost + float(self.replies[:, Reply.DER_COST].sum()) / (
            self.cost_scale * self.problem.network.base_mva
        )

    def compute_mean_product(self) -> float:
        """Return the mean of the master's ``slack * dual``."""
        return float(self.master.s @ self.master.z) / len(self.master.s) if len(self.master.s) else self.barrier

    def has_relaxed_devices(self) -> bool:
        return bool(self.replies[:, Reply.RELAXED_DEVICE_COUNT].any())

    def _get_draw(self) -> FloatArray:
        return self.replies[:, Reply.DRAW_P : Reply.DRAW_Q + 1]

    def _exchange(self, operation: Operation, parameters: tuple[float, ...], rows: FloatArray) -> FloatArray:
        if not len(rows):
            return np.empty((0, len(Reply)))
        self.round_count += 1
        replies = self.pool.exchange(
            FeederCommand(operation, self.barrier, self.options.boundary_penalty, tuple(map(float, parameters))), rows
        )
        if not np.isfinite(replies).all():
            index = np.isfinite(replies).all(axis=1).argmin()
            raise ConvergenceError(f"did not converge: the power flow of the feeder in row {index + 1} diverged")
        return replies

    def _compute_merit(self, weight: float) -> float:
        """Return the barrier objective plus ``weight`` times the l1 norm of all residuals and mismatches."""
        point, replies = self.point, self.replies
        mismatch = abs(self.power - replies[:, Reply.ANCHOR_P : Reply.ANCHOR_Q + 1]).sum()
        voltage_term = 2 * abs(replies[:, Reply.GRADIENT_V] * self._models.voltage_mismatch).sum()
        feeder_terms = (replies[:, Reply.COST].sum() + weight * mismatch + voltage_term) / self.problem.network.base_mva
        return (
            self.problem.cost_scale * point.cost
            - self.barrier * point.log_slack_sum
            + weight * point.violation
            + feeder_terms
        )

    def _evaluate(self, *, moves_windows: bool = True) -> None:
        replies, master = self.replies, self.master
        if moves_windows and not self.minimizes_violation:
            self._windows.apply_windows(replies, master)
        self._models = models = FeederModels(self.attachment, replies, master, self.barrier)
        softness = Softness(
            self._softness,
            self._softness
            or self.options.balance_softness_per_barrier * max(self.barrier - self.options.exact_balance_barrier, 0.0),
        )
        draw, gradient = map(self.attachment.sum_by_bus, (self.power, replies[:, Reply.GRADIENT_V]))
        self.point = point = self.problem.evaluate_point(master, draw, gradient, softness)
        # The weight serves the stopping test on the cost; it would only delay the barrier's earlier reductions.
        # Among many feeders, a small cycle can hold the weighted residual above the tolerance.
        is_weighted = (
            self.barrier <= self.options.weighted_stationarity_barrier
            and not self.minimizes_violation
            and len(replies) < self.options.large_grid_feeder_count
        )
        stationarity = point.stationarity * (self.options.stationarity_weight if is_weighted else 1.0) / PRICE_SCALE
        # Where a feeder's limit pins the voltage, the residual is divided by that curvature: it is then a voltage.
        stationarity[1 : master.y.size : 2] /= 1 + abs(self.attachment.sum_by_bus(replies[:, Reply.CURVATURE])) / (
            10 * PRICE_SCALE
        )
        dual_terms = (stationarity, replies[:, Reply.DUAL_RESIDUAL], models.price_mismatch / PRICE_SCALE)
        largest_product = compute_max_norm(master.s * master.z) / (PRICE_SCALE * point.dual_scale)
        self.residuals = Residuals(
            primal=max(point.primal_error, compute_max_norm(replies[:, Reply.PRIMAL_RESIDUAL])),
            mismatch=max(
                compute_max_norm(self.power - self._get_draw()) / self.problem.network.base_mva,
                compute_max_norm(models.voltage_mismatch),
            ),
            violation=compute_max_norm(replies[:, Reply.VIOLATION]),
            dual=max(map(_compute_mean_magnitude, dual_terms)) / point.dual_scale,
            complementarity=max(largest_product, _compute_mean_magnitude(replies[:, Reply.COMPLEMENTARITY])),
        )
        if not np.isfinite(self.residuals).all():
            raise ConvergenceError("did not converge: the transmission network's residuals are not finite")
