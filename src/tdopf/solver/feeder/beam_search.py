"""Whole positions that minimize the largest of several separable functions, by a beam search.

SciPy's mixed-integer solver would be exact, but it hangs in a process that was forked after its threads started.
"""

import numpy as np

from tdopf.model.arrays import FloatArray, IntegerArray
from tdopf.solver.linalg.compilation import compile_kernel
from tdopf.solver.linalg.primitives import select_larger


@compile_kernel
def minimize_maximum(
    constants: FloatArray, terms: FloatArray, offsets: IntegerArray, width: int, cutoff: float
) -> tuple[IntegerArray, FloatArray]:
    """Choose one row of ``terms`` per device, to minimize the largest element of ``constants`` plus those rows.

    Devices are fixed in order, and after each the ``width`` choices with the smallest lower bound are kept. Except for
    the best one, that bound must be below ``cutoff``. Return the last choices, best first, and their largest elements.
    A choice counts each row from its device's ``offsets`` entry.
    """
    device_count, function_count = len(offsets) - 1, len(constants)
    # Per choice and function: its value if each device that is not yet fixed did what is best for that function.
    values, smallest = np.empty((2, width, function_count)), np.full((device_count, function_count), np.inf)
    for function in range(function_count):
        values[0, 0, function] = constants[function]
        for device in range(device_count):
            for row in range(offsets[device], offsets[device + 1]):
                smallest[device, function] = min(smallest[device, function], terms[row, function])
            values[0, 0, function] += smallest[device, function]
    kept, kept_count = np.empty((device_count, width), np.int64), 1
    for device in range(device_count):
        rows, old, new = terms[offsets[device] : offsets[device + 1]], values[device % 2], values[1 - device % 2]
        bounds = np.empty(kept_count * len(rows))
        for choice in range(len(bounds)):
            (parent, row), bound = divmod(choice, len(rows)), -np.inf
            for function in range(function_count):
                bound = select_larger(bound, old[parent, function] + (rows[row, function] - smallest[device, function]))
            bounds[choice] = bound
        kept_count = min(max(int((bounds < cutoff).sum()), 1), width)
        best = np.flatnonzero(~(bounds > np.partition(bounds, kept_count - 1)[kept_count - 1]))
        for rank, choice in enumerate(best[np.argsort(bounds[best], kind="mergesort")[:kept_count]]):
            kept[device, rank], (parent, row) = choice, divmod(choice, len(rows))
            for function in range(function_count):
                new[rank, function] = old[parent, function] + (rows[row, function] - smallest[device, function])
    choices, maxima = np.empty((kept_count, device_count), np.int64), np.empty(kept_count)
    for index in range(kept_count):
        maxima[index], rank = values[device_count % 2, index].max(), index
        for device in range(device_count - 1, -1, -1):
            rank, choices[index, device] = divmod(kept[device, rank], offsets[device + 1] - offsets[device])
    return choices, maxima
