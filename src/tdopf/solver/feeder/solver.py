"""One feeder's side of the two-stage method: it executes the master's commands."""

import math

import numpy as np
from knobs import K

from tdopf.model.arrays import FloatArray
from tdopf.model.grid import Feeder, FeederConditions
from tdopf.model.solution import FeederSolution
from tdopf.solver.feeder.formulation import Formulation
from tdopf.solver.feeder.layout import BY_BARRIER, BY_MARGINAL_P, BY_MARGINAL_Q, BY_VOLTAGE, NEWTON, VOLTAGE
from tdopf.solver.feeder.state import export_iterate, import_iterate
from tdopf.solver.feeder.subproblem import Subproblem
from tdopf.solver.feeder.violations import describe_worst_limit
from tdopf.solver.interface import FeederCommand, Operation
from tdopf.solver.messages import PRICE_SCALE, AdvanceParameters, Reply, Request, StartMode, StartParameters


class FeederSolver:
    """Use all the solvers of a process from one thread at a time, because they share scratch memory."""

    _subproblem: Subproblem  # Exists from START to end_case.
    _reply: list[float]

    def __init__(self, feeder: Feeder) -> None:
        self._formulation = Formulation(feeder)
        self.begin_case(feeder.conditions, None)

    def begin_case(self, conditions: FeederConditions, warm_start: FloatArray | None) -> None:
        """Set the next START's conditions. ``warm_start`` may come from any earlier case of the same circuit."""
        self._conditions, self._warm_start = conditions, warm_start

    def end_case(self) -> None:
        """Free the iterate."""
        vars(self).pop("_subproblem", None)

    def execute_command(self, command: FeederCommand, row: FloatArray) -> FloatArray:
        """Return the reply row: the columns of ``Reply``, or for PROBE the largest decrease of a slack and a dual."""
        request = row.tolist()
        if command.operation == Operation.PROBE:
            return np.array(self._compute_master_step(command.barrier, request, is_probe=True))
        self._elasticity = self._formulation.size_mva / command.penalty
        if command.operation == Operation.START:
            self._start(command.barrier, StartParameters(*command.parameters), *request)
        else:
            self._advance(command.barrier, AdvanceParameters(*command.parameters), request)
        self._reply = self._build_reply()
        return np.array(self._reply)

    def get_solution(self) -> FeederSolution:
        """Return the setpoints and voltages of the iterate that gave the last reply."""
        subproblem = self._subproblem
        power_kva = 1e3 * subproblem.iterate.control[: subproblem.first_ratio].reshape(-1, 2).T
        return FeederSolution(
            voltage_pu=subproblem.iterate.point[VOLTAGE].view(np.complex128)[self._formulation.compiled.node_slot // 2],
            der_p_kw=power_kva[0].copy(),
            der_q_kvar=power_kva[1].copy(),
            device_setting=self._conditions.device_setting,
        )

    def get_warm_start(self) -> FloatArray:
        return export_iterate(self._subproblem)

    def export_state(self) -> FloatArray:
        """Return a checkpoint from which ``import_state`` continues the solve."""
        return np.append([self._price_scale, *self._reply], export_iterate(self._subproblem))

    def import_state(self, state: FloatArray) -> None:
        self._create_subproblem(float(state[0]))
        self._reply = state[1 : 1 + len(Reply)].tolist()
        if not import_iterate(self._subproblem, state[1 + len(Reply) :]):
            raise ValueError("state is a checkpoint of another feeder")
        self._subproblem.restore_linearization()

    def describe_violation(self) -> str:
        """Name the limit that the iterate exceeds most, and the amount."""
        return describe_worst_limit(self._formulation, self._subproblem)

    def _create_subproblem(self, price_scale: float) -> None:
        self._formulation.update_network(self._conditions)
        self._price_scale = price_scale
        self._subproblem = Subproblem(self._formulation, self._formulation.build_problem(self._conditions, price_scale))

    def _start(
        self, barrier: float, parameters: StartParameters, voltage: float, marginal_p: float, marginal_q: float
    ) -> None:
        self._create_subproblem(parameters.price_scale)
        subproblem, warm_start = self._subproblem, self._warm_start
        if parameters.mode == StartMode.WARM and warm_start is not None and import_iterate(subproblem, warm_start):
            subproblem.start_warm(barrier)
        else:
            subproblem.start_cold(voltage, complex(marginal_p, marginal_q), barrier)
        subproblem.softness = parameters.softness
        subproblem.linearize()

    def _convert_to_marginal_step(self, u: float, w: float) -> complex:
        """Return minus the Hessian times a boundary step, which is given in the coordinates of the last reply."""
        q_step = -w / self._reply[Reply.COMPLIANCE_Q]
        return complex(-u / self._reply[Reply.COMPLIANCE_P] - self._reply[Reply.Q_PER_P] * q_step, q_step)

    def _compute_master_step(
        self, barrier: float, request: list[float], *, is_probe: bool = False
    ) -> tuple[float, float]:
        marginal_step = self._convert_to_marginal_step(request[Request.STEP_U], request[Request.STEP_W])
        return self._subproblem.compute_step(barrier, request[Request.STEP_V], marginal_step, is_probe=is_probe)

    def _advance(self, barrier: float, parameters: AdvanceParameters, request: list[float]) -> None:
        """Extrapolate along the master's step, then solve the barrier problem at the new boundary values."""
        subproblem, fraction = self._subproblem, parameters.fraction
        length = self._compute_master_step(barrier, request)[0]
        alpha = parameters.primal_length
        by_voltage = subproblem.response[0]
        weights = subproblem._weights
        marginal = subproblem.marginal + alpha * complex(*weights[2:])
        gradient = by_voltage[-1] + alpha * (by_voltage[0] + sum(a * b for a, b in zip(weights, by_voltage[1:])))
        lowest, highest = sorted((gradient, by_voltage[-1] + by_voltage[0] if K("DZ", 1) else gradient))
        radius = K("PRAD", 1) * abs(marginal - subproblem.marginal)
        subproblem.take_step(barrier, min(length, alpha))
        subproblem.linearize()
        voltage = request[Request.BOUNDARY_V]
        kappa = K("KV", 1e-4) / subproblem.size_mva * barrier ** K("KVP", 0)
        kp = K("KP", 1) * subproblem.size_mva
        for _ in range(int(parameters.step_limit)):
            by_voltage, p, q = subproblem.response
            marginal_step = marginal - subproblem.marginal
            g = by_voltage[-1] + by_voltage[0] + by_voltage[3] * marginal_step.real + by_voltage[4] * marginal_step.imag
            rise, h = voltage - subproblem.voltage, max(by_voltage[2], 0)
            g += h * rise
            rise -= kappa * (g - min(max(g, lowest), highest)) / (1 + kappa * h)
            ep, eq = (
                r[-1] + r[0] + r[2] * rise + r[3] * marginal_step.real + r[4] * marginal_step.imag - x
                for r, x in zip((p, q), request[4:])
            )
            a, b, c = kp - p[3], -p[4], kp - q[4]
            shift = complex(c * ep - b * eq, a * eq - b * ep) / (a * c - b * b)
            marginal_step += shift * min(1, radius / (abs(shift) + 1e-300))
            length, hard, soft = subproblem.compute_step(barrier, subproblem.voltage + rise, marginal_step)
            if (
                max(hard * K("HS", 1), soft) < (K("CD", 1) if barrier > K("FINAL", 1e-6) else K("CDF", 0.5))
                and max(subproblem.residuals.dual / 100, subproblem.residuals.balance) < K("LT", 1e4) * barrier
            ):
                break
            if _ >= K("LMS", 99):
                subproblem.regularization *= K("LMF", 12)
            subproblem.take_step(barrier, length)
            subproblem.linearize()

    def _build_reply(self) -> list[float]:
        subproblem, elasticity = self._subproblem, self._elasticity
        (by_voltage, p, q), residuals, marginal = subproblem.response, subproblem.residuals, subproblem.marginal
        compliance_p = max(-p[BY_MARGINAL_P], 0.0) + elasticity
        q_per_p = -p[BY_MARGINAL_Q] / compliance_p
        compliance_q = max(-q[BY_MARGINAL_Q] - q_per_p * q_per_p * compliance_p, 0.0) + elasticity
        # The coupling's penalty, and the first-order change of cost from the iterate to the anchor.
        correction = marginal * (elasticity / 2 * marginal - complex(p[NEWTON], q[NEWTON])).conjugate()
        return [
            residuals.lagrangian + correction.real,
            subproblem.voltage,
            p[-1] + p[NEWTON] - elasticity * marginal.real,
            q[-1] + q[NEWTON] - elasticity * marginal.imag,
            by_voltage[-1] + by_voltage[NEWTON],
            -marginal.real,
            -marginal.imag,
            by_voltage[BY_VOLTAGE],
            p[BY_VOLTAGE],
            q[BY_VOLTAGE],
            compliance_p,
            compliance_q,
            q_per_p,
            by_voltage[BY_BARRIER],
            p[BY_BARRIER],
            q[BY_BARRIER],
            p[-1],
            q[-1],
            residuals.der_cost,
            max(residuals.balance, residuals.violation / 100, residuals.edge_distance / 100),
            residuals.dual / max(PRICE_SCALE, math.hypot(marginal.real, marginal.imag)),
            residuals.largest_product,
            residuals.violation,
            subproblem.factorization_count,
        ]
