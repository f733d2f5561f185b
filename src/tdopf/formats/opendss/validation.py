"""Checks of a compiled model that need no solution, so that a bad value is reported by name, not as divergence."""

from collections.abc import Iterator

import numpy as np

from tdopf.formats.opendss.ders import DER_KINDS, read_curve, read_generator_q_limits, read_generator_ratings
from tdopf.formats.opendss.engine import WYE_CONNECTION, Batch, Engine, is_terminal_open
from tdopf.formats.opendss.primitives import NETWORK_CLASSES
from tdopf.formats.opendss.script import Script
from tdopf.formats.opendss.syntax import parse_parameters
from tdopf.formats.opendss.treatments import CLASSES, Treatment, list_names
from tdopf.model.arrays import BoolArray, expand_counts
from tdopf.model.circuit import GROUND
from tdopf.model.der_bounds import MAX_STORAGE_DC_PU, evaluate_curve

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
    "storage": (
        "kwrated",
        "%kwrated",
        "kva",
        "kwhrated",
        "kwhstored",
        "%reserve",
        "%idlingkw",
        "kvarmax",
        "kvarmaxabs",
    ),
}
_GRID_FOLLOWING_MODE = 0
_DEFAULT_FREQUENCY_HZ = 60


def find_model_problems(engine: Engine, script: Script) -> list[str]:
    if not engine.has_circuit():
        return ["the model has no 'New Circuit' command"]
    return [
        *_find_unsupported_features(engine, script),
        *_find_invalid_values(engine),
        *_find_zero_taps(engine),
        *_find_arbitrary_settings(engine),
        *_find_unsupported_ders(engine),
        *_find_invalid_curves(engine),
    ]


def _find_unsupported_features(engine: Engine, script: Script) -> Iterator[str]:
    for class_name in list_names(CLASSES, Treatment.REFUSED):
        for name in engine.get_batch(class_name).get_names():
            yield f"{name}: class {class_name!r} is not supported; remove or disable the element"
    source_names = engine.get_batch("vsource").get_names()
    if len(source_names) != 1:
        yield f"a feeder needs exactly one enabled Vsource, but the model has {source_names}"
    yield from _find_frequency_mismatch(engine, script)
    if not 0 <= (multiplier := engine.get_generator_multiplier()) < np.inf:
        yield f"Set GenMult={multiplier:g} must be finite and at least 0"
    if engine.is_positive_sequence():
        yield "Set CktModel=positive is not supported; give the multi-phase model"
    if (year := engine.get_year()) not in (0, 1):
        yield f"load growth with Set Year={year} is not supported; use Set LoadMult"
    shapes = engine.get_batch("loadshape")
    for name in shapes.select_objects(shapes.get_integers("useactual") != 0).get_names():
        if name in script.missing_shape_files:
            yield f"{script.missing_shape_files[name]}; with UseActual it sets the power of its loads"


def _find_frequency_mismatch(engine: Engine, script: Script) -> Iterator[str]:
    sources, solution_hz = engine.get_batch("vsource"), engine.get_frequency()
    for name, source_hz in zip(sources.get_names(), sources.get_floats("frequency").tolist(), strict=True):
        if source_hz != solution_hz:
            base_hz = _infer_base_frequency(script, source_hz, solution_hz)
            yield (
                f"{name}: the source is at {source_hz:g} Hz but the solution at {solution_hz:g} Hz, so every voltage "
                f"is zero; put 'Set DefaultBaseFrequency={base_hz}' before 'New Circuit', and remove any other "
                "frequency that the source or a 'Set' or 'Solve' command states"
            )


def _infer_base_frequency(script: Script, source_hz: float, solution_hz: float) -> str:
    """Return the last base frequency that the model sets, else the one of its two frequencies that is no default."""
    options = (parse_parameters(command) for command in script.commands if command.startswith(("set ", "solve ")))
    if stated := [item for items in options for item in items if item.name.endswith("basefrequency")]:
        return stated[-1].format_value()
    is_harmonic = solution_hz >= 2 * source_hz
    return f"{source_hz if source_hz != _DEFAULT_FREQUENCY_HZ or is_harmonic else solution_hz:g}"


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
    kva = read_generator_ratings(batches["generator"])
    yield from _describe_invalid(
        batches["generator"],
        (kva > 0) & (q_min <= kva) & (q_max >= -kva),
        "kva={:g} must be above 0 and leave a Q from minkvar={:g} to maxkvar={:g}",
        kva,
        q_min,
        q_max,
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


def _find_zero_taps(engine: Engine) -> Iterator[str]:
    """The engine replaces a tap of 0 by 1e-4, and the resulting admittance's rounding error prevents convergence."""
    batch = engine.get_batch("transformer")
    owner, _ = expand_counts(batch.get_integers("windings"))
    is_valid = np.bincount(owner[batch.get_float_arrays("taps") == 0], minlength=len(batch)) == 0
    problem = "tap=0 is not supported; replace a series winding in its neutral position by a Line with switch=yes"
    yield from _describe_invalid(batch, is_valid, problem)


def list_control_names(engine: Engine) -> list[str]:
    """Return the enabled controls that move taps, capacitor steps or switches."""
    return [name for kind in ("regcontrol", "capcontrol", "swtcontrol") for name in engine.get_batch(kind).get_names()]


def _find_arbitrary_settings(engine: Engine) -> Iterator[str]:
    """An export restores only the devices whose controls are still enabled."""
    for name in sorted(engine.singular_control_names.difference(list_control_names(engine))):
        bank = min(engine.singular_capacitor_names)
        yield (
            f"{name} is disabled after a Solve with arbitrary voltages: {bank} has no closed step and nothing else at "
            f"its bus2, so the engine's matrix is singular; add 'Open {bank} 1' before that Solve"
        )


def list_singular_capacitors(engine: Engine) -> Iterator[str]:
    """Open steps have no admittance, unlike an open terminal. The engine reports no error for a singular matrix."""
    capacitors = engine.get_batch("capacitor")
    capacitors = capacitors.select_objects(capacitors.get_integers("conn") == WYE_CONNECTION)
    open_banks = [
        bank
        for bank in map(capacitors.select_object, range(len(capacitors)))
        if not bank.get_integer_arrays("states").any()
        and not any(is_terminal_open(bank.handles[0], terminal) for terminal in (1, 2))
        and set(bank.get_texts("bus2")[0].split(".")[1:]) != {"0"}
    ]
    if not open_banks:
        return
    engine.run_command("makebuslist")
    open_handles, used_nodes = {bank.handles[0] for bank in open_banks}, {GROUND}
    for batch in map(engine.get_batch, (*NETWORK_CLASSES, "vsource", "load", *DER_KINDS)):
        others = Batch(batch.class_name, [handle for handle in batch.handles if handle not in open_handles])
        used_nodes.update(others.get_nodes().tolist())
    for bank in open_banks:
        if not used_nodes.issuperset(bank.get_nodes().reshape(2, -1)[1].tolist()):
            yield from bank.get_names()


def _find_unsupported_ders(engine: Engine) -> Iterator[str]:
    for batch in map(engine.get_batch, DER_KINDS):
        if batch.class_name != "generator":
            is_following = batch.get_integers("controlmode") == _GRID_FOLLOWING_MODE
            yield from _describe_invalid(batch, is_following, "controlmode=gfm is not supported; use gfl")
    storage = engine.get_batch("storage")
    for name in ("%cutin", "%cutout"):
        percent = storage.get_floats(name)
        problem = f"{name}={{:g}} leaves a gap in the range of P, which is not supported; use {name}=0"
        yield from _describe_invalid(storage, percent <= 0, problem, percent)


def _find_invalid_curves(engine: Engine) -> Iterator[str]:
    for class_name, name in (("pvsystem", "effcurve"), ("pvsystem", "p-tcurve"), ("storage", "effcurve")):
        batch = engine.get_batch(class_name)
        references = batch.get_references(name)
        curves = {handle: read_curve(handle) for handle in references if handle}
        for index, handle in enumerate(references):
            if handle and (problem := _describe_curve_problem(curves[handle], class_name == "storage")):
                (element,), (curve,) = batch.select_object(index).get_names(), Batch("xycurve", [handle]).get_names()
                yield f"{element}: {name}={curve} {problem}"
        has_curve = np.array([bool(handle) for handle in references], np.bool_) & (name == "effcurve")
        yield from _describe_invalid(batch, ~has_curve | (batch.get_floats("kva") > 0), "effcurve needs kva above 0")


def _describe_curve_problem(points: np.ndarray, is_storage: bool) -> str | None:
    if not (points.size and np.isfinite(points).all() and (np.diff(points[0]) > 0).all()):
        return "must have finite points with ascending x"
    x = np.clip(np.append(points[0], [0, np.inf]), 0, MAX_STORAGE_DC_PU)
    if is_storage and evaluate_curve(points, x).min() <= 0:
        return f"must stay above 0 from x=0 to x={MAX_STORAGE_DC_PU:g}, where its end segments are extended"
    return None
