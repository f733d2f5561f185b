"""Vector norms, shared by the master and the feeders."""

from tdopf.model.arrays import FloatArray
from tdopf.solver.linalg.compilation import compile_in_place
from tdopf.solver.linalg.primitives import select_larger


@compile_in_place
def find_largest_magnitude(values: FloatArray) -> float:
    largest = 0.0
    for index in range(len(values)):
        largest = select_larger(largest, abs(values[index]))
    return largest
