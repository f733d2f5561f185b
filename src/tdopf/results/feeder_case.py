"""A feeder in one case: its circuit with the forecast's switch states, and its conditions."""

from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, replace

import numpy as np

from tdopf.model.arrays import BoolArray, NameArray
from tdopf.model.conditions import get_device_names
from tdopf.model.forecast import FeederOverrides, apply_overrides
from tdopf.model.grid import Feeder, FeederConditions, GridSettings
from tdopf.model.result import Columns, Tables
from tdopf.model.result_tables import DERS, DEVICES
from tdopf.model.switched_feeder import has_connections
from tdopf.model.switching import SwitchStates, list_switch_states, switch_feeder
from tdopf.results.head_measurement import (
    DerOutputs,
    compute_load_scale,
    estimate_der_outputs,
    find_implausible_load_ratio,
    scale_consuming_loads,
)
from tdopf.verification.power_flow import analyze_jacobian
from tdopf.verification.sparse import SparsePattern

_LISTED_NAME_COUNT, _LISTED_FEEDER_COUNT = 3, 8
_LARGEST_MEASURED_SHED_FRACTION = 0.9  # Beyond it, a measurement's error would enter the load more than tenfold.


@dataclass(frozen=True, slots=True)
class LiveState:
    """What a feeder's switch states and head measurement have changed."""

    disconnected_mw: float = 0.0  # The forecast's power of the loads that the model supplies and the case does not.
    disconnected_elements: str = ""  # The largest of those loads, and such DERs.
    load_scale: float | None = None
    measurement_warning: str = ""


@dataclass(frozen=True, slots=True)
class FeederCase:
    feeder: Feeder
    conditions: FeederConditions
    live_state: LiveState | None = None


def list_case_states(feeder: Feeder, overrides: FeederOverrides) -> SwitchStates:
    """A feeder that its own row takes out of service keeps the model's switch states.

    An islanded one follows its rows, since they decide its unserved load; but not in a model before version 6.
    """
    is_switched = overrides.in_service or ("is_islanded" in overrides.columns and has_connections(feeder))
    return list_switch_states(feeder, overrides.limit_rows) if is_switched else ()


def prepare_feeder(feeder: Feeder, overrides: FeederOverrides, settings: GridSettings) -> FeederCase:
    """Apply ``overrides`` to a stored ``feeder``."""
    switched = switch_feeder(feeder, list_case_states(feeder, overrides))
    return prepare_switched_feeder(feeder, switched, overrides, settings, lambda: analyze_jacobian(switched.circuit))


def prepare_switched_feeder(
    stored: Feeder,
    switched: Feeder,
    overrides: FeederOverrides,
    settings: GridSettings,
    get_pattern: Callable[[], SparsePattern],
) -> FeederCase:
    """Like ``prepare_feeder``, for a caller that keeps the ``switched`` feeder and the pattern of its Jacobian."""
    case = FeederCase(switched, apply_overrides(switched, overrides, settings))
    if switched is not stored:
        case = replace(case, live_state=_find_disconnections(stored, switched, overrides, settings))
    measured_mw = overrides.columns["measured_p_mw"][-1] if "measured_p_mw" in overrides.columns else np.nan
    if np.isnan(measured_mw) or not overrides.in_service:
        return case
    shed_fraction = np.nan_to_num(overrides.columns.get("shed_fraction", 0.0)).item()
    if shed_fraction > _LARGEST_MEASURED_SHED_FRACTION:
        warning = f"measured_p_mw is ignored, because the last result sheds {shed_fraction:.0%} of the load"
        return replace(case, live_state=replace(case.live_state or LiveState(), measurement_warning=warning))
    outputs = estimate_der_outputs(switched, case.conditions, overrides.columns)
    bus_voltage_pu = np.nan_to_num(overrides.columns.get("bus_voltage_pu", 0.0)).item() or 1.0
    solution = compute_load_scale(switched, case.conditions, outputs.kva, measured_mw, bus_voltage_pu, get_pattern())
    solution = solution and solution._replace(scale=solution.scale / (1 - shed_fraction))
    ratio = solution and find_implausible_load_ratio(switched, case.conditions, solution)
    scale = solution.scale if solution and not ratio else None
    warning = _describe_measurement(switched, outputs, measured_mw, scale, ratio)
    state = (
        _find_disconnections(stored, switched, overrides, settings, scale)
        if case.live_state and scale
        else case.live_state
    )
    state = replace(state or LiveState(), load_scale=scale, measurement_warning=warning)
    return FeederCase(switched, scale_consuming_loads(case.conditions, scale or 1.0), state)


def _describe_measurement(
    feeder: Feeder, outputs: DerOutputs, measured_mw: float, scale: float | None, load_ratio: float | None
) -> str:
    warnings, names = [], feeder.circuit.ders.name
    if outputs.is_impossible.any():
        warnings.append(f"measured_p_mw of {_join_names(names[outputs.is_impossible])} is ignored as beyond its rating")
    if scale is None:
        load = f"only {load_ratio:.3g} times the feeder's load" if load_ratio else "no load"
        warnings.append(
            f"measured_p_mw is ignored, because {load} draws {measured_mw:g} MW while the DERs deliver "
            f"{outputs.kva.real.sum() / 1e3:.4g} MW"
        )
    elif outputs.is_unknown.any():
        warnings.append(
            f"measured_p_mw takes {_join_names(names[outputs.is_unknown])} as idle, for lack of a last setpoint or "
            "their own measured_p_mw"
        )
    return "; ".join(warnings)


def _find_disconnections(
    stored: Feeder, switched: Feeder, overrides: FeederOverrides, settings: GridSettings, load_scale: float = 1.0
) -> LiveState:
    def find_newly_parked(name: str) -> BoolArray:
        is_parked = getattr(switched.topology, name)
        return is_parked & ~getattr(stored.topology, name) if stored.topology else is_parked

    is_load, is_der = map(find_newly_parked, ("is_parked_load", "is_parked_der"))
    conditions = apply_overrides(stored, replace(overrides, limit_rows=()), settings)
    load_kw = scale_consuming_loads(conditions, load_scale).load_kw[is_load]
    load_names = stored.circuit.loads.name[is_load][np.argsort(-load_kw, kind="stable")]
    names = [_join_names(each) for each in (load_names, stored.circuit.ders.name[is_der]) if len(each)]
    return LiveState(float(load_kw.sum()) / 1e3, "; ".join(names))


def _join_names(names: NameArray) -> str:
    remainder = f" and {len(names) - _LISTED_NAME_COUNT} more" if len(names) > _LISTED_NAME_COUNT else ""
    return ", ".join(name.decode() for name in names[:_LISTED_NAME_COUNT].tolist()) + remainder


def build_live_columns(states: Sequence[LiveState | None]) -> Columns:
    """Return the optional columns of boundaries.parquet."""
    return {
        "disconnected_mw": np.array([state.disconnected_mw if state else 0.0 for state in states], float),
        "load_scale": np.array([state and state.load_scale for state in states], float),
    }


def add_parked_rows(feeder: Feeder, tables: Tables) -> Tables:
    """Return ``tables`` with the rows that an earlier release omitted: those of de-energised DERs and devices."""
    if feeder.topology is None:
        return tables
    device_names, der_count = get_device_names(feeder.circuit), len(feeder.circuit.ders.name)
    idle_rows = {
        DERS.name: {"element": feeder.circuit.ders.name, "p_kw": np.zeros(der_count), "q_kvar": np.zeros(der_count)},
        DEVICES.name: {"element": device_names, "setting": feeder.conditions.device_setting},
    }
    masks = (feeder.topology.is_parked_der, np.isin(device_names, feeder.topology.absent_names))
    tables = dict(tables)
    for (name, rows), is_parked in zip(idle_rows.items(), masks, strict=True):
        is_added = is_parked & ~np.isin(rows["element"], tables[name]["element"])
        tables[name] = {column: np.append(tables[name][column], values[is_added]) for column, values in rows.items()}
    return tables


def describe_live_states(feeder_names: Sequence[str], states: Sequence[LiveState | None]) -> Iterator[str]:
    """Yield the warnings of a result's summary."""
    pairs = [(name, state) for name, state in zip(feeder_names, states, strict=True) if state]
    disconnected = sorted(
        (each for each in pairs if each[1].disconnected_elements), key=lambda x: -x[1].disconnected_mw
    )
    for name, state in disconnected[:_LISTED_FEEDER_COUNT]:
        amount = f"{state.disconnected_mw:.6g} MW of load, which this feeder does not serve"
        yield f"feeder {name}: open switches disconnect {amount}: {state.disconnected_elements}"
    if remainder := disconnected[_LISTED_FEEDER_COUNT:]:
        total_mw = sum(state.disconnected_mw for _, state in remainder)
        yield f"open switches disconnect {total_mw:.6g} MW of load in {len(remainder)} more feeders"
    warnings = [f"feeder {name}: {state.measurement_warning}" for name, state in pairs if state.measurement_warning]
    yield from warnings[:_LISTED_FEEDER_COUNT]
    if len(warnings) > _LISTED_FEEDER_COUNT:
        yield f"{len(warnings) - _LISTED_FEEDER_COUNT} more feeders have such a warning about their measured_p_mw"
