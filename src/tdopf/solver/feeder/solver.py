"""One feeder's side of the two-stage method: it executes the master's commands."""

import numpy as np

from tdopf.model.arrays import FloatArray
from tdopf.model.feeder_outage import build_open_feeder
from tdopf.model.grid import Feeder, FeederConditions
from tdopf.model.solution import FeederSolution
from tdopf.solver.feeder.barrier_problem import Boundary, reduce_primal_residual, solve_barrier_problem
from tdopf.solver.feeder.devices import find_held_devices, get_device_settings, hold_devices
from tdopf.solver.feeder.kernels.layout import VOLTAGE
from tdopf.solver.feeder.model.formulation import Formulation
from tdopf.solver.feeder.prediction import (
    estimate_prediction_error,
    is_step_negligible,
    predict_reply,
)
from tdopf.solver.feeder.reply import build_reply, convert_master_step
from tdopf.solver.feeder.rounding import round_devices
from tdopf.solver.feeder.state import export_iterate, import_iterate
from tdopf.solver.feeder.subproblem import Subproblem
from tdopf.solver.feeder.violations import compute_admitting_limits, describe_worst_limit
from tdopf.solver.interface import FeederCommand, Operation
from tdopf.solver.options import DEFAULT_OPTIONS, SolverOptions
from tdopf.solver.protocol import Action, AdvanceParameters, DevicePolicy, Reply, Request, StartParameters


class FeederSolver:
    """Use all the solvers of a process from one thread at a time, because they share scratch memory."""

    _subproblem: Subproblem  # Exists from START to end_case.
    _reply: list[float]  # The reply that describes the iterate.
    _sent_reply: list[float]  # The last reply sent: _reply, or a prediction made from it.
    _checkpoint: FloatArray = np.empty(0)  # The state before a trial step, while a RETRY can follow.

    def __init__(self, feeder: Feeder, options: SolverOptions = DEFAULT_OPTIONS) -> None:
        self._own_formulation = Formulation(feeder, options)
        self.begin_case(feeder.conditions, None)

    def begin_case(self, conditions: FeederConditions, warm_start: FloatArray | None) -> None:
        """Set the next START's conditions. ``warm_start`` may come from any earlier case of the same circuit."""
        self._formulation, self._conditions, self._warm_start = self._own_formulation, conditions, warm_start
        if not conditions.in_service:
            feeder = build_open_feeder()
            self._formulation, self._conditions = Formulation(feeder, self._formulation.options), feeder.conditions

    def end_case(self) -> None:
        """Free the iterate."""
        vars(self).pop("_subproblem", None)
        self._checkpoint = np.empty(0)

    def execute_command(self, command: FeederCommand, row: FloatArray) -> FloatArray:
        """Return the reply row: the columns of ``Reply``, or for PROBE the largest step length."""
        request = row.tolist()
        if command.operation == Operation.PROBE:
            parameters = AdvanceParameters(*command.parameters)
            return np.array([self._compute_master_step(command.barrier, parameters, request)[0]])
        reply = None
        if command.operation == Operation.START:
            self._start(command.barrier, StartParameters(*command.parameters), request)
        else:
            reply = self._advance(command.barrier, AdvanceParameters(*command.parameters), request)
        if reply is None:
            reply = self._reply = build_reply(self._subproblem, command.penalty)
        self._sent_reply = reply
        return np.array(reply)

    def get_solution(self) -> FeederSolution:
        """Return the setpoints and voltages of the iterate that gave the last reply."""
        subproblem = self._subproblem
        power_kva = 1e3 * subproblem.iterate.control[: subproblem.first_ratio].reshape(-1, 2).T
        return FeederSolution(
            voltage_pu=subproblem.iterate.point[VOLTAGE].view(np.complex128)[self._formulation.compiled.node_slot // 2],
            der_p_kw=power_kva[0].copy(),
            der_q_kvar=power_kva[1].copy(),
            device_setting=get_device_settings(subproblem, self._formulation.compiled.devices, self._conditions),
            device_is_held=find_held_devices(self._formulation.compiled.devices, self._conditions, self._device_policy),
        )

    def get_warm_start(self) -> FloatArray:
        return export_iterate(self._subproblem)

    def export_state(self) -> FloatArray:
        """Return a checkpoint from which ``import_state`` continues the solve."""
        return np.concatenate([[len(self._checkpoint)], self._checkpoint, self._export_present_state()])

    def import_state(self, state: FloatArray) -> None:
        checkpoint, present = np.split(state[1:], [int(state[0])])
        self._import_present_state(present)
        self._checkpoint = checkpoint.copy()

    def _export_present_state(self) -> FloatArray:
        subproblem = self._subproblem
        ratios = subproblem.problem.controls[subproblem.first_ratio :]
        head = [self._price_scale, self._device_policy, *self._reply, *self._sent_reply]
        return np.concatenate([head, ratios["lower"], ratios["upper"], export_iterate(subproblem)])

    def _import_present_state(self, state: FloatArray) -> None:
        subproblem, self._device_policy = self._create_subproblem(float(state[0])), DevicePolicy(int(state[1]))
        ratios = subproblem.problem.controls[subproblem.first_ratio :]
        ends = 2 * len(Reply) + len(ratios) * np.arange(3)
        replies, ratios["lower"], ratios["upper"], iterate = np.split(state[2:], ends)
        if not import_iterate(subproblem, iterate):
            raise ValueError("state is a checkpoint of another feeder")
        subproblem.restore_linearization()
        self._reply, self._sent_reply = replies.reshape(2, -1).tolist()
        subproblem.factorization_count = int(self._reply[Reply.FACTORIZATION_COUNT])

    def compute_admitting_limits(self) -> tuple[float, float, float]:
        """Return the nearest ``voltage_min_pu``, ``voltage_max_pu`` and ``ampacity_scale`` that admit the iterate."""
        return compute_admitting_limits(self._subproblem, self._conditions.voltage_margin_pu)

    def describe_violation(self) -> str:
        """Name the limit that the iterate exceeds most, and the amount."""
        return describe_worst_limit(self._formulation, self._subproblem, self._conditions)

    def _create_subproblem(self, price_scale: float) -> Subproblem:
        self._formulation.update_network(self._conditions)
        self._price_scale = price_scale
        self._subproblem = Subproblem(self._formulation, self._formulation.build_problem(self._conditions, price_scale))
        return self._subproblem

    def _start(self, barrier: float, parameters: StartParameters, request: list[float]) -> None:
        voltage, marginal_p, marginal_q, policy = request
        self._device_policy = DevicePolicy(int(policy))
        subproblem, warm_start = self._create_subproblem(parameters.price_scale), self._warm_start
        if self._device_policy == DevicePolicy.HOLD:
            hold_devices(subproblem, self._formulation.compiled.devices, self._conditions)
        is_warm = parameters.is_warm and warm_start is not None and import_iterate(subproblem, warm_start)
        if is_warm:
            subproblem.start_warm(barrier)
        else:
            subproblem.start_cold(voltage, complex(marginal_p, marginal_q), barrier)
        subproblem.softness = parameters.softness
        subproblem.linearize()
        if parameters.is_warm and not is_warm:
            solve_barrier_problem(subproblem, Boundary.from_iterate(subproblem))

    def _compute_master_step(
        self, barrier: float, parameters: AdvanceParameters, request: list[float]
    ) -> tuple[float, float]:
        """Compute the step along the master's. After a prediction, it is the whole step to the master's new point."""
        reply, sent = self._reply, self._sent_reply
        voltage, marginal_step = request[Request.STEP_V], convert_master_step(reply, request)
        if sent[Reply.IS_PREDICTED]:
            voltage = sent[Reply.ANCHOR_V] + parameters.length * (voltage - sent[Reply.ANCHOR_V])
            pending = (reply[column] - sent[column] for column in (Reply.GRADIENT_P, Reply.GRADIENT_Q))
            marginal_step = complex(*pending) + parameters.length * marginal_step
        return self._subproblem.compute_step(barrier, voltage, marginal_step, parameters.overshoot)

    def _advance(self, barrier: float, parameters: AdvanceParameters, request: list[float]) -> list[float] | None:
        """Extrapolate along the master's step, then solve the barrier problem at the new boundary values.

        If the iterate need not move, return the reply instead.
        """
        action, master_length, final_weight, overshoot, step_limit, tolerance, power_tolerance = parameters
        if action == Action.TRIAL_STEP:
            self._checkpoint = self._export_present_state()
        elif action == Action.RETRY:
            self._import_present_state(self._checkpoint)
        subproblem, reply = self._subproblem, self._reply
        if action == Action.ROUND:
            devices = self._formulation.compiled.devices
            round_devices(subproblem, devices, self._conditions, self._price_scale, self._device_policy)
        if action >= Action.RECENTER:
            subproblem.start_warm(barrier)
            subproblem.linearize()
            return None
        length, decrease = self._compute_master_step(barrier, parameters, request)
        if self._sent_reply[Reply.IS_PREDICTED]:
            master_length = 1.0
        if master_length == length == 1:
            if power_tolerance and is_step_negligible(subproblem, reply, power_tolerance):
                return reply
            if tolerance and estimate_prediction_error(subproblem, reply, barrier, decrease) <= tolerance:
                return predict_reply(subproblem, reply)
        power = complex(request[Request.BOUNDARY_P], request[Request.BOUNDARY_Q])
        boundary = Boundary.from_step(subproblem, master_length, request[Request.BOUNDARY_V], power)
        subproblem.regularization_floor = max(subproblem.regularization_floor, final_weight)
        subproblem.take_step(barrier, min(length, master_length))
        subproblem.linearize()
        solve_barrier_problem(subproblem, boundary, overshoot, int(step_limit), is_stationary=final_weight > 0)
        if final_weight:
            target = (
                subproblem.options.predicting_primal_target if tolerance else subproblem.options.primal_tolerance / 2
            )
            reduce_primal_residual(subproblem, target, overshoot)
        return None
