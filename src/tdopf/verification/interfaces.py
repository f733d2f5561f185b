"""The release check of interface limits."""

import numpy as np

from tdopf.model.arrays import FloatArray
from tdopf.model.result import Columns
from tdopf.model.solution import TransmissionSolution
from tdopf.model.transmission import TransmissionNetwork
from tdopf.verification.findings import TOLERANCE_PU, Elements, Findings
from tdopf.verification.transmission import compute_branch_flows


def compute_interface_flows(network: TransmissionNetwork, solution: TransmissionSolution) -> FloatArray:
    """Return each interface's MW: the signed sum of its branches' active power at their from ends."""
    interfaces = network.interfaces
    assert interfaces is not None
    from_mw = compute_branch_flows(network, solution)[0].real[interfaces.branch_index]
    return np.bincount(interfaces.interface_index, interfaces.sign * from_mw, len(interfaces.names)).astype(float)


def check_interfaces(
    findings: Findings, network: TransmissionNetwork, solution: TransmissionSolution, rows: Columns
) -> None:
    """Check the flows, and the aligned ``rows`` of interfaces.parquet, which have 0 for a null limit."""
    interfaces, base = network.interfaces, network.base_mva
    assert interfaces is not None
    names, flow_mw = Elements(rows["interface"], "interface."), compute_interface_flows(network, solution)
    findings.check_bounds(names, "flow", flow_mw, (interfaces.flow_min_mw, interfaces.flow_max_mw), "MW", base=base)
    for column, expected_mw in (
        ("p_mw", flow_mw),
        ("flow_min_mw", interfaces.flow_min_mw),
        ("flow_max_mw", interfaces.flow_max_mw),
    ):
        error_mw = rows[column] - np.nan_to_num(expected_mw, posinf=0.0, neginf=0.0)
        findings.check_errors(names, column, error_mw, TOLERANCE_PU * base, "MW")
