"""One feeder's primal-dual iterate, with the operations of Newton's method on it."""

import math
from typing import NamedTuple

import numpy as np

from tdopf.model.arrays import FloatArray
from tdopf.solver.complementarity import center_pairs, step_pairs
from tdopf.solver.feeder import assembly, controls, inequalities, loads, recursion, steps, transfers
from tdopf.solver.feeder.formulation import Formulation
from tdopf.solver.feeder.layout import (
    CHANGE,
    COLUMN_COUNT,
    DUAL_STEP,
    INEQUALITIES_PER_CONTROL,
    MULTIPLIER,
    SLACK_STEP,
    VALUE,
    Iterate,
    Problem,
    Sensitivities,
)
from tdopf.solver.feeder.workspace import create_workspace
from tdopf.solver.messages import PRICE_SCALE

# A cluster's current limits become inequalities once this fraction of the DERs' range could load it this heavily.
_MONITORED_LOADING = 0.9
_MONITORED_RANGE_FRACTION = 0.25
_SMALLEST_NEW_SLACK = 1e-2
# By this barrier the voltages have settled, and several iterations remain. See loads.assemble_loads.
_JUMP_LIFT_BARRIER = 2e-5
_DAMPING_PER_BARRIER, _DAMPING_PER_VIOLATION = 1e-7, 0.1
_CONTROL_DUAL_PER_SLACK, _LIMIT_DUAL_PER_SLACK = 10.0, 1e4  # Where recentring takes an inequality to be active.
_VOLTAGE_DROP_PU = 0.1  # Typical, along a feeder at full load.
_CURRENT_ERROR_SHARE = 0.02  # At the primal tolerance, a current is then right to half the release tolerance.
_LARGEST_REGULARIZATION = 1e8
_FROZEN_REGULARIZATION = 1e30
_POWER_FLOW_ITERATION_LIMIT = 8
_EDGE_WIDTH_RANGE_PU = (1e-5, 3e-3)


class Residuals(NamedTuple):
    primal: float  # About the voltage error in pu that the balance residuals cause.
    dual: float  # The first-order gain from moving each variable by its own size, relative to the feeder's cost.
    complementarity: float  # The duality gap, relative to the same cost.
    violation: float
    der_cost: float
    lagrangian: float


class Subproblem:
    """After ``linearize``, ``response`` and ``residuals`` describe the iterate, and steps can be computed."""

    residuals: Residuals

    def __init__(self, formulation: Formulation, problem: Problem) -> None:
        self.network, self.problem = formulation.compiled.network, problem
        self.phasor, self.size_mva = formulation.phasor, formulation.size_mva
        self._runs = formulation.compiled.runs
        self.first_ratio = 2 * (len(self.network.der_offset) - 1)
        control_count = len(problem.controls)
        self.work = create_workspace(self.network, control_count)
        slot_count = self.work.vectors.shape[1]
        self.hard_count = INEQUALITIES_PER_CONTROL * control_count
        self.permanent_count = self.hard_count + 2 * len(self.network.voltage_ports)
        self.iterate = Iterate(
            point=np.zeros((3, slot_count)),
            control=np.zeros(control_count),
            slack=np.ones(self.permanent_count),
            dual=np.zeros(self.permanent_count),
            load_edges=np.tile([loads.IN_BAND, loads.IN_BAND, 0.0], (2, len(problem.loads), 1)),
            monitored=np.zeros(0, np.int32),
        )
        self.sensitivities = Sensitivities(
            np.empty((3, COLUMN_COUNT, slot_count)), np.empty((COLUMN_COUNT, control_count))
        )
        self._ratio_changes = self.iterate.control[self.first_ratio :]
        self.tree = (*self.network[:3], self._ratio_changes, self.work.blocks, self.work.vectors)
        # Converts a balance residual to the error it can cause in a voltage, or in the most limited current.
        current_weight = (
            _CURRENT_ERROR_SHARE * float(self.network.clusters["loading_gain"].max()) / problem.ampacity_scale
        )
        self._balance_weight = max(_VOLTAGE_DROP_PU / self.size_mva, current_weight)
        self.voltage = 1.0
        self.marginal = 0j  # The multipliers of the P and Q coupling, which are minus the cost's gradient.
        self.response = [[0.0]]  # See assembly.close_source.
        self.barrier = 0.0
        self.regularization_floor = 0.0
        self.softness = 0.0
        self.regularization = 0.0
        self.edge_width = _EDGE_WIDTH_RANGE_PU[0]
        self.factorization_count = 0
        self.lifts_jumps = False

    def set_boundary(self, voltage: float, marginal: complex, *, propagate: bool) -> None:
        self.voltage, self.marginal = voltage, marginal
        steps.set_source(self.phasor, voltage, marginal, self.iterate.point)
        if propagate:
            steps.propagate_voltages(self.network, self.iterate.point, self._ratio_changes)

    def evaluate_limits(self) -> FloatArray:
        """Return the inequalities' values, as a view of the workspace."""
        network, problem, iterate, work = self.network, self.problem, self.iterate, self.work
        inequalities.evaluate_inequalities(
            network.clusters,
            network.limit_matrices,
            network.voltage_ports,
            problem.controls,
            problem.voltage_scale,
            problem.voltage_min,
            problem.voltage_max,
            problem.ampacity_scale,
            iterate.point,
            iterate.control,
            iterate.monitored,
            work.point_step,
            work.control_step,
            work.terms,
        )
        return work.terms[VALUE, : len(self.iterate.slack)]

    def monitor_currents(self) -> None:
        """Add the current limits that could bind. The others provably hold at the iterate."""
        iterate, clusters = self.iterate, self.network.clusters
        loading = _MONITORED_LOADING * self.problem.ampacity_scale
        is_monitored = self.work.is_monitored
        if inequalities.mark_loaded_clusters(clusters, iterate.point, is_monitored, loading, _MONITORED_RANGE_FRACTION):
            is_added = is_monitored.copy()
            is_added[iterate.monitored] = False
            added = is_added.nonzero()[0].astype(np.int32)
            first, padding = len(iterate.slack), np.ones(clusters["limit_count"][added].sum())
            slack, dual = np.append(iterate.slack, padding), np.append(iterate.dual, padding)
            self.iterate = iterate._replace(slack=slack, dual=dual, monitored=np.append(iterate.monitored, added))
            slack[first:] = np.maximum(abs(self.evaluate_limits()[first:]), _SMALLEST_NEW_SLACK)
            dual[first:] = self.barrier / slack[first:]

    def _factor(self, regularization: float) -> bool:
        """Assemble and eliminate; return whether the reduced Hessian is positive definite."""
        network, problem, iterate, work = self.network, self.problem, self.iterate, self.work
        values = self.evaluate_limits()
        # Neighbouring nodes have almost parallel limits. Undamped, those that a step has violated together would get
        # huge duals of opposite signs.
        excess = -float(values[self.hard_count :].min(initial=0.0))
        self.damping = (_DAMPING_PER_BARRIER * self.barrier, _DAMPING_PER_VIOLATION * excess)
        violation, gap, lagrangian = inequalities.condense_inequalities(
            problem.controls,
            problem.limit_weight,
            iterate.slack,
            iterate.dual,
            self.barrier,
            self.softness,
            work.terms,
            self.damping,
        )
        for conductors, start, end, _ in self._runs:
            assembly.ASSEMBLE_NETWORK[type(conductors)](conductors, start, end, *self.tree, iterate.point)
        assembly.assemble_current_limits(
            network.clusters,
            network.limit_matrices,
            iterate.monitored,
            self.permanent_count,
            inequalities.CURRENT_LIMIT_SCALE / problem.ampacity_scale**2,
            iterate.point,
            work.terms,
            work.blocks,
            work.vectors,
        )
        inequalities.assemble_voltage_limits(
            network.voltage_ports,
            problem.voltage_scale,
            self.hard_count,
            iterate.point,
            work.terms,
            work.blocks,
            work.vectors,
        )
        jump_distance, kink_error = loads.assemble_loads(
            network.load_ports,
            problem.loads,
            problem.load_shapes,
            iterate.point,
            iterate.load_edges,
            self.edge_width,
            bool(self.lifts_jumps),
            work.blocks,
            work.vectors,
        )
        der_cost, dual_error = controls.assemble_ders(
            network.der_ports,
            network.der_offset,
            problem.controls,
            iterate.point,
            iterate.control,
            regularization,
            work.terms,
            work.couplings,
            work.pivots,
            work.blocks,
            work.vectors,
        )
        negative_count, balance_error = 0, 0.0
        for conductors, start, end, is_stage in reversed(self._runs[1:]):
            count, error, dual = recursion.ELIMINATE[type(conductors)](
                conductors, start, end, *self.tree, iterate.point, work.is_monitored, work.reduced_hessian
            )
            negative_count, balance_error, dual_error = negative_count + count, balance_error + error, dual_error + dual
            if is_stage:
                count, error = transfers.condense_ratio(
                    start,
                    network.clusters,
                    network.transfers,
                    problem.controls,
                    self._ratio_changes,
                    iterate.point,
                    regularization,
                    work,
                )
                negative_count, dual_error = negative_count + count, dual_error + error
        primal = max(balance_error * self._balance_weight, jump_distance / 100)
        price = max(
            PRICE_SCALE, math.hypot(self.marginal.real, self.marginal.imag), abs(self.response[0][-1]) / self.size_mva
        )
        dual = (dual_error + kink_error) / (self.size_mva * price)
        self.residuals = Residuals(
            primal, dual, gap / (self.size_mva * price), violation, der_cost, der_cost + lagrangian
        )
        self.factorization_count += 1
        return negative_count <= 0

    def _substitute(self) -> None:
        network, work, sensitivities = self.network, self.work, self.sensitivities
        response = np.empty((3, COLUMN_COUNT + 1))
        assembly.close_source(
            self.phasor, self.voltage, self.marginal, work.blocks, work.vectors, sensitivities.point, response
        )
        self.response = response.tolist()
        for conductors, start, end, is_stage in self._runs[1:]:
            if is_stage:
                transfers.recover_ratio(
                    start,
                    network.clusters,
                    network.transfers,
                    self.first_ratio,
                    self.iterate.point,
                    work,
                    sensitivities,
                )
            recursion.SUBSTITUTE[type(conductors)](conductors, start, end, *self.tree, sensitivities.point)
        controls.recover_ders(network.der_ports, network.der_offset, work.couplings, work.pivots, *sensitivities)

    def linearize(self) -> None:
        """Factor the KKT system, regularized until it is convex, and solve for the sensitivity columns."""
        self.monitor_currents()
        # The floor limits steps along directions that are almost flat, as between two DERs of equal cost.
        regularization = max(min(self.regularization, 1e3) / 4, math.sqrt(self.barrier), self.regularization_floor)
        while not self._factor(regularization) and regularization < _LARGEST_REGULARIZATION:
            regularization *= 8
        self.regularization = regularization
        self._substitute()

    def compute_step(
        self, barrier: float, voltage: float, marginal_step: complex, overshoot: float = 1.0
    ) -> tuple[float, float]:
        """Compute the Newton step to a new barrier and boundary; return what ``recover_inequalities`` does."""
        work, iterate = self.work, self.iterate
        self.weights = (barrier - self.barrier, voltage - self.voltage, marginal_step.real, marginal_step.imag)
        steps.combine_limited_entries(
            self.network.clusters,
            iterate.monitored,
            *self.sensitivities,
            self.weights,
            work.point_step,
            work.control_step,
        )
        self.evaluate_limits()
        return inequalities.recover_inequalities(
            iterate.slack, iterate.dual, self.hard_count, barrier, self.softness, self.damping, overshoot, work.terms
        )

    def take_step(self, barrier: float, length: float) -> None:
        """Take a fraction of the step that was just computed."""
        work, iterate, (_, voltage_step, p_step, q_step) = self.work, self.iterate, self.weights
        steps.combine_remaining_entries(self.sensitivities.point, self.weights, work.point_step)
        steps.add_scaled(iterate.point[:MULTIPLIER], length, work.point_step)
        steps.add_scaled(iterate.control, length, work.control_step)
        # A step that releases a limit predicts a large negative dual, and balance multipliers to match. Those only
        # weight the next Hessian, so they may lag.
        radius = 0.3 * PRICE_SCALE + steps.find_largest_magnitude(iterate.point[MULTIPLIER]) / 2
        largest = max(steps.find_largest_magnitude(work.point_step[MULTIPLIER]), radius)
        steps.add_scaled(iterate.point[MULTIPLIER], min(length, radius / largest), work.point_step[MULTIPLIER])
        if barrier:
            step_pairs(
                iterate.slack, iterate.dual, work.terms[SLACK_STEP], work.terms[DUAL_STEP], length, length, barrier
            )
        rise = length * steps.find_largest_magnitude(work.terms[CHANGE, self.hard_count : self.permanent_count])
        self.edge_width = min(max(rise, _EDGE_WIDTH_RANGE_PU[0]), _EDGE_WIDTH_RANGE_PU[1])
        self.lifts_jumps, self.barrier = barrier <= _JUMP_LIFT_BARRIER < self.barrier, barrier
        iterate.load_edges[loads.PREVIOUS] = iterate.load_edges[loads.PRESENT]
        marginal = self.marginal + length * complex(p_step, q_step)
        self.set_boundary(self.voltage + length * voltage_step, marginal, propagate=len(self._ratio_changes) > 0)

    def start_cold(self, voltage: float, marginal: complex, barrier: float) -> None:
        """Solve the power flow with every control inside its bounds, and centre the inequalities there."""
        bounds = self.problem.controls
        lower = np.where(
            np.isfinite(bounds["lower"]),
            bounds["lower"],
            np.minimum(bounds["upper"] - bounds["scale"], -bounds["scale"] / 2),
        )
        self.iterate.control[:] = (lower + np.minimum(bounds["upper"], lower + bounds["scale"])) / 2
        self.set_boundary(voltage, marginal, propagate=True)
        for _ in range(_POWER_FLOW_ITERATION_LIMIT):
            self._factor(_FROZEN_REGULARIZATION)
            self._substitute()
            self.compute_step(0.0, voltage, 0j)
            self.take_step(0.0, 1.0)
            self.edge_width = _EDGE_WIDTH_RANGE_PU[0]
            if self.residuals.primal < 0.005:
                break
        self.barrier = barrier
        self.iterate.slack[:] = np.maximum(abs(self.evaluate_limits()), _SMALLEST_NEW_SLACK)
        self.iterate.dual[:] = barrier / self.iterate.slack

    def start_warm(self, barrier: float) -> None:
        """Adapt an imported solution of another case to this one's bounds, and centre its inequalities."""
        iterate, bounds = self.iterate, self.problem.controls
        slack, dual = (
            array[: self.hard_count].reshape(-1, INEQUALITIES_PER_CONTROL) for array in (iterate.slack, iterate.dual)
        )
        # A control that was at a bound follows it, as a PV system follows its available power.
        for column, name in enumerate(("lower", "upper")):
            np.copyto(
                iterate.control, bounds[name], where=(dual[:, column] > slack[:, column]) & np.isfinite(bounds[name])
            )
        np.clip(iterate.control, bounds["lower"], bounds["upper"], out=iterate.control)
        self.set_boundary(self.voltage, self.marginal, propagate=True)
        iterate.slack[:] = np.maximum(self.evaluate_limits(), 0.0)
        center_pairs(
            iterate.slack[: self.hard_count], iterate.dual[: self.hard_count], barrier, _CONTROL_DUAL_PER_SLACK
        )
        center_pairs(iterate.slack[self.hard_count :], iterate.dual[self.hard_count :], barrier, _LIMIT_DUAL_PER_SLACK)
        self.barrier, self.regularization, self.regularization_floor = barrier, 0.0, 0.0

    def restore_linearization(self) -> None:
        """Repeat the last ``linearize`` of an imported iterate."""
        self._factor(self.regularization)
        self._substitute()
