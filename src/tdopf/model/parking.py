"""The de-energised loads, DERs and devices of a switched feeder, which keep their indices. See switching.py."""

from dataclasses import replace
from typing import Any

import numpy as np

from tdopf.model.arrays import BoolArray, IndexArray, NameArray
from tdopf.model.circuit import GROUND, AdmittanceElements, Ders, Loads, Regulator, SwitchedCapacitor
from tdopf.model.circuit_parts import select_part
from tdopf.model.grid import DER_BOUND_FIELDS, FeederConditions, Topology

_IMPEDANCE_MODEL = 2


def create_parked_elements(template: AdmittanceElements, names: NameArray, node: int) -> AdmittanceElements:
    """Return an element without admittance for each parked device."""
    return replace(
        select_part(template, np.zeros(len(template.name), np.bool_)),
        name=names,
        offset=np.arange(len(names) + 1, dtype=np.int32),
        node=np.full(len(names), node, np.int32),
        admittance=np.zeros(len(names), np.complex128),
    )


def move_regulator(regulator: Regulator, node_index: IndexArray, parking_node: int | None) -> Regulator:
    if parking_node is None:
        return replace(regulator, winding_port=node_index[regulator.winding_port])
    terms, port = np.zeros((3, 1, 1), np.complex128), np.array([[parking_node, GROUND]], np.int32)
    return replace(regulator, winding_port=port, admittance_terms=terms, rated_terms=terms[:, :0].copy())


def move_capacitor(capacitor: SwitchedCapacitor, _: IndexArray, parking_node: int | None) -> SwitchedCapacitor:
    if parking_node is None:
        return capacitor
    return replace(capacitor, admittance_by_setting=np.zeros((len(capacitor.admittance_by_setting), 1, 1), complex))


def _park_ports(part: Loads | Ders, is_parked: BoolArray, node: int) -> IndexArray:
    return np.where(is_parked.repeat(np.diff(part.offset))[:, None], np.array([node, GROUND], np.int32), part.port)


def park_loads(loads: Loads, is_parked: BoolArray, node: int) -> Loads:
    model = np.where(is_parked, _IMPEDANCE_MODEL, loads.model)  # It has no jump that the solver must respect.
    return replace(loads, port=_park_ports(loads, is_parked, node), model=model, is_open=loads.is_open | is_parked)


def park_ders(ders: Ders, is_parked: BoolArray, node: int) -> Ders:
    return replace(ders, port=_park_ports(ders, is_parked, node), is_balanced=ders.is_balanced & ~is_parked)


def park_conditions(conditions: FeederConditions, topology: Topology, is_parked_device: BoolArray) -> FeederConditions:
    parked_values: dict[str, tuple[BoolArray, Any]] = {
        **dict.fromkeys(("load_kw", "load_kvar"), (topology.is_parked_load, 0.0)),
        **dict.fromkeys(DER_BOUND_FIELDS, (topology.is_parked_der, 0.0)),
        **dict.fromkeys(("device_setting_min", "device_setting_max"), (is_parked_device, conditions.device_setting)),
    }
    changes: dict[str, Any] = {name: np.where(*pair, getattr(conditions, name)) for name, pair in parked_values.items()}
    return replace(conditions, **changes)
