"""Conversion of the engine's loads, PV systems, generators and storage."""

from collections.abc import Iterator
from typing import NamedTuple

import numpy as np

from tdopf.formats.opendss.branches import NodeMap
from tdopf.formats.opendss.engine import Batch
from tdopf.formats.opendss.primitives import compute_offsets, encode_names, expand_counts
from tdopf.model.arrays import FloatArray, IndexArray
from tdopf.model.circuit import GROUND, DerKind, Ders, Loads

DER_KINDS = {"pvsystem": DerKind.PV_SYSTEM, "generator": DerKind.GENERATOR, "storage": DerKind.STORAGE}

_WYE_CONNECTION = 0
_VARIABLE_STATUS = 0
_NO_STORAGE = {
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
    second = np.where(batch.get_integers("conn")[owner] == _WYE_CONNECTION, count - 1, (phase + 1) % count)
    conductors = compute_offsets(conductor_count)[owner, None] + np.column_stack([phase, second])
    return node_map.index[batch.get_nodes()[conductors]]


def read_loads(batch: Batch, node_map: NodeMap, load_multiplier: float) -> LoadData:
    phase_count, model = batch.get_integers("phases"), batch.get_integers("model")
    offset, port = compute_offsets(phase_count), _read_ports(batch, node_map)
    is_rated_line_to_line = (batch.get_integers("conn") == _WYE_CONNECTION) & np.isin(phase_count, (2, 3))
    rated_kv = batch.get_floats("kv") / np.where(is_rated_line_to_line, np.sqrt(3), 1)
    parameters = np.zeros((len(batch), 7))
    parameters[:, 0] = np.where(model == 4, batch.get_floats("cvrwatts"), 0)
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
    p_factor = np.where(batch.get_integers("status") == _VARIABLE_STATUS, load_multiplier, 1)
    q_factor = np.where(np.isin(model, (6, 7)), 1, p_factor)
    return LoadData(loads, batch.get_floats("kw") * p_factor, batch.get_floats("kvar") * q_factor)


def _read_der_ratings(batch: Batch) -> dict[str, FloatArray | float]:
    """Return the floating-point fields of ``Ders`` for one class."""
    read = batch.get_floats
    if batch.class_name == "generator":
        q_min, q_max = read("minkvar"), read("maxkvar")
        is_mirrored = q_min == -q_max  # The default limits of -2 x kvar and 2 x kvar are reversed if kvar is negative.
        return _NO_STORAGE | {
            "rating_kva": np.inf,
            "q_min_kvar": np.where(is_mirrored, 0.0 - np.abs(q_max), q_min),
            "q_max_kvar": np.where(is_mirrored, np.abs(q_max), q_max),
            "nominal_kw": read("kw"),
            "p_cap_kw": np.inf,
        }
    inverter = {"rating_kva": read("kva"), "q_min_kvar": 0.0 - read("kvarmaxabs"), "q_max_kvar": read("kvarmax")}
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


def find_load_problems(data: LoadData) -> Iterator[str]:
    loads, load_kw, load_kvar = data
    for index in np.flatnonzero(~np.isfinite(load_kw + load_kvar)):
        yield f"{loads.name[index].decode()}: kW={load_kw[index]} and kvar={load_kvar[index]} must be finite"
    for index in np.flatnonzero(~(loads.rated_voltage_pu > 0)):
        yield f"{loads.name[index].decode()}: kV must be positive"
    for index in np.flatnonzero(~(loads.vmin_pu <= loads.vmax_pu)):
        yield f"{loads.name[index].decode()}: vminpu={loads.vmin_pu[index]} exceeds vmaxpu={loads.vmax_pu[index]}"


def find_der_problems(ders: Ders) -> Iterator[str]:
    for index in np.flatnonzero(~(ders.q_min_kvar <= ders.q_max_kvar)):
        minimum, maximum = ders.q_min_kvar[index], ders.q_max_kvar[index]
        yield f"{ders.name[index].decode()}: the minimum of {minimum} kvar exceeds the maximum of {maximum} kvar"
    for field in ("rating_kva", "nominal_kw", "p_cap_kw", "capacity_kwh", "stored_kwh", "reserve_kwh"):
        values = getattr(ders, field)
        for index in np.flatnonzero(~(values >= 0)):
            yield f"{ders.name[index].decode()}: {field} is {values[index]}, but must be at least 0"
    for name, values in (("%EffCharge", ders.charge_efficiency), ("%EffDischarge", ders.discharge_efficiency)):
        for index in np.flatnonzero(~((values > 0) & (values <= 1))):
            yield f"{ders.name[index].decode()}: {name}={100 * values[index]:g} must be above 0 and at most 100"
