"""Conversion of the engine's PV systems, generators and storage."""

from dataclasses import fields
from typing import Any

import numpy as np

from tdopf.formats.opendss.branches import NodeMap
from tdopf.formats.opendss.engine import Batch, Engine, Handle
from tdopf.formats.opendss.injections import VARIABLE_STATUS, read_ports
from tdopf.model.arrays import BoolArray, FloatArray, compute_offsets, encode_names
from tdopf.model.circuit import DerKind, Ders
from tdopf.model.der_bounds import evaluate_curve
from tdopf.model.der_rules import NO_CURVE, DerRules, create_neutral_rules

DER_KINDS = {"pvsystem": DerKind.PV_SYSTEM, "generator": DerKind.GENERATOR, "storage": DerKind.STORAGE}
INVERTER_GENERATOR_MODEL = 7

# Per-DER fields of Ders and DerRules, by name.
_Fields = dict[str, Any]

_NO_STORAGE: _Fields = {
    "capacity_kwh": 0.0,
    "stored_kwh": 0.0,
    "reserve_kwh": 0.0,
    "charge_efficiency": 1.0,
    "discharge_efficiency": 1.0,
}
_ZERO_WHEN_OPEN = ("p_cap_kw", "q_min_kvar", "q_max_kvar", "idle_kw", "accepts_setpoints")


def read_curve(handle: Handle) -> FloatArray:
    """Return the [2, point] array of an XYCurve. Its shifts and scales do not apply to the DERs that use it."""
    curve = Batch("xycurve", [handle])
    xs, ys = curve.get_float_arrays("xarray"), curve.get_float_arrays("yarray")
    is_complete = len(xs) == len(ys) and curve.get_edit_order("xarray").any() == curve.get_edit_order("yarray").any()
    return np.array([xs, ys]) if is_complete else np.empty((2, 0))


def read_generator_q_limits(batch: Batch) -> tuple[FloatArray, FloatArray]:
    """Order the default limits of -2 x kvar and 2 x kvar, which are reversed if kvar is negative."""
    q_min, q_max = batch.get_floats("minkvar"), batch.get_floats("maxkvar")
    is_reversed = (q_min == -q_max) & (q_min > 0)
    return np.where(is_reversed, q_max, q_min), np.where(is_reversed, q_min, q_max)


def read_generator_ratings(batch: Batch) -> FloatArray:
    """Return the kVA that the model states. The engine's default of 1.2 x kW is no rating."""
    return np.where(batch.get_edit_order("kva") + batch.get_edit_order("mva") > 0, batch.get_floats("kva"), np.inf)


def find_q_thresholds(batch: Batch) -> BoolArray:
    """Mark the inverters whose Q needs a minimum P."""
    return (batch.get_floats("%pminnovars") > 0) | (batch.get_floats("%pminkvarmax") > 0)


def find_balanced_ders(batch: Batch) -> BoolArray:
    """Mark the DERs on which ``Balanced=yes`` has an effect in the engine."""
    is_balanced = (batch.get_integers("balanced") != 0) & (batch.get_integers("phases") == 3)
    if batch.class_name == "generator":
        is_balanced &= batch.get_integers("model") == INVERTER_GENERATOR_MODEL
    return is_balanced


def _read_generators(batch: Batch, generator_multiplier: float) -> _Fields:
    read = batch.get_floats
    q_min, q_max = read_generator_q_limits(batch)
    rating_kva = read_generator_ratings(batch)
    fuel_kwh = read("fuelkwh") * (read("%fuel") - read("%reserve")) / 100
    uses_fuel = batch.get_integers("usefuel") != 0
    can_run = ~uses_fuel | (fuel_kwh > 0)
    return _NO_STORAGE | {
        "rating_kva": rating_kva,
        "q_min_kvar": np.where(can_run, q_min, 0.0),
        "q_max_kvar": np.where(can_run, q_max, 0.0),
        "nominal_kw": read("kw") * np.where(batch.get_integers("status") == VARIABLE_STATUS, generator_multiplier, 1),
        "p_cap_kw": np.where(can_run, rating_kva, 0.0),
        "stored_kwh": np.maximum(fuel_kwh, 0.0) * uses_fuel,
        "rated_kw": read("kw"),
    }


def _read_pv_systems(batch: Batch) -> _Fields:
    read = batch.get_floats
    pmpp, kva, temperature = read("pmpp"), read("kva"), read("temperature")
    temperature_factor = np.ones(len(batch))
    for index, handle in enumerate(batch.get_references("p-tcurve")):
        if handle:
            temperature_factor[index] = max(evaluate_curve(read_curve(handle), temperature[index : index + 1])[0], 0)
    has_q = (read("kvarmax") > 0) | (read("kvarmaxabs") > 0)
    q_start_kw, q_full_kw = (np.maximum(read(name), 0) * pmpp / 100 * has_q for name in ("%pminnovars", "%pminkvarmax"))
    cut_out_kw = read("%cutout") * kva / 100
    return _NO_STORAGE | {
        "rating_kva": kva,
        "q_min_kvar": 0.0 - np.minimum(read("kvarmaxabs"), kva),
        "q_max_kvar": np.minimum(read("kvarmax"), kva),
        "nominal_kw": pmpp * read("irradiance") * temperature_factor,
        "p_cap_kw": np.minimum(pmpp * read("%pmpp") / 100, kva),
        "rated_kw": pmpp,
        "temperature_factor": temperature_factor,
        # Between the two thresholds the inverter's state depends on its history, which a forecast does not give.
        "cut_in_kw": np.maximum(read("%cutin") * kva / 100, cut_out_kw),
        "has_q_while_off": batch.get_integers("varfollowinverter") == 0,
        # The engine's proportional limit of Q starts at the cut-out power.
        "q_start_kw": np.maximum(q_start_kw, np.minimum(cut_out_kw, q_full_kw)),
        "q_full_kw": q_full_kw,
    }


def _read_storage(batch: Batch) -> _Fields:
    read = batch.get_floats
    rated_kw, capacity_kwh = read("kwrated"), read("kwhrated")
    has_q = ~find_q_thresholds(batch)  # The range of P includes zero, where such a unit has no Q.
    share = read("%kwrated") / 100  # The engine takes 0 as no limit.
    return {
        "rating_kva": read("kva"),
        "q_min_kvar": 0.0 - np.where(has_q, read("kvarmaxabs"), 0.0),
        "q_max_kvar": np.where(has_q, read("kvarmax"), 0.0),
        "nominal_kw": rated_kw,
        "p_cap_kw": np.minimum(rated_kw * np.where(share > 0, np.minimum(share, 1), 1), read("kva")),
        "capacity_kwh": capacity_kwh,
        "stored_kwh": read("kwhstored"),
        "reserve_kwh": capacity_kwh * read("%reserve") / 100,
        "charge_efficiency": read("%effcharge") / 100,
        "discharge_efficiency": read("%effdischarge") / 100,
        "rated_kw": rated_kw,
        "q_start_kw": np.where(has_q, 0.0, rated_kw * np.maximum(read("%pminnovars"), read("%pminkvarmax")) / 100),
        "idle_kw": rated_kw * read("%idlingkw") / 100,
    }


def _read_class(engine: Engine, batch: Batch, curve_indices: dict[Handle, int]) -> _Fields:
    """Return the per-DER arrays of one class, and add its efficiency curves to ``curve_indices``."""
    neutral = create_neutral_rules(len(batch))
    values = {field.name: getattr(neutral, field.name) for field in fields(DerRules)}
    del values["efficiency_curves"]
    if batch.class_name == "generator":
        values |= _read_generators(batch, engine.get_generator_multiplier())
        # After a time series with such a shape, the engine's generator delivers 1 kW in snapshot mode.
        has_actual_shape = engine.get_batch("loadshape").get_integers("useactual").any()
        # The constant-power model ignores Balanced.
        values["accepts_setpoints"] = ~find_balanced_ders(batch) & (not has_actual_shape)
    else:
        values |= _read_pv_systems(batch) if batch.class_name == "pvsystem" else _read_storage(batch)
        curves = batch.get_references("effcurve")
        indices = [curve_indices.setdefault(curve, len(curve_indices)) if curve else NO_CURVE for curve in curves]
        values["curve_index"] = np.array(indices, np.int32)
        # An inverter keeps the mode and the last power limit of such a control even after it is off or disabled.
        has_control = any(map(engine.get_object_count, ("invcontrol", "expcontrol")))
        has_power = values["p_cap_kw"] * values["temperature_factor"] > 0
        # Below the start of its proportional limit, the engine's inverter keeps whatever Q it had before.
        values["accepts_setpoints"] = has_power & (batch.get_floats("%pminkvarmax") <= 0) & (not has_control)
    return {name: np.full(len(batch), value) for name, value in values.items()}


def read_ders(engine: Engine, batches: list[Batch], node_map: NodeMap, open_names: tuple[str, ...]) -> Ders:
    curve_indices: dict[Handle, int] = {}
    classes = [_read_class(engine, batch, curve_indices) for batch in batches]
    values: _Fields = {name: np.concatenate([arrays[name] for arrays in classes]) for name in classes[0]}
    values["efficiency_curves"] = tuple(map(read_curve, curve_indices))
    names = encode_names([name for batch in batches for name in batch.get_names()])
    is_open = np.isin(names, encode_names(open_names))
    for field_name in _ZERO_WHEN_OPEN:
        values[field_name][is_open] = 0
    return Ders(
        name=names,
        offset=compute_offsets(np.concatenate([batch.get_integers("phases") for batch in batches])),
        port=np.concatenate([read_ports(batch, node_map) for batch in batches]),
        kind=np.concatenate([np.full(len(batch), DER_KINDS[batch.class_name], np.int32) for batch in batches]),
        is_balanced=np.concatenate([find_balanced_ders(batch) for batch in batches]),
        rules=DerRules(**{field.name: values.pop(field.name) for field in fields(DerRules)}),
        **values,
    )
