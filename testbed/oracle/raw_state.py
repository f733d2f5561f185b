"""The check of an imported RAW file against the file's own totals and solved state.

It reads the fields by position, and shares no code with the importer.
"""

import re
from dataclasses import dataclass

import numpy as np

from tdopf.model.solution import TransmissionSolution
from tdopf.model.transmission import find_bus_indices
from tdopf.verification.transmission import compute_branch_flows


@dataclass
class StoredCase:
    voltage_by_bus: dict[int, complex]
    generation_mva: list[tuple[int, complex]]  # The bus and output of each generator.
    load_mva: complex
    capacity_mw: float
    branch_count: int
    star_point_count: int


def read_stored_case(text):
    lines = [line for line in text.splitlines() if not line.startswith("@!")]
    lines = [re.sub("'[^']*'|\"[^\"]*\"", "text", line).partition("/")[0].strip() for line in lines]
    version = int(float(lines[0].replace(",", " ").split()[2]))
    sections = [
        [re.split(r"\s*,\s*|\s+", line) for line in section.splitlines() if line]
        for section in re.split(r"(?m)^[0Q]$", "\n".join(lines[3:] + ["0"] * 8))
    ]
    if version >= 34:
        _, buses, loads, _, generators, branches, switches, transformers, *_ = sections
    else:
        (buses, loads, _, generators, branches, transformers, *_), switches = sections, []
    winding_counts, index = [], 0
    while index < len(transformers):
        winding_counts.append(3 if int(transformers[index][2]) else 2)
        index += 2 + winding_counts[-1]
    status_index = 15 if version == 35 else 14
    return StoredCase(
        voltage_by_bus={int(row[0]): float(row[7]) * np.exp(1j * np.radians(float(row[8]))) for row in buses},
        generation_mva=[(int(row[0]), int(row[status_index]) * complex(*map(float, row[2:4]))) for row in generators],
        load_mva=sum(int(row[2]) * complex(*map(float, row[5:7])) for row in loads),
        capacity_mw=sum(float(row[status_index + 2]) for row in generators),
        branch_count=len(branches) + len(switches) + winding_counts.count(2) + 3 * winding_counts.count(3),
        star_point_count=winding_counts.count(3),
    )


def compute_stored_mismatch(network, case):
    """Return per bus the imbalance in MVA at the stored state, and the short-circuit MVA of the bus's branches.

    Their ratio is the error of a stored voltage, in per unit, that would explain the imbalance.
    """
    buses, branches = network.buses, network.branches
    voltage = np.array([case.voltage_by_bus.get(number, np.nan) for number in buses.number.tolist()], complex)
    closed = branches.in_service
    start, end = branches.from_index[closed], branches.to_index[closed]
    admittance = 1 / (branches.resistance_pu + 1j * branches.reactance_pu)[closed]
    ratio = (branches.tap_ratio * np.exp(1j * np.radians(branches.shift_deg)))[closed]
    for star_point in np.flatnonzero(np.isnan(voltage)):
        legs = end == star_point
        voltage[star_point] = (admittance * voltage[start] / ratio)[legs].sum() / (admittance[legs].sum() or 1)

    mismatch = buses.load_mw + 1j * buses.load_mvar + (buses.shunt_mw - 1j * buses.shunt_mvar) * np.abs(voltage) ** 2
    numbers, generation_mva = zip(*case.generation_mva, strict=True)
    np.subtract.at(mismatch, find_bus_indices(buses, numbers), generation_mva)
    solution = TransmissionSolution(np.abs(voltage), np.angle(voltage, deg=True), *np.empty((5, 0)))
    np.add.at(mismatch, np.array([branches.from_index, branches.to_index]), compute_branch_flows(network, solution))
    if (lines := network.dc_lines) is not None:
        demand_mva = np.array([lines.p_min_mw, lines.loss_mw - lines.p_min_mw]) - 1j * lines.q_min_mvar.T
        np.add.at(mismatch, np.array([lines.from_index, lines.to_index]), demand_mva * lines.in_service)
    strength = np.bincount(np.r_[start, end], np.tile(np.abs(admittance), 2), len(voltage)) * network.base_mva
    return mismatch * buses.in_service, np.maximum(strength, network.base_mva)
