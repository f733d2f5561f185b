"""The structure and storage of a problem's Newton matrix.

Both are built on first use: a problem is derived in stages, each with another border, and only the last is factored.
"""

from collections import defaultdict
from collections.abc import Mapping
from functools import cached_property

import numpy as np

from tdopf.model.arrays import FloatArray
from tdopf.solver.linalg.tasks import TaskRunner
from tdopf.solver.transmission.block_ldl import BlockLDL
from tdopf.solver.transmission.border import Border, list_border_patterns
from tdopf.solver.transmission.constraints.catalog import Constraints
from tdopf.solver.transmission.formulation import Formulation, UnsignedArray, list_edges


class NewtonMatrix:
    def __init__(self, model: Formulation, constraints: Constraints, runner: TaskRunner) -> None:
        self._model, self._constraints, self._runner = model, constraints, runner
        self.patterns = list_border_patterns(constraints)

    @cached_property
    def border(self) -> Border | None:
        return Border(self._model, self._constraints) if self.patterns else None

    @cached_property
    def solver(self) -> BlockLDL:
        border, edges = self.border, self._bus_edges
        vertex_count, edges = (
            (border.vertex_count, [*edges, border.edges]) if border else (len(self._model.load), edges)
        )
        return BlockLDL(vertex_count, np.concatenate(edges), self._runner)

    @cached_property
    def edge_blocks(self) -> Mapping[type, FloatArray]:
        """By the class of a family, the off-diagonal blocks of its edges."""
        blocks = np.split(self.solver.off_diagonal, np.cumsum([len(each) for each in self._bus_edges]))
        return defaultdict(lambda: blocks[0][:0], zip(map(type, self._constraints.families), blocks[1:-1], strict=True))

    @cached_property
    def _bus_edges(self) -> list[UnsignedArray]:
        """Of the balances, and then of each family."""
        return [list_edges(self._model), *(each.list_edges(self._model) for each in self._constraints.families)]
