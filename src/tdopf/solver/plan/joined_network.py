"""Several networks as the islands of one, so that the master's trust region, screening and warm starts apply."""

from collections.abc import Mapping, Sequence
from dataclasses import fields, replace
from typing import Any, TypeVar

import numpy as np
from scipy import sparse

from tdopf.model.arrays import IntegerArray
from tdopf.model.control_costs import ControlCosts
from tdopf.model.transmission import Branches, CostCurves, Generators, Interfaces, Reserves, TransmissionNetwork

Table = TypeVar("Table", bound=Any)

# The rows of a table that lacks an optional column. For any other column they are 0.
_ABSENT_VALUES = {
    "q_per_p": np.nan,
    "nominal_q_mvar": [-np.inf, np.inf],
    "branch_index": -1,
    "capacity_mw": np.nan,
    "max_mva_per_pu": np.inf,
    "emergency_mva_per_pu": np.inf,
    "max_rating_mva": np.inf,
    "terminal_limit_mw": np.inf,
    "terminal_limit_mva": np.inf,
    "load_limits": np.inf,
    "load_current_limits": np.inf,
    "shunt_voltage_max_pu": np.inf,
}


def append_generators(network: TransmissionNetwork, added: Generators, costs: ControlCosts) -> TransmissionNetwork:
    """Return ``network`` with further generators, which hold no reserve. ``costs`` are their secondary costs."""
    own_count, count = len(network.generators.bus_index), len(added.bus_index)
    own_costs = network.secondary_costs or ControlCosts(*np.zeros((4, own_count, 2)))
    if reserves := network.reserves:
        reserves = replace(
            reserves,
            is_member=np.pad(reserves.is_member, ((0, 0), (0, count))),
            cost_per_mwh=np.pad(reserves.cost_per_mwh, (0, count)),
            max_mw=np.pad(reserves.max_mw, (0, count)),
            capacity_mw=None if reserves.capacity_mw is None else np.append(reserves.capacity_mw, added.p_max_mw),
            output_weight=None if reserves.output_weight is None else np.pad(reserves.output_weight, (0, count)),
            sustained_mw=None if reserves.sustained_mw is None else np.pad(reserves.sustained_mw, (0, count)),
        )
    return replace(
        network,
        generators=_join_generators([network.generators, added], {}),
        secondary_costs=_join_tables([own_costs, costs], {}),
        reserves=reserves,
    )


def join_networks(networks: Sequence[TransmissionNetwork]) -> TransmissionNetwork:
    """Return one network with the rows of ``networks`` in their order. They must have equal row counts."""
    first, index = networks[0], np.arange(len(networks))
    bus_start, branch_start = index * len(first.buses.number), index * len(first.branches.from_index)
    ends = {"from_index": bus_start, "to_index": bus_start}
    buses = _join_tables([each.buses for each in networks], {}, own_voltage_limits_pu=None)
    branches = [each.branches for each in networks]
    if any(each.emergency_rating_mva is not None for each in branches):
        branches = list(map(_state_emergency_ratings, branches))
    costs = [each.secondary_costs for each in networks if each.secondary_costs]
    lines = [each.dc_lines for each in networks if each.dc_lines]
    generator_starts = {"bus_index": bus_start, "branch_index": branch_start}
    return TransmissionNetwork(
        first.base_mva,
        replace(buses, number=np.arange(len(buses.number))),
        _join_generators([each.generators for each in networks], generator_starts),
        _join_tables(branches, ends),
        secondary_costs=_join_tables(costs, {}) if costs else None,
        dc_lines=_join_tables(lines, ends, cost=_join_curves([each.cost for each in lines])) if lines else None,
        reserves=_join_reserves([each.reserves for each in networks if each.reserves]),
        interfaces=_join_interfaces([each.interfaces for each in networks if each.interfaces], branch_start),
    )


def _join_tables(tables: Sequence[Table], starts: Mapping[str, IntegerArray], **columns: Any) -> Table:
    """Concatenate the array fields that ``columns`` lacks. ``starts`` has each table's offset of an index column."""
    key = "max_mw" if isinstance(tables[0], Reserves) else fields(tables[0])[0].name  # Optional ones are per generator.
    row_counts = [len(getattr(table, key)) for table in tables]
    for name in (column.name for column in fields(tables[0]) if column.name not in columns):
        parts = [getattr(table, name) for table in tables]
        if (template := next((part for part in parts if isinstance(part, np.ndarray)), None)) is None:
            continue
        parts = [
            np.full((count, *template.shape[1:]), _ABSENT_VALUES.get(name, 0), template.dtype) if part is None else part
            for part, count in zip(parts, row_counts, strict=True)
        ]
        if name in starts:
            parts = [np.where(part < 0, part, part + start) for part, start in zip(parts, starts[name], strict=True)]
        columns[name] = np.concatenate(parts).astype(template.dtype, copy=False)
    return replace(tables[0], **columns)


def _state_emergency_ratings(branches: Branches) -> Branches:
    """Without emergency ratings, those are rating A."""
    if branches.emergency_rating_mva is not None:
        return branches
    currents = branches.max_mva_per_pu
    return replace(
        branches,
        emergency_rating_mva=np.column_stack([branches.rating_mva] * 2),
        emergency_mva_per_pu=None if currents is None else np.stack([currents] * 2, axis=1),
    )


def _join_curves(curves: Sequence[CostCurves]) -> CostCurves:
    width, starts = max(each.polynomial.shape[1] for each in curves), _list_starts([each.polynomial for each in curves])
    padded = [np.pad(each.polynomial, ((0, 0), (0, width - each.polynomial.shape[1]))) for each in curves]
    return _join_tables(curves, {"segment_owner": starts}, polynomial=np.vstack(padded))


def _join_generators(tables: Sequence[Generators], starts: Mapping[str, IntegerArray]) -> Generators:
    """Omit what only the application of a forecast needs."""
    pairs = list(zip(tables, _list_starts([each.bus_index for each in tables]).tolist(), strict=True))
    active, reactive = _join_curves([each.active_cost for each in tables]), None
    if any(each.reactive_cost for each in tables):
        reactive = _join_curves([each.reactive_cost or create_zero_costs(len(each.bus_index)) for each in tables])
    points = {start + row: value for table, start in pairs for row, value in (table.curve_points or {}).items()}
    unit_ranges = tuple(
        replace(unit, generator_index=start + unit.generator_index)
        for table, start in pairs
        for unit in table.unit_ranges or ()
    )
    return _join_tables(
        tables,
        starts,
        cost_polynomial=active.polynomial,
        segment_generator=active.segment_owner,
        segment_slope=active.segment_slope,
        segment_intercept=active.segment_intercept,
        reactive_cost=reactive,
        curve_points=points or None,
        unit_ranges=unit_ranges or None,
        units=None,
        unit_limits=None,
    )


def create_zero_costs(count: int) -> CostCurves:
    return CostCurves(np.zeros((count, 3)), np.empty(0, np.int32), np.empty(0), np.empty(0))


def _join_reserves(tables: Sequence[Reserves]) -> Reserves | None:
    """``is_member`` becomes a sparse array, since a dense one would be quadratic in the number of ``tables``."""
    if not tables:
        return None
    return _join_tables(
        tables,
        {},
        names=tuple(name for each in tables for name in each.names),
        is_member=sparse.block_diag([sparse.coo_array(each.is_member) for each in tables], "csr"),
    )


def _join_interfaces(tables: Sequence[Interfaces], branch_start: IntegerArray) -> Interfaces | None:
    if not tables:
        return None
    starts = {"interface_index": _list_starts([each.flow_min_mw for each in tables]), "branch_index": branch_start}
    return _join_tables(tables, starts, names=tuple(name for each in tables for name in each.names))


def _list_starts(columns: Sequence[np.ndarray]) -> IntegerArray:
    return np.cumsum([0, *map(len, columns[:-1])])
