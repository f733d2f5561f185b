"""The rows of a forecast for numbered buses that closed switches join into one."""

from collections import defaultdict
from dataclasses import replace

import numpy as np

from tdopf.formats.forecast.names import ResolvedRows
from tdopf.formats.forecast.rules import VALUE_COLUMNS
from tdopf.formats.tables.problems import ProblemList
from tdopf.model.arrays import FloatArray
from tdopf.model.element_index import GridIndex
from tdopf.model.identifiers import normalize_name
from tdopf.model.name_hashing import NOT_FOUND
from tdopf.model.transmission import find_bus_indices


def merge_joined_rows(
    names: list[str], cells: FloatArray, rows: ResolvedRows, index: GridIndex, problems: ProblemList
) -> ResolvedRows:
    """Combine the ``cells`` of each joined bus in one of its rows. Return the remaining rows."""
    if not (groups := index.header.joined_bus_numbers):
        return rows
    candidates = np.flatnonzero(rows.owner == len(index.header.feeder_names))
    rows_by_element = defaultdict(list)
    for row, text in zip(candidates.tolist(), rows.names["element"].take(candidates).to_pylist(), strict=True):
        rows_by_element[normalize_name(text or "")].append(row)
    targets = index.transmission_start + find_bus_indices(index.header.transmission.buses, list(map(min, groups)))
    is_power = np.array([VALUE_COLUMNS[name].group == "power" for name in names], np.bool_)
    extracted_rows = rows.extracted_rows.tolist()
    for numbers, target in zip(groups, targets.tolist(), strict=True):
        elements = [f"bus.{number}" for number in numbers]
        members = [row for element in elements for row in rows_by_element[element][:1]]
        if not members:
            continue
        for first_row, *duplicates in filter(None, map(rows_by_element.get, elements[1:])):
            for row in duplicates:
                problems.add(rows.describe_duplicate(row, first_row))
            extracted_rows += duplicates
        has_power = not np.isnan(cells[members][:, is_power]).all()
        if has_power and (len(members) < len(numbers) or not _can_add_loads(names, cells[members])):
            problems.add(
                f"{rows.describe_row(members[-1])}: closed switches join {', '.join(elements)}; give each of them the "
                "same columns of power and the same scale, or list only one of them in bus_numbers"
            )
        for column, name in enumerate(names):
            stated_count = np.count_nonzero(~np.isnan(cells[members, column]))
            if name in ("voltage_min_pu", "voltage_max_pu") and 0 < stated_count < len(numbers):
                # The other buses have the limit of bus.*, or else that of the model.
                own_limit = getattr(index.header.transmission.buses, name)[target - index.transmission_start]
                defaults = np.append(cells[rows_by_element["bus.*"], column], own_limit)
                limits = np.append(cells[members, column], defaults[~np.isnan(defaults)][0])
                cells[members[0], column] = _combine_cells(name, limits)
        cells[members[0]] = list(map(_combine_cells, names, cells[members].T))
        cells[members[1:]], rows.target[members] = np.nan, NOT_FOUND
        rows.target[members[0]], rows.own_row[target] = target, members[0]
        extracted_rows += members[1:]
    return replace(rows, extracted_rows=np.array(extracted_rows, np.int64))


def _can_add_loads(names: list[str], cells: FloatArray) -> bool:
    return all(
        len(np.unique(values if name == "scale" else np.isnan(values))) == 1
        for name, values in zip(names, cells.T, strict=True)
        if VALUE_COLUMNS[name].group == "power"
    )


def _combine_cells(name: str, values: FloatArray) -> float:
    """Powers add, and the tightest voltage limits apply."""
    operation = {"p_mw": np.add, "q_mvar": np.add, "voltage_max_pu": np.fmin, "max_voltage_change_pu": np.fmin}.get(
        name, np.fmax
    )
    return float(operation.reduce(values))
