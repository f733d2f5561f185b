"""Feeders that answer a master's step with the linear prediction of their present factors.

This saves factorizations, but a predicted reply holds the curvature of an older barrier, which the guarantees forbid.
The skipped steps add up to one, which the feeder takes once the prediction would be too inaccurate.

python -m benchmarks.alternatives.predicted_replies [--grid DIRECTORY] [--repeats 3]
See journal/decisions/deferral.md.
"""

from collections import defaultdict
from unittest import mock

import numpy as np

from benchmarks import local_job
from benchmarks.local_job import Workload, summarize_samples, time_forecasts
from benchmarks.measurement import print_report
from tdopf.model.arrays import FloatArray
from tdopf.results import lifecycle
from tdopf.solver.feeder.kernels.layout import CHANGE, DUAL_STEP, INEQUALITIES_PER_CONTROL, SLACK_STEP, unpack_arrays
from tdopf.solver.feeder.kernels.newton import compute_step, predict_response
from tdopf.solver.feeder.reply import write_reply
from tdopf.solver.feeder.solver import FeederSolver
from tdopf.solver.interface import FeederCommand, Operation
from tdopf.solver.linalg.compilation import compile_in_place
from tdopf.solver.linalg.norms import find_largest_magnitude
from tdopf.solver.linalg.packing import PackedArrays
from tdopf.solver.linalg.primitives import accumulate_sum
from tdopf.solver.protocol import Action, AdvanceParameters, Reply, Request

_SMALLEST_PREDICTING_BARRIER = 1e-5  # Above every final barrier, so that a solve never ends on a predicted reply.
_UNIT_CHANGE_PER_ROOT_BARRIER = 0.3  # The change of a limit's value that counts as an error of 1.
_UNIT_DECREASE = 2.0  # The relative decrease of a slack or dual that counts as an error of 1.
_MARGINAL_STEP = slice(Request.STEP_MARGINAL_P, Request.STEP_MARGINAL_Q + 1)


@compile_in_place
def measure_step(arrays: PackedArrays) -> tuple[float, float]:
    """Return the weighted sum of the products ``ds * dz`` that the step omits, and the largest change of a limit."""
    _, problem, iterate, _, work = unpack_arrays(arrays)
    slack_step, dual_step = work.steps[SLACK_STEP], work.steps[DUAL_STEP]
    hard_count, count = INEQUALITIES_PER_CONTROL * len(problem.controls), len(iterate.slack)
    total = 0.0
    for index in range(hard_count, count):
        total = accumulate_sum(total, abs(slack_step[index] * dual_step[index]))
    total *= problem.limit_weight
    for index in range(hard_count):
        weight = problem.controls[index // INEQUALITIES_PER_CONTROL].weight
        total += weight * abs(slack_step[index] * dual_step[index])
    return total, find_largest_magnitude(work.steps[CHANGE, hard_count:count])


class PredictingFeederSolver(FeederSolver):
    # The marginal values' steps that the iterate has skipped, after the last request and before it.
    _skipped_step: FloatArray | None = None
    _previous_skipped_step: FloatArray | None = None

    def execute_command(self, command: FeederCommand, row: FloatArray) -> FloatArray:
        if command.operation != Operation.ADVANCE or command.parameters[0] >= Action.RECENTER:
            self._skipped_step = None
            return super().execute_command(command, row)
        parameters = AdvanceParameters(*command.parameters)
        if parameters.action == Action.STEP:
            self._previous_skipped_step = self._skipped_step
        self._skipped_step, row = None, row.copy()
        if self._previous_skipped_step is not None:
            row[_MARGINAL_STEP] = self._previous_skipped_step + parameters.length * row[_MARGINAL_STEP]
            row[Request.STEP_V], parameters = row[Request.BOUNDARY_V], parameters._replace(length=1.0)
        if parameters.action == Action.STEP and self._is_predictable(command.barrier, parameters, row):
            self._skipped_step, self._checkpoint = row[_MARGINAL_STEP], self._state
            return self._predict_reply(command.penalty)
        return super().execute_command(
            FeederCommand(command.operation, command.barrier, command.penalty, parameters), row
        )

    def _is_predictable(self, barrier: float, parameters: AdvanceParameters, row: FloatArray) -> bool:
        """Compute the step, and return whether its second-order error is below what ``barrier`` itself perturbs."""
        if parameters.length < 1 or barrier < _SMALLEST_PREDICTING_BARRIER:
            return False
        subproblem, marginal_step = self._load_state(), complex(*row[_MARGINAL_STEP])
        length, decrease = compute_step(
            subproblem.arrays, barrier, row[Request.STEP_V], marginal_step, parameters.overshoot
        )
        products, change = measure_step(subproblem.arrays)
        errors = (
            products / subproblem.size_mva,
            (change / _UNIT_CHANGE_PER_ROOT_BARRIER) ** 2,
            subproblem.scalars["primal_residual"],
        )
        return length == 1 and max(errors) <= barrier and decrease <= _UNIT_DECREASE

    def _predict_reply(self, penalty: float) -> FloatArray:
        """Return the iterate's reply, moved to the end of the computed step."""
        subproblem, reply = self._subproblem, np.empty(len(Reply))
        write_reply(subproblem.arrays, penalty, reply)
        names = ("barrier_step", "voltage_step", "marginal_p_step", "marginal_q_step")
        barrier_step, voltage_step, p_step, q_step = (subproblem.scalars[name] for name in names)
        steps = (barrier_step, voltage_step, complex(p_step, q_step))
        reply[Reply.GRADIENT_V], p, q = (predict_response(row, *steps) for row in subproblem.work.response)
        reply[[Reply.ANCHOR_V, Reply.GRADIENT_P, Reply.GRADIENT_Q]] += voltage_step, -p_step, -q_step
        reply[[Reply.ANCHOR_P, Reply.ANCHOR_Q, Reply.DRAW_P, Reply.DRAW_Q]] = p, q, p, q
        reply[Reply.PRIMAL_RESIDUAL : Reply.VIOLATION + 1] = 0.0
        return reply


def main() -> None:
    parser = local_job.create_parser(__doc__)
    local_job.add_grid_arguments(parser)
    parser.add_argument("--forecasts", type=int, default=6, help="the first is cold")
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    sizes = {"bus_count": options.buses, "feeder_count": options.feeders}
    with local_job.open_grid_directory(options.grid, options, **sizes) as directory:
        workload = Workload(directory, options.forecasts, options.processes)

    groups = defaultdict(list)
    for label, solver_class in [("default", FeederSolver), ("predicted", PredictingFeederSolver)] * options.repeats:
        with mock.patch.object(lifecycle, "FeederSolver", solver_class):
            groups[f"{label} warm"] += time_forecasts(label, workload, options.processes)[1:]
    report = {}
    for label, samples in groups.items():
        report |= summarize_samples(label, samples)
    print_report(report, None, None)


if __name__ == "__main__":
    main()
