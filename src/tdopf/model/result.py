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
# The columns of one feeder's rows. The stored tables have a feeder column before these.
FEEDER_SCHEMAS: dict[str, Schema] = {
    "ders": {"element": bytes, "p_kw": float, "q_kvar": float},
    "devices": {"element": bytes, "setting": float},
    "nodes": {"node": bytes, "vm_pu": float, "va_deg": float},
}
LIMITS_SCHEMA: Schema = {"element": bytes, "limit": bytes, "value": float, "bound": float, "unit": bytes}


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
    voltage = nodes["vm_pu"] * np.exp(1j * np.radians(nodes["va_deg"]))
    return FeederSolution(voltage, ders["p_kw"], ders["q_kvar"], tables["devices"]["setting"])


def build_transmission_tables(header: GridHeader, solution: TransmissionSolution) -> Tables:
    buses, generator_bus = header.transmission.buses, header.transmission.generators.bus_index
    feeder_bus = find_bus_indices(buses, header.feeder_bus_numbers)
    return {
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


def build_transmission_solution(tables: Tables) -> TransmissionSolution:
    """Invert ``build_transmission_tables``; the rows must be in the grid's order."""
    buses, generators, boundaries = tables["buses"], tables["generators"], tables["boundaries"]
    return TransmissionSolution(
        voltage_pu=buses["vm_pu"],
        angle_deg=buses["va_deg"],
        price_per_mwh=buses["price_per_mwh"],
        generator_p_mw=generators["p_mw"],
        generator_q_mvar=generators["q_mvar"],
        boundary_p_mw=boundaries["p_mw"],
        boundary_q_mvar=boundaries["q_mvar"],
    )
