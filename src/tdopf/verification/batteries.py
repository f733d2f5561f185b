"""The release check of the transmission batteries' energy."""

import numpy as np

from tdopf.model.batteries import get_stored_energy
from tdopf.model.result import Columns
from tdopf.model.solution import TransmissionSolution
from tdopf.model.transmission import TransmissionNetwork
from tdopf.verification.findings import TOLERANCE_PU, Elements, Findings


def check_batteries(
    findings: Findings, network: TransmissionNetwork, solution: TransmissionSolution, rows: Columns
) -> None:
    """Check the aligned ``rows`` of batteries.parquet, and that the energy lasts for the setpoints and the awards."""
    batteries = network.batteries
    assert batteries is not None
    index, start_kwh = batteries.generator_index, get_stored_energy(batteries)
    names, kwh_per_mw = Elements(index + 1, "gen."), 1e3 * batteries.interval_hours
    p_mw, tolerance_kwh = solution.generator_p_mw[index], 2 * TOLERANCE_PU * network.base_mva * kwh_per_mw
    drawn_mw = p_mw.clip(0) / batteries.discharge_efficiency + p_mw.clip(max=0) * batteries.charge_efficiency
    end_kwh = start_kwh - kwh_per_mw * drawn_mw
    tolerance_kwh /= batteries.discharge_efficiency.min()
    findings.check_errors(names, "stored_kwh", rows["stored_kwh"] - start_kwh, tolerance_kwh, "kWh")
    findings.check_errors(names, "final_kwh", rows["final_kwh"] - end_kwh, tolerance_kwh, "kWh")
    excess_kwh = end_kwh - np.clip(end_kwh, np.minimum(batteries.min_stored_kwh, start_kwh), batteries.capacity_kwh)
    findings.check_errors(names, "stored_energy", excess_kwh, tolerance_kwh, "kWh")
    if solution.reserve_mw is not None:
        spare_mwh = (end_kwh - batteries.min_stored_kwh).clip(0) * batteries.discharge_efficiency / 1e3
        excess_mw = (solution.reserve_mw[index] - spare_mwh / batteries.reserve_hours).clip(0)
        findings.check_errors(names, "reserve_energy", excess_mw, 2 * TOLERANCE_PU * network.base_mva, "MW")
