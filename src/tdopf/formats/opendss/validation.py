"""Checks of a compiled model that need no solution, so that a bad value is reported by name, not as divergence."""

from collections.abc import Iterator

import numpy as np

from tdopf.formats.opendss import allow_list
from tdopf.formats.opendss.engine import Batch, Engine
from tdopf.formats.opendss.injections import read_generator_q_limits
from tdopf.formats.opendss.script import Script
from tdopf.model.arrays import BoolArray

_POSITIVE_PROPERTIES = {
    "vsource": ("basekv", "pu"),
    "load": ("kv",),
    "generator": ("kv",),
    "pvsystem": ("kv",),
    "storage": ("kv", "%effcharge", "%effdischarge"),
}
_NON_NEGATIVE_PROPERTIES = {
    "generator": ("kw",),
    "pvsystem": ("pmpp", "%pmpp", "irradiance", "kva", "kvarmax", "kvarmaxabs"),
    "storage": ("kwrated", "kva", "kwhrated", "kwhstored", "%reserve", "kvarmax", "kvarmaxabs"),
}


def find_model_problems(engine: Engine, script: Script) -> list[str]:
    if not engine.has_circuit():
        return ["the model has no 'New Circuit' command"]
    return [*_find_unsupported_features(engine, script), *_find_invalid_values(engine)]


def _find_unsupported_features(engine: Engine, script: Script) -> Iterator[str]:
    for class_name in allow_list.UNSUPPORTED_CLASSES:
        for name in engine.get_batch(class_name).get_names():
            yield f"{name}: class {class_name!r} is not supported; remove or disable the element"
    source_names = engine.get_batch("vsource").get_names()
    if len(source_names) != 1:
        yield f"a feeder needs exactly one enabled Vsource, but the model has {source_names}"
    if engine.is_positive_sequence():
        yield "Set CktModel=positive is not supported; give the multi-phase model"
    if (year := engine.get_year()) not in (0, 1):
        yield f"load growth with Set Year={year} is not supported; use Set LoadMult"
    shapes = engine.get_batch("loadshape")
    for name in shapes.select_objects(shapes.get_integers("useactual") != 0).get_names():
        if name in script.missing_shape_files:
            yield f"{script.missing_shape_files[name]}; with UseActual it sets the power of its loads"


def _describe_invalid(batch: Batch, is_valid: BoolArray, template: str, *values: np.ndarray) -> Iterator[str]:
    for name, index in zip(batch.select_objects(~is_valid).get_names(), np.flatnonzero(~is_valid), strict=True):
        yield f"{name}: {template.format(*(array[index] for array in values))}"


def _find_invalid_values(engine: Engine) -> Iterator[str]:
    batches = {class_name: engine.get_batch(class_name) for class_name in _POSITIVE_PROPERTIES}
    rules = ((_POSITIVE_PROPERTIES, np.greater, "above"), (_NON_NEGATIVE_PROPERTIES, np.greater_equal, "at least"))
    for class_name, batch in batches.items():
        for properties, compare, relation in rules:
            for name in properties.get(class_name, ()):
                values = batch.get_floats(name)
                is_valid = compare(values, 0) & np.isfinite(values)
                yield from _describe_invalid(batch, is_valid, f"{name}={{:g}} must be finite and {relation} 0", values)
    for name in ("%effcharge", "%effdischarge"):
        percent = batches["storage"].get_floats(name)
        yield from _describe_invalid(batches["storage"], percent <= 100, f"{name}={{:g}} exceeds 100", percent)
    q_min, q_max = read_generator_q_limits(batches["generator"])
    yield from _describe_invalid(
        batches["generator"], q_min <= q_max, "minkvar={:g} exceeds maxkvar={:g}", q_min, q_max
    )

    loads = batches["load"]
    kw, kvar, vmin, vmax = map(loads.get_floats, ("kw", "kvar", "vminpu", "vmaxpu"))
    yield from _describe_invalid(
        loads, np.isfinite(kw) & np.isfinite(kvar), "kw={:g} and kvar={:g} must be finite", kw, kvar
    )
    yield from _describe_invalid(loads, vmin <= vmax, "vminpu={:g} exceeds vmaxpu={:g}", vmin, vmax)
    phases = loads.get_integers("phases")  # More than three overrun a buffer in the engine.
    yield from _describe_invalid(loads, phases <= 3, "phases={} exceeds 3", phases)
    zip_loads = loads.select_objects(loads.get_integers("model") == 8)
    has_coefficients = zip_loads.get_float_arrays("zipv").reshape(-1, 7).any(axis=1)
    yield from _describe_invalid(zip_loads, np.asarray(has_coefficients), "model=8 needs ZIPV")
