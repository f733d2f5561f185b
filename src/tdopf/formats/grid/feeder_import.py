"""The task that a subprocess runs for each feeder of a grid: import its model and apply its definition."""

import hashlib
from dataclasses import dataclass, replace
from functools import cache
from importlib.metadata import version
from pathlib import Path
from typing import TYPE_CHECKING

import numpy as np

from tdopf.filesystem.disk_cache import DiskCache
from tdopf.formats.codec import decode_value, encode_value
from tdopf.formats.grid.feeder_definition import DerCost, FeederDefinition, list_named_elements
from tdopf.formats.grid.model_blobs import MODEL_FORMAT_VERSION, encode_feeder
from tdopf.formats.opendss.script import ModelLocation, Script, read_script
from tdopf.formats.text import fold_engine_case
from tdopf.model.arrays import NameArray
from tdopf.model.conditions import compute_device_bounds, get_device_names
from tdopf.model.errors import InputError
from tdopf.model.feeder_limits import find_empty_bands, select_level_ports, set_port_limits
from tdopf.model.grid import Feeder

if TYPE_CHECKING:
    from tdopf.formats.opendss.conversion import ImportedCircuit

# The code that determines a feeder's blob, and whether its model is accepted.
_IMPORTER_PACKAGES = ("formats", "model", "verification")


@dataclass(frozen=True, slots=True)
class FeederTask:
    index: int
    definition: FeederDefinition
    known_source_digest: str | None
    disk_cache: DiskCache | None = None


@dataclass(frozen=True, slots=True)
class FeederBlob:
    index: int
    name: str
    source_digest: str  # Of everything that determines data.
    matched_elements: tuple[str, ...]  # The elements named by rows for all feeders that this feeder has.
    # The remaining fields keep their defaults if source_digest is the known one.
    data: bytes | None = None  # For decode_feeder.
    digest: str = ""  # SHA-256 of data.
    circuit_digest: str = ""  # A warm start stays valid while this is unchanged.
    node_count: int = 0
    der_count: int = 0
    warnings: tuple[str, ...] = ()


def import_feeder(task: FeederTask) -> FeederBlob:
    """Run the engine in this process, unless the feeder is unchanged or cached. Pass this to the process pool."""
    definition = task.definition
    script = read_script(ModelLocation(definition.tree, definition.model_path))
    source_digest = _compute_source_digest(definition, script)
    blob = FeederBlob(task.index, definition.parameters.name, source_digest, _match_named_rows(definition, script))
    if source_digest == task.known_source_digest:
        return blob
    if task.disk_cache and (entry := task.disk_cache.read_entry(source_digest)):
        return replace(decode_value(entry, FeederBlob), index=task.index)
    blob = _compile_feeder(blob, definition, script)
    if task.disk_cache:
        task.disk_cache.write_entry(source_digest, encode_value(blob))
    return blob


def _compile_feeder(blob: FeederBlob, definition: FeederDefinition, script: Script) -> FeederBlob:
    from tdopf.formats.opendss.conversion import convert_script  # Loads Numba and SciPy.

    imported = convert_script(script, definition.model_path)
    data = encode_feeder(feeder := _build_feeder(definition, imported, script))
    return replace(
        blob,
        data=data,
        digest=hashlib.sha256(data).hexdigest(),
        circuit_digest=hashlib.sha256(encode_value(feeder.circuit)).hexdigest(),
        node_count=len(imported.circuit.nodes.name),
        der_count=len(feeder.circuit.ders.name),
        warnings=imported.warnings,
    )


@cache
def _get_importer_version() -> str:
    paths = sorted(path for name in _IMPORTER_PACKAGES for path in (Path(__file__).parents[2] / name).rglob("*.py"))
    code_digest = hashlib.sha256(b"".join(map(Path.read_bytes, paths))).hexdigest()
    return f"{MODEL_FORMAT_VERSION} {version('tdopf')} {version('dss-python-backend')} {code_digest}"


def _compute_source_digest(definition: FeederDefinition, script: Script) -> str:
    tables = (definition.der_costs, definition.held_devices)
    rows = [sorted(rows.items()) for rules in tables for rows in (rules.own, rules.shared)]
    inputs = (_get_importer_version(), script.compute_digest(), definition.parameters, definition.settings, rows)
    return hashlib.sha256(encode_value(inputs)).hexdigest()


def _match_named_rows(definition: FeederDefinition, script: Script) -> tuple[str, ...]:
    """Refuse the feeder's rows for undefined elements, and return the defined elements of the rows for all feeders.

    A row for a disabled or de-energised element is valid, so that switching it off needs no change to the tables.
    """
    tables = (definition.der_costs, definition.held_devices)
    own = [(rules.source, element) for rules in tables for element in list_named_elements(rules.own)]
    shared = [element for rules in tables for element in list_named_elements(rules.shared)]
    defined = set(script.list_defined_names()) if own or shared else set()
    if problems := [f"{source}: unknown element {element!r}" for source, element in own if element not in defined]:
        raise InputError(*problems)
    return tuple(element for element in shared if element in defined)


def _build_feeder(definition: FeederDefinition, imported: "ImportedCircuit", script: Script) -> Feeder:
    from tdopf.model.switching import store_dormant_part  # Loads SciPy.

    parameters = definition.parameters
    circuit, conditions = imported.whole or (imported.circuit, imported.conditions)
    table_names = {
        fold_engine_case(name): name.lower() for name in script.list_defined_spellings() if not name.isascii()
    }

    def list_table_names(names: NameArray) -> list[str]:
        return [table_names.get(name.decode(), name.decode()) for name in names.tolist()]

    costs = [definition.der_costs.find_value(name, DerCost()) for name in list_table_names(circuit.ders.name)]
    is_held = [definition.held_devices.find_value(name, False) for name in list_table_names(get_device_names(circuit))]
    setting_min, setting_max = compute_device_bounds(
        circuit, conditions.device_setting, ~np.array(is_held, np.bool_), definition.settings
    )
    conditions = replace(
        conditions,
        der_cost_per_mwh=np.array([cost.per_mwh for cost in costs], np.float64),
        der_cost_per_mw2h=np.array([cost.per_mw2h for cost in costs], np.float64),
        voltage_min_pu=parameters.voltage_min_pu,
        voltage_max_pu=parameters.voltage_max_pu,
        voltage_margin_pu=parameters.voltage_margin_pu,
        ampacity_scale=parameters.ampacity_scale,
        device_setting_min=setting_min,
        device_setting_max=setting_max,
    )
    for level in (*parameters.shared_voltage_levels, *parameters.own_voltage_levels):
        is_selected = select_level_ports(circuit, level)
        if is_selected.any():
            conditions = set_port_limits(conditions, is_selected, (level.voltage_min_pu, level.voltage_max_pu))
        elif level in parameters.own_voltage_levels:
            raise InputError(
                f"voltage_levels: the feeder has no node from {level.min_kv:g} to {level.max_kv:g} kV line to line"
            )
    if problems := [f"voltage_levels: {problem}" for problem in find_empty_bands(circuit, conditions)]:
        raise InputError(*problems)
    feeder = Feeder(
        parameters.name, parameters.bus_number, parameters.source_ratio, circuit, conditions, imported.switching
    )
    if not imported.whole:
        return feeder
    return store_dormant_part(feeder, imported.circuit, imported.switching, imported.dormant_stub_count)
