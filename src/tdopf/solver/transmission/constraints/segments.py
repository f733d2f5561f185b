"""The segments of cost curves and capability curves: ``is_cost * epigraph - slope . (P, Q) - intercept``.

Their Hessian terms lie within one generator's variables, so ``condensation.factor_generators`` takes them.
"""

from dataclasses import dataclass, replace
from typing import Self

import numpy as np

from tdopf.model.arrays import FloatArray, IntegerArray
from tdopf.model.transmission import TransmissionNetwork
from tdopf.solver.linalg.compilation import compile_in_place
from tdopf.solver.transmission.constraints.family import ConstraintFamily, Multipliers, NetworkState
from tdopf.solver.transmission.generator_model import GeneratorModel, Segments


@dataclass(frozen=True)
class CurveSegments(ConstraintFamily):
    key_block = 4

    lines: Segments  # After ``evaluate_rows``, with the piece of each segment that applies at that point.
    piece_segment: IntegerArray  # As in ``GeneratorModel``.
    piece_line: FloatArray

    def __len__(self) -> int:
        return len(self.lines.generator)

    def compute_keys(self) -> IntegerArray:
        generator = self.lines.generator
        return (generator << 20) + np.arange(len(generator)) - np.searchsorted(generator, generator)

    def evaluate_rows(self, state: NetworkState, values: FloatArray) -> Self:
        family = self._select_pieces(state.x[2 * len(state.model.load) :])
        family.multiply_jacobian(state, state.x, values)
        values -= family.lines.intercept
        return family

    def subtract_gradient(self, state: NetworkState, weights: FloatArray, result: FloatArray) -> None:
        _subtract_gradient(self.lines, weights, result[2 * len(state.model.load) :])

    def multiply_jacobian(self, state: NetworkState, dx: FloatArray, result: FloatArray) -> None:
        _multiply_jacobian(self.lines, dx[2 * len(state.model.load) :], result)

    def add_multipliers(
        self, network: TransmissionNetwork, state: NetworkState, z: FloatArray, multipliers: Multipliers
    ) -> None:
        lines = self.lines
        np.subtract.at(multipliers.generator, lines.generator, (lines.is_cost * z)[:, None] * lines.slope)

    def compute_epigraphs(self, generation: FloatArray) -> FloatArray:
        """Return each cost curve's value at ``generation`` [generator, (P, Q, ...)], and -inf without a curve."""
        lines, result = self.lines, np.full(len(generation), -np.inf)
        owner = lines.generator[is_cost := lines.is_cost > 0]
        np.maximum.at(result, owner, (lines.slope[is_cost] * generation[owner, :2]).sum(1) + lines.intercept[is_cost])
        return result

    def _select_pieces(self, generation: FloatArray) -> Self:
        if not len(rows := self.piece_segment):
            return self
        power = generation[3 * self.lines.generator[rows, None] + np.arange(2)]
        excess = (self.piece_line[:, :2] * power).sum(1) + self.piece_line[:, 2]
        selected = np.lexsort((excess, rows))[np.diff(rows, prepend=-1) > 0]
        slope, intercept = self.lines.slope.copy(), self.lines.intercept.copy()
        slope[rows[selected]], intercept[rows[selected]] = self.piece_line[selected, :2], self.piece_line[selected, 2]
        return replace(self, lines=self.lines._replace(slope=slope, intercept=intercept))


def build_segments(generators: GeneratorModel) -> CurveSegments:
    lines = generators.segments
    lines = lines._replace(generator=lines.generator.astype(np.int64), slope=np.ascontiguousarray(lines.slope))
    return CurveSegments(lines, generators.piece_segment, generators.piece_line)


@compile_in_place
def _multiply_jacobian(lines: Segments, generation: FloatArray, result: FloatArray) -> None:
    for row, generator in enumerate(lines.generator):
        start = 3 * generator
        power_part = lines.slope[row, 0] * generation[start] + lines.slope[row, 1] * generation[start + 1]
        result[row] = lines.is_cost[row] * generation[start + 2] - power_part


@compile_in_place
def _subtract_gradient(lines: Segments, weights: FloatArray, generation: FloatArray) -> None:
    for row, generator in enumerate(lines.generator):
        generation[3 * generator] += lines.slope[row, 0] * weights[row]
        generation[3 * generator + 1] += lines.slope[row, 1] * weights[row]
        generation[3 * generator + 2] -= lines.is_cost[row] * weights[row]
