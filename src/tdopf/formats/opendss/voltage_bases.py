"""Voltage bases for buses where the model assigns none, or one that does not fit."""

import numpy as np

from tdopf.formats.opendss.ders import DER_KINDS
from tdopf.formats.opendss.engine import Engine
from tdopf.formats.opendss.primitives import TRANSFORMER_CLASSES
from tdopf.formats.opendss.script import Script
from tdopf.formats.opendss.syntax import parse_parameters
from tdopf.model.arrays import BoolArray, ComplexArray, FloatArray, IndexArray, NameArray
from tdopf.model.circuit import GROUND

_FITTING_RANGE_PU = (0.75, 1.4)  # Of a no-load voltage, with room for regulators in series.
_LISTED_BASE_TOLERANCE = 0.1
_RATING_TOLERANCE = 0.01
_ENGINE_DEFAULT_BASES_KV = (0.208, 0.48, 12.47, 24.9, 34.5, 115.0, 230.0)


def find_nodes_without_base(base_kv: FloatArray, bus_index: IndexArray, no_load_kv: ComplexArray) -> BoolArray:
    """Mark the nodes of each bus at which no node's voltage is near the base."""
    low, high = _FITTING_RANGE_PU
    is_fitting = (np.abs(no_load_kv) > low * base_kv) & (np.abs(no_load_kv) < high * base_kv)
    return ~np.isin(bus_index, bus_index[is_fitting])


def find_default_bases(
    engine: Engine, script: Script, bus_index: IndexArray, section: IndexArray, base_kv: FloatArray
) -> BoolArray:
    """Mark the nodes whose base is only the engine's default: neither a command nor a rating in its section has it."""
    if any(line.startswith(("set ", "solve ")) and "voltagebases=" in line for line in script.commands):
        return np.zeros(len(bus_index), np.bool_)
    commands = (parse_parameters(line)[1:] for line in script.commands if line.startswith("setkvbase "))
    stated_buses = {item.value.lower() for items in commands for item in items}
    is_default = np.array([bus not in stated_buses for bus in engine.get_bus_bases()])[bus_index]
    for batch in map(engine.get_batch, ("load", *DER_KINDS)):
        nodes, rated_kv = batch.get_nodes(), batch.get_floats("kv").repeat(batch.get_conductor_counts())
        is_rated = np.isclose(rated_kv, np.outer([1, np.sqrt(3), 2], base_kv[nodes]), _RATING_TOLERANCE).any(axis=0)
        is_default &= ~np.isin(section, section[nodes[is_rated & (nodes != GROUND)]])
    return is_default


def _convert_winding_rating(rated_kv: float, phase_count: int, nodes: IndexArray, no_load_kv: ComplexArray) -> float:
    """Return the line-to-ground base that corresponds to a winding's ``rated_kv``."""
    magnitudes = [0.0 if node == GROUND else abs(no_load_kv[node]) for node in nodes[:2]]
    is_line_to_line = phase_count > 1 or min(magnitudes) > 0.25 * max(magnitudes)
    return rated_kv / np.sqrt(3) if is_line_to_line else rated_kv


def _read_winding_bases(engine: Engine, section: IndexArray, no_load_kv: ComplexArray) -> list[dict[int, float]]:
    """Return, per transformer, the base in kV of each section that it connects."""
    transformers = []
    for batch in map(engine.get_batch, TRANSFORMER_CLASSES):
        for index, phase_count in enumerate(batch.get_integers("phases")):
            ratings = batch.select_object(index).get_float_arrays("kvs")
            terminals = batch.select_object(index).get_nodes().reshape(len(ratings), -1)
            transformers.append(
                {
                    section[nodes[nodes != GROUND][0]]: _convert_winding_rating(
                        rated_kv, phase_count, nodes, no_load_kv
                    )
                    for rated_kv, nodes in zip(ratings, terminals, strict=True)
                    if nodes.max() != GROUND
                }
            )
    return transformers


def infer_voltage_bases(
    engine: Engine, section: IndexArray, no_load_kv: ComplexArray, source_node: int, source_kv: float
) -> FloatArray:
    """Return, per node, the rating of the winding that feeds its section, or the model's listed base nearest to it."""
    listed_kv = engine.get_listed_bases()
    listed_kv = listed_kv[:0] if tuple(listed_kv) == _ENGINE_DEFAULT_BASES_KV else listed_kv / np.sqrt(3)
    transformers_by_section: dict[int, list[dict[int, float]]] = {}
    for windings in _read_winding_bases(engine, section, no_load_kv):
        for label in windings:
            transformers_by_section.setdefault(label, []).append(windings)
    section_kv = np.zeros(section.max() + 1)
    queue = [(section[source_node], source_kv)]
    for label, rated_kv in queue:
        if section_kv[label] == 0:
            distance = np.abs(listed_kv / rated_kv - 1)
            is_listed = distance.min(initial=np.inf) < _LISTED_BASE_TOLERANCE
            section_kv[label] = listed_kv[distance.argmin()] if is_listed else rated_kv
            queue += [item for windings in transformers_by_section.pop(label, []) for item in windings.items()]
    return section_kv[section]


def adopt_voltage_bases(kv_by_bus: dict[bytes, float], bus_names: NameArray, section: IndexArray) -> FloatArray:
    """Return, per node, the base of its bus in ``kv_by_bus``, else that of such a bus in its section, else 0."""
    known_kv, section_kv = np.array([kv_by_bus.get(name, 0.0) for name in bus_names.tolist()]), np.zeros(len(section))
    np.maximum.at(section_kv, section, known_kv)
    return np.where(known_kv > 0, known_kv, section_kv[section])
