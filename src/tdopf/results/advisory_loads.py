"""Finds the contributed advisory loads that no result can have.

Without emergency limits and ``[shortage]``, rows that their feeder cannot carry are excluded when their interval
becomes the binding one. That interval then has the region's own load, so the plan must prepare for that.
"""

from collections.abc import Callable, Sequence
from dataclasses import replace

import numpy as np

from tdopf.model.circuit import DerKind
from tdopf.model.forecast import FeederOverrides, Forecast, apply_overrides, override_values, pack_overrides
from tdopf.model.grid import Feeder, GridSettings
from tdopf.model.switching import build_whole_feeder
from tdopf.results.standalone_feeder import VoltageRange, fails_only_with_rows
from tdopf.solver.interface import IterationReport

_CHECKED_LOAD_RATIO = 1.25  # Of the binding interval's load.
_LOAD_COLUMNS = ("scale", "p_mw", "q_mvar")
_UNLIMITED_MOVES = 1000


def has_rising_load(overrides: FeederOverrides, load_count: int) -> bool:
    """A test of the cells alone, which saves decoding most feeders. ``overrides`` has its advisory intervals."""
    for name in _LOAD_COLUMNS:
        missing = np.full(load_count, np.nan)
        binding, *later = (
            abs(each.columns.get(name, missing)[:load_count]) for each in (overrides, *overrides.advisory)
        )
        for values in later:
            if (np.isnan(values) != np.isnan(binding)).any():
                return True
            if np.nansum(values) > _CHECKED_LOAD_RATIO * np.nansum(binding):
                return True
    return False


def find_uncarried_intervals(
    feeder: Feeder,
    merged: FeederOverrides,
    own: FeederOverrides,
    settings: GridSettings,
    _binding_limits: VoltageRange,
    observe: Callable[[IterationReport], None],
    *,
    advisory_limits: Sequence[VoltageRange],
) -> list[int]:
    """Return the indices of the advisory intervals in which only the contributed load is beyond the feeder's limits.

    Any dispatch counts, with full batteries and without move limits. The search ends at the first load that is carried.
    ``advisory_limits`` has the limits of the feeder's bus in each advisory interval.
    """
    whole, ders = build_whole_feeder(feeder), feeder.circuit.ders
    settings = replace(settings, max_tap_moves=_UNLIMITED_MOVES, max_capacitor_moves=_UNLIMITED_MOVES)

    def sum_load(overrides: FeederOverrides) -> float:
        conditions = apply_overrides(whole, overrides, settings)
        return float(np.hypot(conditions.load_kw, conditions.load_kvar).sum())

    def relax_state(overrides: FeederOverrides) -> FeederOverrides:
        columns = {name: values for name, values in overrides.columns.items() if name != "min_stored_kwh"}
        columns["stored_kwh"] = np.where(ders.kind == DerKind.STORAGE, ders.capacity_kwh, ders.stored_kwh)
        columns["setting"] = override_values(present_setting, columns.get("setting"))
        return replace(overrides, columns=columns)

    present_setting = apply_overrides(whole, merged, settings).device_setting
    loads_kva = [sum_load(each) for each in merged.advisory[: len(own.advisory)]]  # An island can end either early.
    threshold_kva, indices = _CHECKED_LOAD_RATIO * sum_load(merged), []
    for index in np.argsort(loads_kva)[::-1].tolist():
        if loads_kva[index] > max(threshold_kva, sum_load(own.advisory[index])):
            pair = relax_state(merged.advisory[index]), relax_state(own.advisory[index])
            if not fails_only_with_rows(feeder, *pair, settings, advisory_limits[index], observe):
                break
            indices.append(index)
    return sorted(indices)


def restore_own_rows(merged: Forecast, own: Forecast, indices: Sequence[tuple[int, int]]) -> Forecast:
    """Return ``merged`` with the overrides of ``own`` at each (feeder, advisory interval) of ``indices``."""
    advisory = list(merged.advisory)
    for interval in {interval for _, interval in indices}:
        feeders = list(advisory[interval].feeders)
        for index in (index for index, each in indices if each == interval):
            feeders[index] = own.advisory[interval].feeders[index]
        advisory[interval] = replace(advisory[interval], feeders=pack_overrides(feeders))
    return replace(merged, advisory=tuple(advisory))
