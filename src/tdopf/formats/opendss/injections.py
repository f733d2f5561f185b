"""Conversion of the engine's loads, PV systems, generators and storage."""

from typing import NamedTuple

import numpy as np

from tdopf.formats.opendss.branches import NodeMap
from tdopf.formats.opendss.engine import WYE_CONNECTION, Batch
from tdopf.model.arrays import FloatArray, IndexArray, compute_offsets, encode_names, expand_counts
from tdopf.model.circuit import GROUND, DerKind, Ders, Loads

DER_KINDS = {"pvsystem": DerKind.PV_SYSTEM, "generator": DerKind.GENERATOR, "storage": DerKind.STORAGE}

_VARIABLE_STATUS = 0
_NO_STORAGE: dict[str, FloatArray | float] = {
    "capacity_kwh": 0.0,
    "stored_kwh": 0.0,
    "reserve_kwh": 0.0,
    "charge_efficiency": 1.0,
    "discharge_efficiency": 1.0,
}


class LoadData(NamedTuple):
    loads: Loads
    load_kw: FloatArray
    load_kvar: FloatArray


def split_energised(batch: Batch, node_map: NodeMap) -> tuple[Batch, Batch]:
    """Return the elements of ``batch`` that touch an energised node, and the others."""
    owner, _ = expand_counts(batch.get_conductor_counts())
    is_energised = np.bincount(owner[node_map.index[batch.get_nodes()] != GROUND], minlength=len(batch)) > 0
    return batch.select_objects(is_energised), batch.select_objects(~is_energised)


def _read_ports(batch: Batch, node_map: NodeMap) -> IndexArray:
    """Return one port per phase: to the last conductor in wye, and to the next conductor in delta."""
    conductor_count = batch.get_conductor_counts()
    owner, phase = expand_counts(batch.get_integers("phases"))
    count = conductor_count[owner]
    second = np.where(batch.get_integers("conn")[owner] == WYE_CONNECTION, count - 1, (phase + 1) % count)
    conductors = compute_offsets(conductor_count)[owner, None] + np.column_stack([phase, second])
    port = node_map.index[batch.get_nodes()[conductors]]
    return np.where(port[:, :1] == GROUND, port[:, ::-1], port)


def read_loads(batch: Batch, node_map: NodeMap, load_multiplier: float) -> LoadData:
    phase_count, model = batch.get_integers("phases"), batch.get_integers("model")
    offset, port = compute_offsets(phase_count), _read_ports(batch, node_map)
    is_rated_line_to_line = (batch.get_integers("conn") == WYE_CONNECTION) & np.isin(phase_count, (2, 3))
    rated_kv = batch.get_floats("kv") / np.where(is_rated_line_to_line, np.sqrt(3), 1)
    p_factor = np.where(batch.get_integers("status") == _VARIABLE_STATUS, load_multiplier, 1)
    q_factor = np.where(np.isin(model, (6, 7)), 1, p_factor)
    parameters = np.zeros((len(batch), 7))
    parameters[:, 0] = np.where(model == 4, batch.get_floats("cvrwatts"), p_factor - q_factor)
    parameters[:, 1] = np.where(model == 4, batch.get_floats("cvrvars"), 0)
    parameters[model == 8] = batch.select_objects(model == 8).get_float_arrays("zipv").reshape(-1, 7)
    loads = Loads(
        name=encode_names(batch.get_names()),
        offset=offset,
        port=port,
        model=model,
        rated_voltage_pu=rated_kv / node_map.nodes.base_kv[np.maximum.reduceat(port.max(axis=1), offset[:-1])],
        vlow_pu=batch.get_floats("vlowpu"),
        vmin_pu=batch.get_floats("vminpu"),
        vmax_pu=batch.get_floats("vmaxpu"),
        parameters=parameters,
    )
    return LoadData(loads, batch.get_floats("kw") * p_factor, batch.get_floats("kvar") * q_factor)


def find_neutral_impedances(loads: Batch) -> list[str]:
    """Return the loads that set Rneut on a neutral other than ground. The engine's iteration cancels that impedance."""
    loads = loads.select_objects((loads.get_floats("rneut") >= 0) & (loads.get_integers("conn") == WYE_CONNECTION))
    neutrals = loads.get_nodes()[compute_offsets(loads.get_conductor_counts())[1:] - 1]
    return loads.select_objects(neutrals != GROUND).get_names()


def read_generator_q_limits(batch: Batch) -> tuple[FloatArray, FloatArray]:
    """Order the default limits of -2 x kvar and 2 x kvar, which are reversed if kvar is negative."""
    q_min, q_max = batch.get_floats("minkvar"), batch.get_floats("maxkvar")
    is_reversed = (q_min == -q_max) & (q_min > 0)
    return np.where(is_reversed, q_max, q_min), np.where(is_reversed, q_min, q_max)


def _read_der_ratings(batch: Batch) -> dict[str, FloatArray | float]:
    """Return the floating-point fields of ``Ders`` for one class."""
    read = batch.get_floats
    if batch.class_name == "generator":
        q_min, q_max = read_generator_q_limits(batch)
        return _NO_STORAGE | {
            "rating_kva": np.inf,
            "q_min_kvar": q_min,
            "q_max_kvar": q_max,
            "nominal_kw": read("kw"),
            "p_cap_kw": np.inf,
        }
    inverter: dict[str, FloatArray | float] = {
        "rating_kva": read("kva"),
        "q_min_kvar": 0.0 - read("kvarmaxabs"),
        "q_max_kvar": read("kvarmax"),
    }
    if batch.class_name == "pvsystem":
        return {
            **_NO_STORAGE,
            **inverter,
            "nominal_kw": read("pmpp") * read("irradiance"),
            "p_cap_kw": np.minimum(read("pmpp") * read("%pmpp") / 100, read("kva")),
        }
    return {
        **inverter,
        "nominal_kw": read("kwrated"),
        "p_cap_kw": np.minimum(read("kwrated"), read("kva")),
        "capacity_kwh": read("kwhrated"),
        "stored_kwh": read("kwhstored"),
        "reserve_kwh": read("kwhrated") * read("%reserve") / 100,
        "charge_efficiency": read("%effcharge") / 100,
        "discharge_efficiency": read("%effdischarge") / 100,
    }


def read_ders(batches: list[Batch], node_map: NodeMap) -> Ders:
    ratings = [(_read_der_ratings(batch), len(batch)) for batch in batches]
    return Ders(
        name=encode_names([name for batch in batches for name in batch.get_names()]),
        offset=compute_offsets(np.concatenate([batch.get_integers("phases") for batch in batches])),
        port=np.concatenate([_read_ports(batch, node_map) for batch in batches]),
        kind=np.concatenate([np.full(len(batch), DER_KINDS[batch.class_name], np.int32) for batch in batches]),
        **{key: np.concatenate([np.full(count, fields[key]) for fields, count in ratings]) for key in ratings[0][0]},
    )
