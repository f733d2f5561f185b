"""The warnings in a result's summary: what an operator should know about a result that passed the release check."""

from collections.abc import Iterator, Mapping
from typing import Any

import numpy as np

from tdopf.model.islands import describe_unserved_load, format_bus_numbers
from tdopf.model.result import Columns, select_rows
from tdopf.model.solution import TransmissionSolution
from tdopf.model.transmission import TransmissionNetwork

_LISTED_ELEMENT_COUNT = 5


def list_result_warnings(
    network: TransmissionNetwork, solution: TransmissionSolution, overloads: Columns | None = None
) -> list[str]:
    warnings = [*_describe_overloads(overloads), *describe_unserved_load(network)]
    if (has_no_price := np.isnan(solution.price_per_mwh)).any():
        numbers = format_bus_numbers(network.buses.number[has_no_price])
        warnings.append(f"price_per_mwh is null at bus {numbers}, because the optimum does not determine it")
    return warnings


def get_shedding_description(summary: Mapping[str, Any]) -> str | None:
    return "; ".join(summary["warnings"][: len(summary["unserved_mw_by_cause"])]) or None


def describe_shedding(shedding: Columns | None) -> Iterator[str]:
    """Yield one sentence per cause. These are the first of a summary's warnings."""
    if shedding is None:
        return
    for cause in dict.fromkeys(shedding["cause"].tolist()):
        rows = select_rows(shedding, shedding["cause"] == cause)
        locations = [
            f"{p_mw:.4g} MW " + (f"in feeder {feeder.decode()}" if feeder else f"at bus {bus}")
            for bus, feeder, p_mw in zip(rows["bus"], rows["feeder"], rows["p_mw"], strict=True)
        ]
        reason = cause.decode().replace("_", " ")
        yield f"{rows['p_mw'].sum():.6g} MW of load are shed (cause: {reason}): {_join_largest(locations)}"


def _describe_overloads(overloads: Columns | None) -> Iterator[str]:
    if overloads:
        loading = overloads["value"] / overloads["bound"]
        branches = [f"{overloads['element'][row].decode()} at {loading[row]:.1%}" for row in np.argsort(-loading)]
        yield f"branch ratings are exceeded: {_join_largest(branches)}"


def _join_largest(items: list[str]) -> str:
    remaining_count = len(items) - _LISTED_ELEMENT_COUNT
    return ", ".join(items[:_LISTED_ELEMENT_COUNT]) + (f" and {remaining_count} more" if remaining_count > 0 else "")
