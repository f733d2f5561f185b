"""Conversion of the engine's loads, and of the connections of loads and DERs."""

from typing import NamedTuple

import numpy as np

from tdopf.formats.opendss.branches import NodeMap
from tdopf.formats.opendss.engine import WYE_CONNECTION, Batch
from tdopf.model.arrays import FloatArray, IndexArray, compute_offsets, encode_names, expand_counts
from tdopf.model.circuit import GROUND, Loads

VARIABLE_STATUS = 0  # A value of the property "status".


class LoadData(NamedTuple):
    loads: Loads
    load_kw: FloatArray
    load_kvar: FloatArray


def split_energised(batch: Batch, node_map: NodeMap) -> tuple[Batch, Batch]:
    """Return the elements of ``batch`` that touch an energised node, and the others."""
    owner, _ = expand_counts(batch.get_conductor_counts())
    is_energised = np.bincount(owner[node_map.index[batch.get_nodes()] != GROUND], minlength=len(batch)) > 0
    return batch.select_objects(is_energised), batch.select_objects(~is_energised)


def read_ports(batch: Batch, node_map: NodeMap) -> IndexArray:
    """Return one port per phase: to the last conductor in wye, and to the next conductor in delta."""
    conductor_count = batch.get_conductor_counts()
    owner, phase = expand_counts(batch.get_integers("phases"))
    count = conductor_count[owner]
    second = np.where(batch.get_integers("conn")[owner] == WYE_CONNECTION, count - 1, (phase + 1) % count)
    conductors = compute_offsets(conductor_count)[owner, None] + np.column_stack([phase, second])
    port = node_map.index[batch.get_nodes()[conductors]]
    return np.where(port[:, :1] == GROUND, port[:, ::-1], port)


def read_loads(batch: Batch, node_map: NodeMap, load_multiplier: float, open_names: tuple[str, ...]) -> LoadData:
    phase_count, model = batch.get_integers("phases"), batch.get_integers("model")
    port = read_ports(batch, node_map)
    is_energised = port[:, 0] != GROUND
    port_count = np.bincount(expand_counts(phase_count)[0][is_energised], minlength=len(batch))
    offset, port, fraction = compute_offsets(port_count), port[is_energised], port_count / phase_count
    is_rated_line_to_line = (batch.get_integers("conn") == WYE_CONNECTION) & np.isin(phase_count, (2, 3))
    rated_kv = batch.get_floats("kv") / np.where(is_rated_line_to_line, np.sqrt(3), 1)
    p_factor = np.where(batch.get_integers("status") == VARIABLE_STATUS, load_multiplier, 1)
    q_factor = np.where(np.isin(model, (6, 7)), 1, p_factor)
    parameters = np.zeros((len(batch), 7))
    parameters[:, 0] = np.where(model == 4, batch.get_floats("cvrwatts"), p_factor - q_factor)
    parameters[:, 1] = np.where(model == 4, batch.get_floats("cvrvars"), 0)
    parameters[model == 8] = batch.select_objects(model == 8).get_float_arrays("zipv").reshape(-1, 7)
    name = encode_names(batch.get_names())
    loads = Loads(
        name=name,
        offset=offset,
        port=port,
        model=model,
        rated_voltage_pu=rated_kv / node_map.nodes.base_kv[np.maximum.reduceat(port.max(axis=1), offset[:-1])],
        vlow_pu=batch.get_floats("vlowpu"),
        vmin_pu=batch.get_floats("vminpu"),
        vmax_pu=batch.get_floats("vmaxpu"),
        parameters=parameters,
        is_open=np.isin(name, encode_names(open_names)),
        energised_fraction=None if is_energised.all() else fraction,
    )
    return LoadData(loads, batch.get_floats("kw") * p_factor * fraction, batch.get_floats("kvar") * q_factor * fraction)


def find_neutral_impedances(loads: Batch) -> list[str]:
    """Return the loads that set Rneut on a neutral other than ground. The engine's iteration cancels that impedance."""
    loads = loads.select_objects((loads.get_floats("rneut") >= 0) & (loads.get_integers("conn") == WYE_CONNECTION))
    neutrals = loads.get_nodes()[compute_offsets(loads.get_conductor_counts())[1:] - 1]
    return loads.select_objects(neutrals != GROUND).get_names()
