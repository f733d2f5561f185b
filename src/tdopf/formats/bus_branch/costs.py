"""The table ``generator_costs``."""

import math
from collections import defaultdict
from dataclasses import replace

import numpy as np

from tdopf.formats.bus_branch.network import ConvertedModel, ElementName
from tdopf.formats.tables.problems import ProblemList
from tdopf.formats.tables.reader import Column, ColumnKind, Table
from tdopf.model.arrays import FloatArray
from tdopf.model.identifiers import normalize_name
from tdopf.model.transmission import TransmissionNetwork

_ALL_GENERATORS = "*"


def list_cost_columns(model: ConvertedModel) -> list[Column]:
    names = frozenset(_index_generators(model.select_names("gen")))
    return [
        Column("generator", required=True, is_data_cell=bool, known_names=names),
        Column("cost_per_mwh", ColumnKind.NUMBER, required=True),
        Column("cost_per_mw2h", ColumnKind.NUMBER),
    ]


def apply_generator_costs(model: ConvertedModel, table: Table) -> TransmissionNetwork:
    """Return the network of ``model`` with the costs in ``table``."""
    generators, problems = model.select_names("gen"), ProblemList(table.source)
    rows = _read_cost_rows(table, generators)
    defaults = np.where(np.array(model.requires_cost)[:, None], rows[-1], 0.0)
    costs = np.where(np.isnan(rows[:-1]), defaults, rows[:-1])
    problems.add_where(np.isnan(costs[:, 0]), lambda k: f"generator {generators[k].id!r} has no row, and none is for *")
    problems.raise_if_any()
    return replace(model.network, generators=replace(model.network.generators, cost_polynomial=costs))


def _index_generators(generators: list[ElementName]) -> dict[str, set[int]]:
    indices_by_key = defaultdict(set, {_ALL_GENERATORS: {len(generators)}})
    for index, generator in enumerate(generators):
        for key in filter(None, (generator.element, generator.id, generator.name)):
            indices_by_key[normalize_name(key)].add(index)
    return indices_by_key


def _read_cost_rows(table: Table, generators: list[ElementName]) -> FloatArray:
    """Return the polynomial of each generator and then of ``*``; it is NaN without a row."""
    indices_by_key = _index_generators(generators)
    costs, problems = np.full((len(generators) + 1, 3), np.nan), ProblemList(table.source)
    for row, record in enumerate(table.to_records()):
        indices = list(indices_by_key.get(normalize_name(record["generator"] or ""), ()))
        linear, quadratic = record["cost_per_mwh"], record["cost_per_mw2h"] or 0.0
        prefix = f"data row {row + 1}: generator {record['generator']!r}"
        if len(indices) != 1:
            problems.add(f"{prefix}: {len(indices) or 'no'} generators have this identifier or name")
        elif not np.isnan(costs[indices]).all():
            problems.add(f"{prefix}: an earlier row is for the same generator")
        elif linear is None or not (math.isfinite(linear) and 0 <= quadratic < math.inf):
            problems.add(f"{prefix}: cost_per_mwh must be a finite number, and cost_per_mw2h at least 0")
        else:
            costs[indices] = 0.0, linear, quadratic
    problems.raise_if_any()
    return costs
