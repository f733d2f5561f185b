"""The tables of a result, as arrays."""

import numpy as np

from tdopf.model.arrays import encode_names
from tdopf.model.circuit import Circuit
from tdopf.model.conditions import get_device_names
from tdopf.model.grid import GridHeader
from tdopf.model.solution import FeederSolution, TransmissionSolution
from tdopf.model.transmission import find_bus_indices

Columns = dict[str, np.ndarray]  # Text is a NameArray.
Tables = dict[str, Columns]
Schema = dict[str, type]

TRANSMISSION_SCHEMAS: dict[str, Schema] = {
    "buses": {"bus": int, "vm_pu": float, "va_deg": float, "price_per_mwh": float},
    "generators": {"gen": int, "bus": int, "p_mw": float, "q_mvar": float, "vm_pu": float},
    "boundaries": {"feeder": bytes, "bus": int, "vm_pu": float, "p_mw": float, "q_mvar": float},
}
_DC_LINE_POWER_COLUMNS = ("p_from_mw", "p_to_mw", "q_from_mvar", "q_to_mvar")
_DC_LINE_SCHEMA: Schema = {
    "dcline": int,
    "from_bus": int,
    "to_bus": int,
    **dict.fromkeys(_DC_LINE_POWER_COLUMNS, float),
}
# The columns of one feeder's rows. The stored tables have a feeder column before these.
FEEDER_SCHEMAS: dict[str, Schema] = {
    "ders": {"element": bytes, "p_kw": float, "q_kvar": float},
    "devices": {"element": bytes, "setting": float},
    "nodes": {"node": bytes, "vm_pu": float, "va_deg": float},
}
LIMITS_SCHEMA: Schema = {"element": bytes, "limit": bytes, "value": float, "bound": float, "unit": bytes}
# The rows of one feeder in a degraded result's violations.parquet.
EXCESS_SCHEMA: Schema = LIMITS_SCHEMA | {"emergency_bound": float, "exceeds_emergency": bool}
# The last columns of buses.parquet, ders.parquet and limits.parquet. Earlier results lack them, and the digest and the
# release check do not cover them.
BUS_PRICE_SCHEMA: Schema = {"price_per_mvarh": float}
DER_PRICE_SCHEMA: Schema = {"price_per_mwh": float, "price_per_mvarh": float}
LIMIT_PRICE_SCHEMA: Schema = {"shadow_price": float, "feeder_shadow_price": float}


def get_transmission_schemas(has_dc_lines: bool) -> dict[str, Schema]:
    return TRANSMISSION_SCHEMAS | {"dc_lines": _DC_LINE_SCHEMA} if has_dc_lines else TRANSMISSION_SCHEMAS


def build_feeder_tables(circuit: Circuit, solution: FeederSolution) -> Tables:
    voltage = solution.voltage_pu
    return {
        "ders": {"element": circuit.ders.name, "p_kw": solution.der_p_kw, "q_kvar": solution.der_q_kvar},
        "devices": {"element": get_device_names(circuit), "setting": solution.device_setting},
        "nodes": {"node": circuit.nodes.name, "vm_pu": np.abs(voltage), "va_deg": np.angle(voltage, deg=True)},
    }


def build_feeder_solution(tables: Tables) -> FeederSolution:
    """Invert ``build_feeder_tables``; the rows must be in the circuit's order."""
    nodes, ders = tables["nodes"], tables["ders"]
    voltage, angle = np.empty(len(nodes["va_deg"]), np.complex128), nodes["va_deg"] * (np.pi / 180)
    voltage.real, voltage.imag = nodes["vm_pu"] * np.cos(angle), nodes["vm_pu"] * np.sin(angle)
    return FeederSolution(voltage, ders["p_kw"], ders["q_kvar"], tables["devices"]["setting"])


def build_transmission_tables(header: GridHeader, solution: TransmissionSolution) -> Tables:
    buses, generator_bus = header.transmission.buses, header.transmission.generators.bus_index
    feeder_bus = find_bus_indices(buses, header.feeder_bus_numbers)
    tables: Tables = {
        "buses": {
            "bus": buses.number,
            "vm_pu": solution.voltage_pu,
            "va_deg": solution.angle_deg,
            "price_per_mwh": solution.price_per_mwh,
        },
        "generators": {
            "gen": np.arange(1, len(generator_bus) + 1),
            "bus": buses.number[generator_bus],
            "p_mw": solution.generator_p_mw,
            "q_mvar": solution.generator_q_mvar,
            "vm_pu": solution.voltage_pu[generator_bus],
        },
        "boundaries": {
            "feeder": encode_names(header.feeder_names),
            "bus": buses.number[feeder_bus],
            "vm_pu": solution.voltage_pu[feeder_bus],
            "p_mw": solution.boundary_p_mw,
            "q_mvar": solution.boundary_q_mvar,
        },
    }
    if (lines := header.transmission.dc_lines) is not None and solution.dc_line_power is not None:
        tables["dc_lines"] = {
            "dcline": np.arange(1, len(lines.from_index) + 1),
            "from_bus": buses.number[lines.from_index],
            "to_bus": buses.number[lines.to_index],
            **dict(zip(_DC_LINE_POWER_COLUMNS, solution.dc_line_power.T, strict=True)),
        }
    return tables


def build_transmission_solution(tables: Tables) -> TransmissionSolution:
    """Invert ``build_transmission_tables``; the rows must be in the grid's order."""
    buses, generators, boundaries = tables["buses"], tables["generators"], tables["boundaries"]
    lines = tables.get("dc_lines")
    return TransmissionSolution(
        voltage_pu=buses["vm_pu"],
        angle_deg=buses["va_deg"],
        price_per_mwh=buses["price_per_mwh"],
        generator_p_mw=generators["p_mw"],
        generator_q_mvar=generators["q_mvar"],
        boundary_p_mw=boundaries["p_mw"],
        boundary_q_mvar=boundaries["q_mvar"],
        dc_line_power=np.column_stack([lines[name] for name in _DC_LINE_POWER_COLUMNS]) if lines else None,
    )
