"""A chain's compliance matrix over time, in a factored form: one small orthonormal basis for each device."""

from math import sqrt
from typing import NamedTuple

import numpy as np

from tdopf.model.arrays import FloatArray, IntegerArray
from tdopf.solver.linalg.compilation import compile_inline
from tdopf.solver.linalg.tasks import TaskRunner, compile_tasks, select_range
from tdopf.solver.plan.chains import Chain


class ChainFactors(NamedTuple):
    """With a device's Jacobian ``A``, the rows of ``[A * root_compliance, diag(root_row_compliance)]`` span ``basis``.

    If the orthonormal rows of ``basis`` are ``[Y, Z]``, and ``g = root_compliance * weighted force``, the members move
    by ``root_compliance * (g - Y'Y g)``, and the rows by ``root_row_compliance * Z'Y g``. The second form avoids the
    cancellation in ``A`` times the first, which the large weight of an active row would multiply.
    """

    root_compliance: FloatArray  # [device, member]: of its own compliance over its interval's weight.
    root_row_compliance: FloatArray  # [device, row]; 0 for a row without inequalities, which ``basis`` omits.
    basis: FloatArray  # [device, row, member and then row]
    local_compliance: FloatArray  # [device, member]: its share of the response to a force in its own interval.


def factor_chain(
    runner: TaskRunner, chain: Chain, root_compliance: FloatArray, row_weight: FloatArray, interval_count: int
) -> ChainFactors:
    (device_count, row_count), member_count = row_weight.shape, chain.members.shape[1]
    factors = ChainFactors(
        root_compliance,
        np.divide(1.0, np.sqrt(row_weight), out=np.zeros_like(row_weight), where=row_weight > 0),
        np.empty((device_count, row_count, member_count + row_count)),
        np.empty_like(root_compliance),
    )
    pattern = np.vstack([group.pattern for group in chain.groups])
    row_group = np.repeat(np.arange(len(chain.groups)), [len(group.pattern) for group in chain.groups])
    coefficient = np.array([group.coefficient for group in chain.groups])
    runner.run_tasks(_orthonormalize_rows, pattern, row_group, coefficient, factors)
    runner.run_tasks(_compute_local_compliances, interval_count, factors)
    return factors


@compile_tasks
def _orthonormalize_rows(
    task: int, pattern: FloatArray, row_group: IntegerArray, coefficient: FloatArray, factors: ChainFactors
) -> None:
    """The modified Gram-Schmidt process. A row has no entries in the columns of later rows."""
    (row_count, member_count), (root, row_root, basis, _) = pattern.shape, factors
    for device in select_range(task, len(basis)):
        for row in range(row_count):
            if not row_root[device, row]:
                continue
            own = basis[device, row]
            for member in range(member_count):
                own[member] = pattern[row, member] * coefficient[row_group[row], device, member] * root[device, member]
            for column in range(row):
                own[member_count + column] = 0.0
            own[member_count + row] = row_root[device, row]
            for earlier in range(row):
                if row_root[device, earlier]:
                    other = basis[device, earlier]
                    product = _multiply_vectors(own, other, member_count + earlier + 1)
                    for column in range(member_count + earlier + 1):
                        own[column] -= product * other[column]
            scale = 1 / sqrt(_multiply_vectors(own, own, member_count + row + 1))
            for column in range(member_count + row + 1):
                own[column] *= scale


@compile_tasks
def _compute_local_compliances(task: int, interval_count: int, factors: ChainFactors) -> None:
    """The members of an interval share their total response to a common force, by their own compliances."""
    root, row_root, basis, result = factors
    member_count = root.shape[1]
    for device in select_range(task, len(basis)):
        for interval in range(interval_count):
            own = 0.0
            for member in range(interval, member_count, interval_count):
                own += root[device, member] ** 2
            total = own
            for row in range(row_root.shape[1]):
                if row_root[device, row]:
                    projection = 0.0
                    for member in range(interval, member_count, interval_count):
                        projection += basis[device, row, member] * root[device, member]
                    total -= projection**2
            for member in range(interval, member_count, interval_count):
                result[device, member] = root[device, member] ** 2 * total / own if total > 0 else 0.0


@compile_inline
def apply_force(factors: ChainFactors, device: int, force: FloatArray, step: FloatArray, row_step: FloatArray) -> None:
    """Fill the ``step`` of one device, less its local part, and its ``row_step``, given its weighted ``force``."""
    root, row_root, basis, local_compliance = factors
    member_count, row_count = root.shape[1], row_root.shape[1]
    for member in range(member_count):
        step[member] = root[device, member] * force[member]
    for row in range(row_count):
        row_step[row] = 0.0
        if row_root[device, row]:
            vector = basis[device, row]
            product = _multiply_vectors(vector, step, member_count)
            # The part that earlier rows have left is orthogonal to them only together with its row entries.
            for column in range(row):
                product -= vector[member_count + column] * row_step[column]
            for member in range(member_count):
                step[member] -= product * vector[member]
            for column in range(row + 1):
                row_step[column] += product * vector[member_count + column]
    for row in range(row_count):
        row_step[row] *= row_root[device, row]
    for member in range(member_count):
        step[member] = root[device, member] * step[member] - local_compliance[device, member] * force[member]


@compile_inline
def _multiply_vectors(first: FloatArray, second: FloatArray, count: int) -> float:
    """Return the inner product of the first ``count`` entries."""
    total = 0.0
    for index in range(count):
        total += first[index] * second[index]
    return total
