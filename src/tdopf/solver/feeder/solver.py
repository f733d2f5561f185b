"""One feeder's side of the two-stage method: it executes the master's commands."""

import numpy as np

from tdopf.model.arrays import FloatArray
from tdopf.model.grid import Feeder, FeederConditions
from tdopf.model.solution import FeederSolution
from tdopf.solver.feeder.barrier_problem import Boundary, solve_barrier_problem
from tdopf.solver.feeder.formulation import Formulation
from tdopf.solver.feeder.layout import VOLTAGE
from tdopf.solver.feeder.reply import build_reply, convert_master_step
from tdopf.solver.feeder.rounding import get_device_settings, hold_devices, round_devices
from tdopf.solver.feeder.state import export_iterate, import_iterate
from tdopf.solver.feeder.subproblem import Subproblem
from tdopf.solver.feeder.violations import compute_admitting_limits, describe_worst_limit
from tdopf.solver.interface import FeederCommand, Operation
from tdopf.solver.messages import Action, AdvanceParameters, Reply, Request, StartParameters


class FeederSolver:
    """Use all the solvers of a process from one thread at a time, because they share scratch memory."""

    _subproblem: Subproblem  # Exists from START to end_case.
    _reply: list[float]
    _checkpoint: FloatArray = np.empty(0)  # The state before a trial step, while a RETRY can follow.

    def __init__(self, feeder: Feeder) -> None:
        self._formulation = Formulation(feeder)
        self.begin_case(feeder.conditions, None)

    def begin_case(self, conditions: FeederConditions, warm_start: FloatArray | None) -> None:
        """Set the next START's conditions. ``warm_start`` may come from any earlier case of the same circuit."""
        self._conditions, self._warm_start = conditions, warm_start

    def end_case(self) -> None:
        """Free the iterate."""
        vars(self).pop("_subproblem", None)
        self._checkpoint = np.empty(0)

    def execute_command(self, command: FeederCommand, row: FloatArray) -> FloatArray:
        """Return the reply row: the columns of ``Reply``, or for PROBE the largest step length."""
        request = row.tolist()
        if command.operation == Operation.PROBE:
            overshoot = AdvanceParameters(*command.parameters).overshoot
            return np.array([self._compute_master_step(command.barrier, request, overshoot)])
        if command.operation == Operation.START:
            self._start(command.barrier, StartParameters(*command.parameters), *request)
        else:
            self._advance(command.barrier, AdvanceParameters(*command.parameters), request)
        self._reply = build_reply(self._subproblem, command.penalty)
        return np.array(self._reply)

    def get_solution(self) -> FeederSolution:
        """Return the setpoints and voltages of the iterate that gave the last reply."""
        subproblem = self._subproblem
        power_kva = 1e3 * subproblem.iterate.control[: subproblem.first_ratio].reshape(-1, 2).T
        return FeederSolution(
            voltage_pu=subproblem.iterate.point[VOLTAGE].view(np.complex128)[self._formulation.compiled.node_slot // 2],
            der_p_kw=power_kva[0].copy(),
            der_q_kvar=power_kva[1].copy(),
            device_setting=get_device_settings(subproblem, self._formulation.compiled.devices, self._conditions),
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
        return np.concatenate(
            [[self._price_scale], self._reply, ratios["lower"], ratios["upper"], export_iterate(subproblem)]
        )

    def _import_present_state(self, state: FloatArray) -> None:
        subproblem = self._create_subproblem(float(state[0]))
        ratios = subproblem.problem.controls[subproblem.first_ratio :]
        reply, ratios["lower"], ratios["upper"], iterate = np.split(state[1:], len(Reply) + len(ratios) * np.arange(3))
        if not import_iterate(subproblem, iterate):
            raise ValueError("state is a checkpoint of another feeder")
        subproblem.restore_linearization()
        self._reply, subproblem.factorization_count = reply.tolist(), int(reply[Reply.FACTORIZATION_COUNT])

    def compute_admitting_limits(self) -> tuple[float, float, float]:
        """Return the nearest ``voltage_min_pu``, ``voltage_max_pu`` and ``ampacity_scale`` that admit the iterate."""
        return compute_admitting_limits(self._subproblem)

    def describe_violation(self) -> str:
        """Name the limit that the iterate exceeds most, and the amount."""
        return describe_worst_limit(self._formulation, self._subproblem)

    def _create_subproblem(self, price_scale: float) -> Subproblem:
        self._formulation.update_network(self._conditions)
        self._price_scale = price_scale
        self._subproblem = Subproblem(self._formulation, self._formulation.build_problem(self._conditions, price_scale))
        return self._subproblem

    def _start(
        self, barrier: float, parameters: StartParameters, voltage: float, marginal_p: float, marginal_q: float
    ) -> None:
        subproblem, warm_start = self._create_subproblem(parameters.price_scale), self._warm_start
        if parameters.holds_devices:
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

    def _compute_master_step(self, barrier: float, request: list[float], overshoot: float) -> float:
        voltage, marginal_step = request[Request.STEP_V], convert_master_step(self._reply, request)
        return self._subproblem.compute_step(barrier, voltage, marginal_step, overshoot)[0]

    def _advance(self, barrier: float, parameters: AdvanceParameters, request: list[float]) -> None:
        """Extrapolate along the master's step, then solve the barrier problem at the new boundary values."""
        action, master_length, closing_weight, overshoot, step_limit, stiffness = parameters
        if action == Action.TRIAL_STEP:
            self._checkpoint = self._export_present_state()
        elif action == Action.RETRY:
            self._import_present_state(self._checkpoint)
        subproblem = self._subproblem
        if action == Action.ROUND:
            round_devices(subproblem, self._formulation.compiled.devices)
        if action >= Action.RECENTER:
            subproblem.start_warm(barrier)
            subproblem.linearize()
            return
        length = self._compute_master_step(barrier, request, overshoot)
        power = complex(request[Request.BOUNDARY_P], request[Request.BOUNDARY_Q])
        boundary = Boundary.from_step(subproblem, master_length, request[Request.BOUNDARY_V], power, stiffness)
        subproblem.regularization_floor = max(subproblem.regularization_floor, closing_weight)
        subproblem.take_step(barrier, min(length, master_length))
        subproblem.linearize()
        solve_barrier_problem(subproblem, boundary, overshoot, int(step_limit), is_closing=closing_weight > 0)
