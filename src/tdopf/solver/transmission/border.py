"""The vertices of the Newton system that follow the buses. They serve the families of ``constraints/bordered.py``.

Condensing such a row would couple all of its buses. Instead, its multiplier step ``-dz`` stays an unknown:

    J dx - (-dz) / weight = dz_offset / weight

Each generator that a row depends on gets a *proxy* vertex, with the unknowns (dP, dQ, force on P, force on Q). The
rows and the balances act on its steps, and the generator's elimination gives ``step = dx0 + Responses * force``. So
rows that share a generator are not coupled with each other, and a row that pins a generator cancels no compliance.

An unknown's index is ``4 * vertex + slot``. Each term and each force adds one negative eigenvalue.
"""

from collections.abc import Iterable
from typing import NamedTuple

import numpy as np

from tdopf.model.arrays import BoolArray, FloatArray, IntegerArray
from tdopf.solver.linalg.compilation import compile_in_place, compile_inline, keep_loop_rolled
from tdopf.solver.linalg.primitives import clear_range, mark_nonnegative
from tdopf.solver.linalg.tasks import TaskRunner, compile_tasks, select_range
from tdopf.solver.transmission.block_arrays import get_block, set_block, transpose_block
from tdopf.solver.transmission.block_ldl import BlockLDL
from tdopf.solver.transmission.condensation import GeneratorFactors, Responses
from tdopf.solver.transmission.constraints.bordered import BorderedFamily, BorderPattern
from tdopf.solver.transmission.constraints.catalog import Constraints
from tdopf.solver.transmission.formulation import Formulation, UnsignedArray
from tdopf.solver.transmission.symbolic import sort_by_key

_SLOT_COUNT, _BLOCK_LENGTH = 4, 16


class BorderTerms(NamedTuple):
    """The values that do not depend on the curvature, so that every regularization of one system shares them."""

    entries: FloatArray  # Of the families' patterns, and then of the proxies.
    diagonal: FloatArray  # Per unknown of the border.


class _Layout(NamedTuple):
    """The entries by block: first those of the border's vertices, and then those of its edges."""

    block_start: UnsignedArray
    source: UnsignedArray  # The index in ``BorderTerms.entries``.
    target: UnsignedArray  # The index in the block.
    kept_variable: IntegerArray  # Per unknown of the border: its index in x if it is a kept variable, or else -1.
    generators: IntegerArray  # Of the last vertices.


class Border:
    """The structure, which holds for any ``Constraints`` whose bordered families have the same ``patterns``."""

    def __init__(self, model: Formulation, constraints: Constraints) -> None:
        self.patterns = patterns = list_border_patterns(constraints)
        self._bus_count = bus_count = len(model.load)
        unknown_of_variable = np.full(len(model.lower), -1)
        unknown_of_variable[: 2 * bus_count] = (_SLOT_COUNT * np.arange(bus_count)[:, None] + np.arange(2)).ravel()
        vertex_count, self._term_unknowns = bus_count, []
        for pattern in patterns:
            vertices = np.append(pattern.kept_vertex, pattern.term_vertex)
            kept, terms = np.split(_SLOT_COUNT * vertex_count + _assign_slots(vertices), [len(pattern.kept_vertex)])
            unknown_of_variable[pattern.kept_variable] = kept
            self._term_unknowns.append(terms)
            vertex_count += int(vertices.max(initial=-1)) + 1
        self._kept = np.concatenate([each.kept_variable for each in patterns])
        self._kept_unknown = unknown_of_variable[self._kept]

        variables = np.concatenate([each.entry_variable for each in patterns])
        self.is_proxied = np.zeros(len(model.generator_bus), np.bool_)
        self.is_proxied[(variables[unknown_of_variable[variables] < 0] - 2 * bus_count) // 3] = True
        coupled = np.vstack([each.list_coupled_generators() for each in constraints.families])
        coupled = coupled[np.isin(coupled, coupled[self.is_proxied[coupled].any(axis=1)]).all(axis=1)]
        self.is_proxied[coupled] = True
        self.generators = generators = np.flatnonzero(self.is_proxied)
        self._proxied = (2 * bus_count + 3 * generators[:, None] + np.arange(2)).ravel()
        steps = (_SLOT_COUNT * (vertex_count + np.arange(len(generators)))[:, None] + np.arange(2)).ravel()
        unknown_of_variable[self._proxied], self._force_unknown = steps, steps + 2
        self._unknown_of_variable, self.vertex_count = unknown_of_variable, vertex_count + len(generators)
        self.force_unknown = unknown_of_variable + 2  # By the index in x of a proxied generator's P or Q.
        self.negative_count = sum(map(len, self._term_unknowns)) + len(steps)

        terms = np.concatenate([own[each.entry_term] for own, each in zip(self._term_unknowns, patterns, strict=True)])
        injected, price, injection = _list_injections(model, self.is_proxied)
        first = np.concatenate([terms, price, self._force_unknown])
        second = unknown_of_variable[np.concatenate([variables, injected, self._proxied])]
        pairs = np.vstack([np.column_stack([first, second]), unknown_of_variable[2 * bus_count + 3 * coupled]])
        pairs = np.sort(pairs // _SLOT_COUNT, axis=1)
        self._edge_keys = np.unique((pairs[:, 0] * self.vertex_count + pairs[:, 1])[pairs[:, 0] != pairs[:, 1]])
        self.edges = np.column_stack(np.divmod(self._edge_keys, self.vertex_count)).astype(np.uint32)
        # A fixed variable's entries have no target.
        targets = self._locate_entries(first, second)
        targets[: len(variables)][~model.is_free[variables]] = -1
        used, own_count = np.flatnonzero(targets >= 0), self.vertex_count - bus_count
        block_start, order = sort_by_key(targets[used] // _BLOCK_LENGTH, own_count + len(self.edges))
        indices = block_start, used[order], targets[used[order]] % _BLOCK_LENGTH
        (kept_variable := np.full(_SLOT_COUNT * own_count, -1))[self._kept_unknown - _SLOT_COUNT * bus_count] = (
            self._kept
        )
        self._layout = _Layout._make([*(each.astype(np.uint32) for each in indices), kept_variable, generators])
        self._proxy_values = np.append(-injection, np.full(len(self._proxied), -1.0))

    def compute_terms(self, constraints: Constraints, z: FloatArray, weight: FloatArray) -> BorderTerms:
        """``z`` and ``weight`` have an entry per row."""
        entries, diagonal = [], np.ones(len(self._layout.kept_variable))
        for unknowns, (family, rows) in zip(
            self._term_unknowns, constraints.list_families(BorderedFamily), strict=True
        ):
            gradient, own = family.gradient, unknowns - _SLOT_COUNT * self._bus_count
            if len(own) > len(family):
                scale = np.append(np.ones(len(family)), np.sqrt(family.compute_curvature_weights(z[rows])))
                gradient, diagonal[own] = gradient * scale.take(family.pattern.entry_term), -1.0
            entries.append(gradient)
            diagonal[own[: len(family)]] = -1 / weight[rows]
        return BorderTerms(np.concatenate([*entries, self._proxy_values]), diagonal)

    def fill_matrix(
        self,
        runner: TaskRunner,
        solver: BlockLDL,
        terms: BorderTerms,
        curvature: FloatArray,
        generators: GeneratorFactors,
        responses: Iterable[Responses],
    ) -> None:
        """Fill the last vertices and edges of ``solver``."""
        own = solver.diagonal[self._bus_count :]
        edges = solver.off_diagonal[len(solver.off_diagonal) - len(self.edges) :]
        runner.run_tasks(_fill_blocks, self._layout, terms, curvature, generators, own, edges)
        for each in responses:
            # Both triangles of the compliances are listed, and each entry is added to both.
            for variables, offset, value in (
                ([each.moved, each.forced], 2, -each.compliance / 2),
                ([each.following, each.voltage], 0, each.gain),
            ):
                first, second = unknowns = self._unknown_of_variable[variables]
                is_used = (unknowns >= 0).all(axis=0)
                targets = self._locate_entries(first[is_used] + 2, second[is_used] + offset)
                add_symmetric_entries(targets, value[is_used], own, edges)

    def fill_right_hand_side(
        self,
        constraints: Constraints,
        gradient: FloatArray,
        dx0: FloatArray,
        dz_offset: FloatArray,
        weight: FloatArray,
        result: FloatArray,
    ) -> None:
        """Fill the last vertices of ``result``."""
        result[self._bus_count :] = 0.0
        result = result.reshape(-1)
        result[self._kept_unknown], result[self._force_unknown] = -gradient[self._kept], -dx0[self._proxied]
        for unknowns, (family, rows) in zip(
            self._term_unknowns, constraints.list_families(BorderedFamily), strict=True
        ):
            result[unknowns[: len(family)]] = dz_offset[rows] / weight[rows]

    def add_forces(self, solution: FloatArray, gradient: FloatArray) -> None:
        """Add the forces on the proxied generators to ``gradient``."""
        gradient[self._proxied] += solution.reshape(-1)[self._force_unknown]

    def expand_variables(self, solution: FloatArray, dx: FloatArray) -> None:
        dx[self._kept] = solution.reshape(-1)[self._kept_unknown]

    def list_dual_steps(self, constraints: Constraints, solution: FloatArray) -> list[tuple[slice, FloatArray]]:
        """Return the rows of each bordered family, with their dz."""
        families = zip(self._term_unknowns, constraints.list_families(BorderedFamily), strict=True)
        return [(rows, -solution.reshape(-1)[unknowns[: len(family)]]) for unknowns, (family, rows) in families]

    def _locate_entries(self, first: IntegerArray, second: IntegerArray) -> IntegerArray:
        """Return the index of each pair of unknowns in the blocks of the border's vertices, and then of its edges."""
        row, row_slot = np.divmod(np.minimum(first, second), _SLOT_COUNT)
        column, column_slot = np.divmod(np.maximum(first, second), _SLOT_COUNT)
        edge = self.vertex_count + np.searchsorted(self._edge_keys, row * self.vertex_count + column)
        block = np.where(row == column, row, edge) - self._bus_count
        return (_SLOT_COUNT * block + row_slot) * _SLOT_COUNT + column_slot


@compile_in_place
def add_symmetric_entries(targets: IntegerArray, values: FloatArray, own: FloatArray, edges: FloatArray) -> None:
    """Add each value and its transpose. ``targets`` are those of ``Border._locate_entries``."""
    for entry, target in enumerate(targets):
        block, row, column = target // _BLOCK_LENGTH, target // _SLOT_COUNT % _SLOT_COUNT, target % _SLOT_COUNT
        if block >= len(own):
            edges[block - len(own), row, column] += values[entry]
        else:
            own[block, row, column] += values[entry]
            own[block, column, row] += values[entry]


@compile_inline
def _sum_entries(layout: _Layout, entries: FloatArray, block: int, blocks: FloatArray, index: int) -> None:
    """Overwrite ``blocks[index]`` with the entries of ``block``."""
    clear_range(blocks, _BLOCK_LENGTH * index, _BLOCK_LENGTH)
    for entry in range(layout.block_start[block], layout.block_start[block + 1]):
        keep_loop_rolled()
        blocks.flat[_BLOCK_LENGTH * index + layout.target[entry]] += entries[layout.source[entry]]


@compile_tasks
def _fill_blocks(
    task: int,
    layout: _Layout,
    terms: BorderTerms,
    curvature: FloatArray,
    factors: GeneratorFactors,
    own: FloatArray,
    edges: FloatArray,
) -> None:
    """A vertex's block is its entries plus their transpose, plus its diagonal terms or its generator's compliance."""
    for edge in select_range(task, len(edges)):
        _sum_entries(layout, terms.entries, len(own) + edge, edges, edge)
    proxy_start = len(own) - len(layout.generators)
    for vertex in select_range(task, len(own)):
        _sum_entries(layout, terms.entries, vertex, own, vertex)
        set_block(own, vertex, get_block(own, vertex) + transpose_block(get_block(own, vertex)))
        if vertex < proxy_start:
            for slot in range(_SLOT_COUNT):
                unknown = _SLOT_COUNT * vertex + slot
                variable = layout.kept_variable[unknown]
                own[vertex, slot, slot] += curvature[variable] if variable >= 0 else terms.diagonal[unknown]
        else:
            generator = mark_nonnegative(layout.generators[vertex - proxy_start])
            compliance, response = factors.compliance[generator, 0], factors.q_response[generator]
            own[vertex, 2, 2] -= compliance
            own[vertex, 2, 3] = own[vertex, 3, 2] = own[vertex, 2, 3] - compliance * response
            own[vertex, 3, 3] -= compliance * response**2 + factors.compliance[generator, 1]


def list_border_patterns(constraints: Constraints) -> list[BorderPattern]:
    return [family.pattern for family, _ in constraints.list_families(BorderedFamily)]


def _list_injections(model: Formulation, is_proxied: BoolArray) -> tuple[IntegerArray, IntegerArray, FloatArray]:
    """Return the variable, the balance's unknown and the factor of each injection of a proxied generator."""
    rows, lines = np.flatnonzero(is_proxied), np.flatnonzero(is_proxied[model.dc_generator])
    active, ones = 2 * len(model.load) + 3 * np.append(rows, model.dc_generator[lines]), np.ones(len(rows))
    price = _SLOT_COUNT * np.append(model.generator_bus[rows], model.dc_to_bus[lines]).astype(np.int64) + 2
    own_active, reactive_price = active[: len(rows)], price[: len(rows)] + 1
    return (
        np.concatenate([active, own_active, own_active + 1]),
        np.concatenate([price, reactive_price, reactive_price]),
        np.concatenate([ones, model.dc_gain[lines], model.q_per_p[rows], ones]),
    )


def _assign_slots(vertices: IntegerArray) -> IntegerArray:
    """Return ``4 * vertex + slot`` of each unknown, with the slots of a vertex in the given order."""
    order = np.argsort(vertices, kind="stable")
    slots = np.empty(len(order), np.int64)
    slots[order] = np.arange(len(order)) - np.searchsorted(vertices[order], vertices[order])
    if slots.max(initial=0) >= _SLOT_COUNT:
        raise ValueError(
            f"vertex {vertices[slots.argmax()]} has {slots.max() + 1} unknowns; the limit is {_SLOT_COUNT}"
        )
    return _SLOT_COUNT * vertices + slots
