"""The ratings of the wires of lines that a geometry or a spacing defines. The engine uses only the first wire's."""

from collections.abc import Iterator
from typing import NamedTuple

import numpy as np

from tdopf.formats.opendss.engine import Batch, Engine, Handle
from tdopf.formats.opendss.syntax import quote_text
from tdopf.model.arrays import ComplexArray, FloatArray, IntegerArray

_WIRE_PROPERTIES = {"wiredata": "wire", "cndata": "cncable", "tsdata": "tscable"}  # Those of a geometry, by class.
_ASSIGNMENT_EDIT_COUNT = 2  # Assigning a geometry counts as edits of "ratings" and then of "normamps".


class WireRatings(NamedTuple):
    """Of a group of lines with the same wires."""

    line_index: IntegerArray
    conductor_amps: FloatArray  # For each conductor of a terminal; infinite if its wire has no rating.
    neutral_amps: FloatArray  # For each wire that Kron reduction has removed, and that the conductors can overload.
    neutral_transfer: ComplexArray  # [neutral, conductor]: its current per ampere in each conductor.


class _Wire(NamedTuple):
    name: str  # Such as "wiredata.acsr".
    amps: float  # Not above 0 if it has no rating.
    emergency_amps: float


class _Construction(NamedTuple):
    layout_class: str  # "linegeometry" or "linespacing".
    layout: Handle
    wires: tuple[Handle, ...]
    conductor_count: int
    earth_ohm_m: float
    scale: float  # Set %Normal changes the rating of a line, but not those of its wires.


def read_wire_ratings(engine: Engine, lines: Batch) -> Iterator[WireRatings]:
    """Omit each line for which it or its geometry states ``normamps``, which then rates all of its conductors."""
    wire_by_handle = {
        handle: _Wire(name, amps, emergency_amps)
        for batch in map(engine.get_batch, _WIRE_PROPERTIES)
        for handle, name, amps, emergency_amps in zip(
            batch.handles, batch.get_names(), batch.get_floats("normamps"), batch.get_floats("emergamps"), strict=True
        )
    }
    if not wire_by_handle:
        return
    indices_by_construction: dict[_Construction, list[int]] = {}
    for index, construction in (*_list_geometry_lines(lines), *_list_spacing_lines(lines, wire_by_handle)):
        indices_by_construction.setdefault(construction, []).append(index)
    for construction, indices in indices_by_construction.items():
        wires, count = [wire_by_handle[handle] for handle in construction.wires], construction.conductor_count
        amps = np.array([construction.scale * wire.amps if wire.amps > 0 else np.inf for wire in wires])
        transfer = np.zeros((len(wires) - count, count), np.complex128)
        can_bind = np.isfinite(amps[count:])
        if can_bind.any():
            impedance = _read_unreduced_impedance(engine, construction, wires)
            transfer[:] = -np.linalg.solve(impedance[count:, count:], impedance[count:, :count])
            can_bind &= np.abs(transfer) @ amps[:count] > amps[count:]
        yield WireRatings(np.array(indices), amps[:count], amps[count:][can_bind], transfer[can_bind])


def _select_lines(lines: Batch, name: str) -> tuple[list[int], Batch, list[Handle]]:
    """Return the indices of the lines whose property ``name`` refers to an object, those lines and their objects."""
    references = lines.get_references(name)
    is_selected = np.array(list(map(bool, references)), np.bool_)
    return np.flatnonzero(is_selected).tolist(), lines.select_objects(is_selected), list(filter(None, references))


def _compute_scale(line_amps: float, inherited_amps: float) -> float:
    return line_amps / inherited_amps if min(line_amps, inherited_amps) > 0 else 1.0


def _list_geometry_lines(all_lines: Batch) -> Iterator[tuple[int, _Construction]]:
    indices, lines, handles = _select_lines(all_lines, "geometry")
    geometries = Batch("linegeometry", list(set(handles)))
    geometries = geometries.select_objects(geometries.get_edit_order("normamps") == 0)
    properties = zip(geometries.get_reference_arrays("wires"), geometries.get_floats("normamps").tolist(), strict=True)
    properties_by_handle = dict(zip(geometries.handles, properties, strict=True))
    is_inherited = lines.get_edit_order("normamps") <= lines.get_edit_order("geometry") + _ASSIGNMENT_EDIT_COUNT
    values = (lines.get_integers("phases").tolist(), *(lines.get_floats(name).tolist() for name in ("rho", "normamps")))
    for index, handle, inherits, count, rho, amps in zip(indices, handles, is_inherited, *values, strict=True):
        if inherits and handle in properties_by_handle:
            wires, geometry_amps = properties_by_handle[handle]
            yield index, _Construction("linegeometry", handle, wires, count, rho, _compute_scale(amps, geometry_amps))


def _list_spacing_lines(all_lines: Batch, wire_by_handle: dict[Handle, _Wire]) -> Iterator[tuple[int, _Construction]]:
    """When it computes such a line's impedance, the engine assigns "ratings", then the first wire's two ratings.

    If the line states any rating, it does not, and an unstated "normamps" is the last wire's.
    """
    indices, lines, handles = _select_lines(all_lines, "spacing")
    ratings_order, order, emergency_order = map(lines.get_edit_order, ("ratings", "normamps", "emergamps"))
    has_engine_order = (ratings_order > 0) & (order <= ratings_order + 1) & (order < emergency_order)
    counts, rho = lines.get_integers("phases").tolist(), lines.get_floats("rho").tolist()
    amps, emergency_amps = lines.get_floats("normamps").tolist(), lines.get_floats("emergamps").tolist()
    for row, wires in enumerate(lines.get_reference_arrays("wires")):
        if not wires or not all(wires):
            continue
        first = wire_by_handle[wires[0]]
        # A later edit can change the emergency rating, and Set %Normal the normal one.
        has_engine_value = amps[row] == first.amps or emergency_amps[row] == first.emergency_amps
        if order[row] == 0 or (has_engine_order[row] and has_engine_value):
            scale = _compute_scale(amps[row], first.amps) if order[row] else 1.0
            yield indices[row], _Construction("linespacing", handles[row], wires, counts[row], rho[row], scale)


def _read_unreduced_impedance(engine: Engine, construction: _Construction, wires: list[_Wire]) -> ComplexArray:
    """Define a geometry of the same wires without Kron reduction, which no line uses."""
    name = f"linegeometry.tdopf_unreduced_{engine.get_object_count('linegeometry')}"
    properties = [f"nconds={len(wires)} nphases={construction.conductor_count}"]
    if construction.layout_class == "linegeometry":  # A copy with like= would stay reduced.
        positions = [f"x={x!r} h={h!r} units={unit}" for x, h, unit in engine.get_wire_positions(construction.layout)]
    else:
        spacing_name = Batch("linespacing", [construction.layout]).get_names()[0].partition(".")[2]
        properties.append(f"spacing={quote_text(spacing_name)}")
        positions = [""] * len(wires)
    for number, (wire, position) in enumerate(zip(wires, positions, strict=True), 1):
        class_name, _, wire_name = wire.name.partition(".")
        properties.append(f"cond={number} {_WIRE_PROPERTIES[class_name]}={quote_text(wire_name)} {position}")
    engine.run_command(f"new {name} {' '.join(properties)}")
    return engine.compute_geometry_impedance(name, construction.earth_ohm_m)
