"""The rules for a forecast's reserve offers and interface limits."""

import numpy as np

from tdopf.formats.forecast.names import ResolvedRows
from tdopf.formats.tables.problems import ProblemList
from tdopf.model.arrays import FloatArray, IndexArray
from tdopf.model.element_index import GridIndex
from tdopf.model.transmission import Interfaces, get_group_names


def check_reserve_offers(
    values: dict[str, FloatArray],
    selected_rows: dict[str, IndexArray],
    rows: ResolvedRows,
    index: GridIndex,
    problems: ProblemList,
) -> None:
    """Refuse a value other than 0 that has no effect. The first two arguments are per transmission target."""
    network, targets = index.header.transmission, index.list_generator_targets()
    positions, reserves = targets - index.transmission_start, network.reserves

    def describe_row(row: int, name: str, reason: str) -> str:
        return f"{rows.describe_row(row)}: {name} has no effect, because {reason}"

    def report_rows(row_indices: IndexArray, *arguments: str) -> None:
        problems.add_where(np.bincount(row_indices) > 0, describe_row, *arguments)

    for name in sorted(values.keys() & {"reserve_max_mw", "reserve_cost_per_mwh"}):
        own_rows = selected_rows[name][positions]
        is_unused = (rows.target[own_rows] == targets) & ~reserves.is_member.any(axis=0) if reserves else True
        report_rows(own_rows[is_unused & (values[name][positions] > 0)], name, "the generator is in no reserve zone")
    zones, interfaces = get_group_names(network)
    for name, names, kind in (
        ("requirement_mw", zones, "reserve zones"),
        ("flow_min_mw", interfaces, "interfaces"),
        ("flow_max_mw", interfaces, "interfaces"),
    ):
        if name in values and not names:
            report_rows(selected_rows[name][~np.isnan(values[name])], name, f"the grid has no {kind}")


def check_interface_limits(interfaces: Interfaces | None, problems: ProblemList) -> None:
    if interfaces is not None:
        names, lower_mw, upper_mw = interfaces.names, interfaces.flow_min_mw, interfaces.flow_max_mw
        problems.add_where(
            lower_mw > upper_mw,
            lambda k: f"interface.{names[k]}: flow_min_mw {lower_mw[k]:g} is above flow_max_mw {upper_mw[k]:g}",
        )
