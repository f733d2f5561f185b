"""A feeder's KKT system: its memory, and the sweeps that call one kernel per run of clusters."""

import numpy as np

from tdopf.solver.dynamic_blocks import DynamicSize
from tdopf.solver.feeder.assembly import assemble_network, close_source
from tdopf.solver.feeder.controls import recover_ders
from tdopf.solver.feeder.formulation import Formulation
from tdopf.solver.feeder.layout import BY_VOLTAGE, COLUMN_COUNT, MULTIPLIER, Iterate, Problem, Sensitivities, Workspace
from tdopf.solver.feeder.recursion import eliminate_clusters, substitute_clusters
from tdopf.solver.feeder.steps import propagate_voltages
from tdopf.solver.feeder.transfers import condense_ratio, recover_ratio


class KktSystem:
    """Call ``assemble_network``, add the other terms, call ``eliminate_clusters``, then ``solve_sensitivities``."""

    def __init__(self, formulation: Formulation, problem: Problem, iterate: Iterate, work: Workspace) -> None:
        compiled, slot_count = formulation.compiled, iterate.point.shape[1]
        self._network, self._phasor = compiled.network, formulation.phasor
        self._runs = [
            run._replace(conductors=DynamicSize(run.conductors, work.arena)) if isinstance(run.conductors, int) else run
            for run in compiled.runs
        ]
        self._controls, self._point, self._work = problem.controls, iterate.point, work
        self._first_ratio = len(iterate.control) - len(compiled.devices)
        self._ratio_changes = iterate.control[self._first_ratio :]
        self.tree = (*compiled.network[:3], self._ratio_changes, work.blocks, work.vectors)
        columns = np.empty((3, COLUMN_COUNT, slot_count))
        self.sensitivities = Sensitivities(columns, np.empty((COLUMN_COUNT, len(iterate.control))))
        # A contiguous view whose rows start with the voltages and the currents of column BY_VOLTAGE.
        shifted = columns.ravel()[BY_VOLTAGE * slot_count :]
        self.by_voltage = shifted[: MULTIPLIER * COLUMN_COUNT * slot_count].reshape(MULTIPLIER, -1)

    def propagate_voltages(self) -> None:
        """Make the iterate satisfy the branch equations, which the system eliminates."""
        network = self._network
        propagate_voltages(network.clusters, network.transfers, network.matrices, self._point, self._ratio_changes)

    def assemble_network(self) -> None:
        for conductors, start, end, _ in self._runs:
            assemble_network(conductors, start, end, *self.tree, self._point)

    def eliminate_clusters(self, regularization: float) -> tuple[bool, float, float]:
        """Return whether the reduced Hessian is positive definite, and the summed balance and dual residuals."""
        network, point, work = self._network, self._point, self._work
        negative_count, balance_error, dual_error = 0, 0.0, 0.0
        for conductors, start, end, is_stage in self._runs[:0:-1]:
            count, error, dual = eliminate_clusters(
                conductors, start, end, *self.tree, point, work.is_monitored, work.reduced_hessian
            )
            negative_count, balance_error, dual_error = negative_count + count, balance_error + error, dual_error + dual
            if is_stage:
                count, error = condense_ratio(
                    start, *network[:2], self._controls, self._ratio_changes, point, regularization, work
                )
                negative_count, dual_error = negative_count + count, dual_error + error
        return negative_count <= 0, balance_error, dual_error

    def solve_sensitivities(self, voltage: float, marginal: complex) -> list[list[float]]:
        """Fill ``sensitivities``, and return the response that ``close_source`` describes."""
        network, work, (columns, control_columns) = self._network, self._work, self.sensitivities
        response = np.empty((3, COLUMN_COUNT + 1))
        close_source(self._phasor, voltage, marginal, work.blocks, work.vectors, columns, response)
        for conductors, start, end, is_stage in self._runs[1:]:
            if is_stage:
                recover_ratio(start, *network[:2], self._first_ratio, self._point, work, self.sensitivities)
            substitute_clusters(conductors, start, end, *self.tree, columns)
        recover_ders(network.der_ports, network.der_offset, work.couplings, work.pivots, columns, control_columns)
        return response.tolist()
