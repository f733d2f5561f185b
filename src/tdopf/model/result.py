"""The tables of a result, as arrays."""

import numpy as np

from tdopf.model.arrays import ComplexArray, encode_names
from tdopf.model.circuit import Circuit
from tdopf.model.conditions import get_device_names
from tdopf.model.grid import GridHeader
from tdopf.model.result_tables import (
    BATTERIES,
    BOUNDARIES,
    BUSES,
    DC_LINES,
    DERS,
    DEVICES,
    GENERATORS,
    INTERFACES,
    LIMITS,
    NODES,
    RESERVE_ZONES,
    RESERVES,
    SHEDDING,
    VIOLATIONS,
    ResultTable,
    Schema,
)
from tdopf.model.solution import FeederSolution, TransmissionSolution
from tdopf.model.transmission import Buses, find_bus_indices

Columns = dict[str, np.ndarray]  # Text is a NameArray.
Tables = dict[str, Columns]

LIMITS_SCHEMA, EXCESS_SCHEMA = LIMITS.required_schema, VIOLATIONS.required_schema
_DC_LINE_POWER_COLUMNS = ("p_from_mw", "p_to_mw", "q_from_mvar", "q_to_mvar")


def list_transmission_keys(header: GridHeader) -> dict[ResultTable, np.ndarray]:
    """Return the first column of each table that has one row for each element of the transmission network."""
    network = header.transmission
    keys = {
        BUSES: network.buses.number,
        GENERATORS: np.arange(1, len(network.generators.bus_index) + 1),
        BOUNDARIES: encode_names(header.feeder_names),
    }
    if network.dc_lines is not None:
        keys[DC_LINES] = np.arange(1, len(network.dc_lines.from_index) + 1)
    if network.reserves is not None:
        keys |= {RESERVES: keys[GENERATORS], RESERVE_ZONES: encode_names(network.reserves.names)}
    if network.batteries is not None:
        keys[BATTERIES] = keys[GENERATORS][network.batteries.generator_index]
    if network.interfaces is not None:
        keys[INTERFACES] = encode_names(network.interfaces.names)
    return keys


def list_feeder_keys(circuit: Circuit) -> dict[ResultTable, np.ndarray]:
    """Return the first column of the feeder's own rows in each of ``FEEDER_TABLES``."""
    return {DERS: circuit.ders.name, DEVICES: get_device_names(circuit), NODES: circuit.nodes.name}


def build_feeder_tables(circuit: Circuit, solution: FeederSolution) -> Tables:
    voltage = solution.voltage_pu
    return {
        "ders": {"element": circuit.ders.name, "p_kw": solution.der_p_kw, "q_kvar": solution.der_q_kvar},
        "devices": {"element": get_device_names(circuit), "setting": solution.device_setting},
        "nodes": {"node": circuit.nodes.name, "vm_pu": np.abs(voltage), "va_deg": np.angle(voltage, deg=True)},
    }


def build_feeder_solution(tables: Tables, shed_fraction: float = 0.0) -> FeederSolution:
    """Invert ``build_feeder_tables``; the rows must be in the circuit's order."""
    nodes, ders = tables["nodes"], tables["ders"]
    voltage, angle = np.empty(len(nodes["va_deg"]), np.complex128), nodes["va_deg"] * (np.pi / 180)
    voltage.real, voltage.imag = nodes["vm_pu"] * np.cos(angle), nodes["vm_pu"] * np.sin(angle)
    setting = tables["devices"]["setting"]
    return FeederSolution(voltage, ders["p_kw"], ders["q_kvar"], setting, shed_fraction=shed_fraction)


def build_transmission_tables(header: GridHeader, solution: TransmissionSolution) -> Tables:
    """Return those tables of ``list_transmission_keys`` that do not depend on the forecast."""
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


def build_bus_shedding(buses: Buses, shed_mva: ComplexArray | None) -> Columns:
    """Return the rows of shedding.parquet for the buses' own loads, without their causes."""
    shed_mva = np.zeros(0, complex) if shed_mva is None else shed_mva
    rows = np.flatnonzero(shed_mva)
    with np.errstate(divide="ignore", invalid="ignore"):
        fraction = shed_mva.real[rows] / buses.load_mw[rows]
    return {
        "bus": buses.number[rows],
        "p_mw": shed_mva.real[rows],
        "q_mvar": shed_mva.imag[rows],
        "feeder": np.zeros(len(rows), "S1"),
        "fraction": fraction.clip(max=1.0),
    }


def create_empty_columns(schema: Schema) -> Columns:
    return {name: np.empty(0, column_type) for name, column_type in schema.items()}


def select_rows(columns: Columns, rows: np.ndarray) -> Columns:
    return {name: values[rows] for name, values in columns.items()}


def get_shed_fractions(shedding: Columns | None) -> dict[str, float]:
    """Return ``shed_fraction`` of each feeder that has a row in shedding.parquet."""
    rows = zip(shedding["feeder"].tolist(), shedding["fraction"].tolist(), strict=True) if shedding else ()
    return {name.decode(errors="replace"): fraction for name, fraction in rows if name}


def _build_shed_load(bus_numbers: np.ndarray, shedding: Columns | None) -> ComplexArray | None:
    if shedding is None or not (is_own := shedding["feeder"] == b"").any():
        return None
    rows, shed_mva = select_rows(shedding, is_own), np.zeros(len(bus_numbers), complex)
    order = np.argsort(bus_numbers)
    shed_mva[order[np.searchsorted(bus_numbers, rows["bus"], sorter=order)]] = rows["p_mw"] + 1j * rows["q_mvar"]
    return shed_mva


def build_transmission_solution(tables: Tables) -> TransmissionSolution:
    """Invert ``build_transmission_tables`` and ``build_bus_shedding``.

    The former's rows must be in the grid's order, and the latter's buses must exist.
    """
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
        shed_mva=_build_shed_load(buses["bus"], tables.get(SHEDDING.name)),
        reserve_mw=tables.get(RESERVES.name, {}).get("reserve_mw"),
    )
