"""A chain's compliance matrix over time, in a factored form: one small orthogonal matrix per device and interval.

With a device's Jacobian ``A`` and ``g = root_compliance * weighted force``, project ``[g, 0]`` onto the orthogonal
complement of the rows of ``[A * root_compliance, diag(root_row_compliance)]``, which gives ``[y, z]``. The members then
move by ``root_compliance * y``, and the rows by ``-root_row_compliance * z``. The second form avoids the cancellation
in ``A`` times the first, which the large weight of an active row would multiply.

Later rows see the earlier members only through one *state* per group: its sum so far, or its last output. So the
projection is a square-root Kalman smoother, whose time and memory are linear in the intervals.
"""

from math import sqrt
from typing import NamedTuple

import numpy as np

from tdopf.model.arrays import BoolArray, FloatArray, IntegerArray
from tdopf.solver.linalg.compilation import compile_inline
from tdopf.solver.linalg.tasks import TaskRunner, compile_tasks, select_range
from tdopf.solver.plan.chains import Chain


class ChainFactors(NamedTuple):
    """An interval's ``rotation`` maps its *inputs*, (rows, earlier states, members), to (rows, states, remainder).

    Of those, the projection clears the rows and keeps the remainder, and the states enter the next interval.
    """

    root_compliance: FloatArray  # [device, member]: of its own compliance over its interval's weight.
    root_row_compliance: FloatArray  # [device, row]; 0 for a row without inequalities, which is omitted.
    row_index: IntegerArray  # [interval, group]; -1 without a row.
    rotation: FloatArray  # [device, interval, output, input]
    local_compliance: FloatArray  # [device, member]: its share of the response to a force in its own interval.
    scratch: FloatArray  # [device, output, input]


def factor_chain(
    runner: TaskRunner, chain: Chain, root_compliance: FloatArray, row_weight: FloatArray, interval_count: int
) -> ChainFactors:
    row_index, size = np.full((interval_count, len(chain.groups)), -1), 2 * len(chain.groups)
    for group, rows in enumerate(chain.split_rows(np.arange(row_weight.shape[1])[None])):
        row_index[interval_count - rows.size :, group] = rows[0]
    size += chain.members.shape[1] // interval_count
    factors = ChainFactors(
        root_compliance,
        np.divide(1.0, np.sqrt(row_weight), out=np.zeros_like(row_weight), where=row_weight > 0),
        row_index,
        np.empty((len(row_weight), interval_count, size, size)),
        np.empty_like(root_compliance),
        np.empty((len(row_weight), size, size)),
    )
    is_cumulative = np.array([group.is_cumulative for group in chain.groups])
    runner.run_tasks(
        _compute_rotations, is_cumulative, np.array([group.coefficient for group in chain.groups]), factors
    )
    runner.run_tasks(_compute_local_compliances, factors)
    return factors


@compile_tasks
def _compute_rotations(task: int, is_cumulative: BoolArray, coefficient: FloatArray, factors: ChainFactors) -> None:
    """``array`` has an interval's rows and states as functions of its inputs, and then of its outputs."""
    root, row_root, row_index, rotation, _, scratch = factors
    (interval_count, count), size = row_index.shape, rotation.shape[2]
    for device in select_range(task, len(root)):
        array = scratch[device]
        for row in range(count, 2 * count):
            for column in range(size):
                array[row, column] = 0.0
        for interval in range(interval_count):
            for group in range(count):
                row, state = row_index[interval, group], count + group
                has_row = row >= 0 and row_root[device, row] > 0
                for column in range(count):
                    earlier = array[state, count + column]
                    array[group, column], array[state, column] = 0.0, 0.0
                    array[group, count + column] = (earlier if is_cumulative[group] else -earlier) if has_row else 0.0
                    array[state, count + column] = earlier if is_cumulative[group] else 0.0
                for column in range(2 * count, size):
                    member = (column - 2 * count) * interval_count + interval
                    array[state, column] = coefficient[group, device, member] * root[device, member]
                    array[group, column] = array[state, column] if has_row else 0.0
                array[group, group] = row_root[device, row] if has_row else 1.0
            _triangulate_array(array, 2 * count, rotation[device, interval])


@compile_inline
def _triangulate_array(array: FloatArray, row_count: int, rotation: FloatArray) -> None:
    """Make the first ``row_count`` rows lower triangular. Givens rotations suit columns of very different sizes."""
    size = len(rotation)
    for row in range(size):
        for column in range(size):
            rotation[row, column] = 1.0 if row == column else 0.0
    for pivot in range(row_count):
        for other in range(pivot + 1, size):
            norm = sqrt(array[pivot, pivot] ** 2 + array[pivot, other] ** 2)
            if array[pivot, other] == 0 or norm == 0:
                continue
            cosine, sine = array[pivot, pivot] / norm, array[pivot, other] / norm
            for row in range(pivot, row_count):
                first, second = array[row, pivot], array[row, other]
                array[row, pivot], array[row, other] = cosine * first + sine * second, cosine * second - sine * first
            array[pivot, other] = 0.0
            for column in range(size):
                first, second = rotation[pivot, column], rotation[other, column]
                rotation[pivot, column] = cosine * first + sine * second
                rotation[other, column] = cosine * second - sine * first


@compile_tasks
def _compute_local_compliances(task: int, factors: ChainFactors) -> None:
    """The members of an interval share their total response to a common force, by their own compliances.

    ``gram`` gives the squared length of the part of a state that the projection of the later intervals keeps.
    """
    root, _, row_index, rotation, result, scratch = factors
    (interval_count, count), size = row_index.shape, rotation.shape[2]
    for device in select_range(task, len(root)):
        gram, earlier, outputs = scratch[device, :count], scratch[device, count : 2 * count], scratch[device, -1]
        for row in range(count):
            for column in range(count):
                gram[row, column] = 1.0 if row == column else 0.0
        for interval in range(interval_count - 1, -1, -1):
            matrix, own = rotation[device, interval], 0.0
            for row in range(size):
                outputs[row] = 0.0
            for column in range(2 * count, size):
                value = root[device, (column - 2 * count) * interval_count + interval]
                own += value**2
                for row in range(count, size):
                    outputs[row] += matrix[row, column] * value
            total = _multiply_kept_parts(gram, outputs, outputs)
            for member in range(interval, root.shape[1], interval_count):
                result[device, member] = root[device, member] ** 2 * total / own if total > 0 else 0.0
            for row in range(count):
                for column in range(count):
                    earlier[row, column] = _multiply_kept_parts(gram, matrix[:, count + row], matrix[:, count + column])
            gram, earlier = earlier, gram


@compile_inline
def _multiply_kept_parts(gram: FloatArray, first: FloatArray, second: FloatArray) -> float:
    """Return the inner product of the projections of two vectors of an interval's outputs."""
    count, total = len(gram), 0.0
    for row in range(count):
        for column in range(count):
            total += first[count + row] * gram[row, column] * second[count + column]
    for row in range(2 * count, len(first)):
        total += first[row] * second[row]
    return total


@compile_inline
def apply_force(factors: ChainFactors, device: int, force: FloatArray, step: FloatArray, row_step: FloatArray) -> None:
    """Fill the ``step`` of one device, less its local part, and its ``row_step``, given its weighted ``force``."""
    root, row_root, row_index, rotation, local_compliance, scratch = factors
    (interval_count, count), size = row_index.shape, rotation.shape[2]
    inputs, outputs = scratch[device, 0], scratch[device, 1]
    for index in range(size):
        outputs[index] = 0.0
    for interval in range(interval_count):  # ``step`` keeps the remainders.
        for index in range(count, 2 * count):
            inputs[index] = outputs[index]
        for index in range(2 * count, size):
            member = (index - 2 * count) * interval_count + interval
            inputs[index] = root[device, member] * force[member]
        for row in range(count, size):
            total = 0.0
            for column in range(count, size):
                total += rotation[device, interval, row, column] * inputs[column]
            outputs[row] = total
        for index in range(2 * count, size):
            step[(index - 2 * count) * interval_count + interval] = outputs[index]
    for interval in range(interval_count - 1, -1, -1):
        for index in range(2 * count, size):
            outputs[index] = step[(index - 2 * count) * interval_count + interval]
        for column in range(size):
            total = 0.0
            for row in range(count, size):
                total += rotation[device, interval, row, column] * outputs[row]
            inputs[column] = total
        for group in range(count):
            outputs[count + group] = inputs[count + group]
            index = row_index[interval, group]
            if index >= 0:
                row_step[index] = -row_root[device, index] * inputs[group]
        for index in range(2 * count, size):
            member = (index - 2 * count) * interval_count + interval
            step[member] = root[device, member] * inputs[index] - local_compliance[device, member] * force[member]
