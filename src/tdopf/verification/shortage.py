"""The release check of shed load and of priced branch overloads."""

from collections.abc import Mapping

import numpy as np

from tdopf.model.arrays import FloatArray, IntegerArray
from tdopf.model.grid import GridHeader
from tdopf.model.result import EXCESS_SCHEMA, Columns, select_rows
from tdopf.model.result_tables import SHEDDING
from tdopf.model.shortage import SheddingCause, ShortagePolicy
from tdopf.model.solution import TransmissionSolution
from tdopf.model.transmission import TransmissionNetwork
from tdopf.verification.findings import (
    BINDING_TOLERANCE_FACTOR,
    TOLERANCE_PU,
    Elements,
    Findings,
    RowCollector,
    Violation,
)

_FRACTION_TOLERANCE = 1e-9
# The solver estimates a bus's supply voltage before the load is shed, which raises it.
_CERTAIN_SUPPLY_PU, _UNDERVOLTAGE_TOLERANCE_PU = 1.03, 0.01


def check_bus_shedding(findings: Findings, header: GridHeader, network: TransmissionNetwork, shedding: Columns) -> None:
    """Check the rows of ``shedding`` without a feeder. After a violation, they may name buses that do not exist."""
    policy, buses, rows = header.settings.shortage, network.buses, select_rows(shedding, shedding["feeder"] == b"")
    is_consumer = (buses.load_mw > 0) & (True if buses.is_internal is None else ~buses.is_internal)
    is_islanded = is_consumer & header.transmission.buses.in_service & ~buses.in_service & (policy is not None)
    index = np.flatnonzero(np.isin(buses.number, rows["bus"]) | is_islanded)
    names, violation_count = Elements(buses.number[index], "bus."), len(findings.violations)
    rows = findings.align_rows(SHEDDING.name, rows, names)
    if len(findings.violations) > violation_count:
        return
    if policy is None:
        findings.check_errors(names, "shedding_not_permitted", np.hypot(rows["p_mw"], rows["q_mvar"]), 0.0, "MVA")
    load_mw, load_mvar = np.where(is_consumer & buses.in_service | is_islanded, [buses.load_mw, buses.load_mvar], 0.0)[
        :, index
    ]
    bounds, tolerance = (np.zeros(len(index)), load_mw), TOLERANCE_PU * network.base_mva
    findings.check_bounds(names, "shed_p", rows["p_mw"], bounds, "MW", base=network.base_mva, list_binding=False)
    fraction = rows["fraction"].clip(is_islanded[index], 1)
    findings.check_errors(names, "shed_fraction", rows["fraction"] - fraction, _FRACTION_TOLERANCE, "")
    findings.check_errors(names, "shed_fraction", rows["p_mw"] - fraction * load_mw, tolerance, "MW")
    findings.check_errors(names, "power_factor", rows["q_mvar"] - fraction * load_mvar, tolerance, "Mvar")


def verify_feeder_shedding(
    header: GridHeader, shedding: Columns, shed_mva: Mapping[str, complex], base_mva: float
) -> list[Violation]:
    """Compare the feeders' rows of ``shedding`` with ``shed_mva``, which has each feeder whose fraction is not 0."""
    findings, stated = Findings(None), select_rows(shedding, shedding["feeder"] != b"")
    names = Elements(np.array([name.encode() for name in shed_mva], bytes), "feeder ")
    stated = findings.align_rows(SHEDDING.name, {"feeder": stated["feeder"]} | stated, names)
    if not findings.violations:
        bus_numbers = dict(zip(header.feeder_names, header.feeder_bus_numbers, strict=True))
        findings.check_errors(names, "bus_number", stated["bus"] - [bus_numbers[name] for name in shed_mva], 0, "")
        error = stated["p_mw"] + 1j * stated["q_mvar"] - np.array(list(shed_mva.values()))
        findings.check_errors(names, "shed_fraction", abs(error), TOLERANCE_PU * base_mva, "MVA")
    return findings.violations


def verify_undervoltages(
    header: GridHeader,
    network: TransmissionNetwork,
    solution: TransmissionSolution,
    feeder_bus: IntegerArray,
    added_pu: FloatArray,
) -> list[Violation]:
    """Refuse an undervoltage that is deeper than the idle feeder's at a bus that sheds load, and could have 1 pu.

    ``added_pu`` is each feeder's ``added_undervoltage_pu``.
    """
    if solution.shed_mva is None:
        return []
    buses = network.buses
    headroom_pu = (buses.voltage_max_pu - solution.voltage_pu)[buses.in_service].min()
    is_supplied = (solution.shed_mva.real > 0) & (solution.voltage_pu + headroom_pu > _CERTAIN_SUPPLY_PU)
    detail = "its bus sheds load, and its undervoltage is deeper than with idle DERs at a bus voltage of 1 pu"
    return [
        Violation(header.feeder_names[index], "limits", "emergency_limit", float(added_pu[index]), "pu", detail)
        for index in np.flatnonzero(is_supplied[feeder_bus] & (added_pu > _UNDERVOLTAGE_TOLERANCE_PU)).tolist()
    ]


def verify_causes(shedding: Columns) -> list[Violation]:
    unknown = {cause.decode(errors="replace") for cause in shedding["cause"].tolist()} - set(SheddingCause)
    return [Violation(None, SHEDDING.file_name, "cause", None, detail=f"{name!r} is no cause") for name in unknown]


def record_overloads(
    findings: Findings,
    names: Elements,
    flow_mva: FloatArray,
    normal_mva: FloatArray,
    emergency_mva: FloatArray,
    base_mva: float,
) -> tuple[FloatArray, Columns | None]:
    """Return the limits that must hold, and the overloaded branches in ``EXCESS_SCHEMA``. Arrays are [end, branch].

    An overload is listed at its larger end. Its rating counts as binding, unless the emergency rating does.
    """
    worst = (flow_mva - normal_mva).argmax(axis=0), np.arange(flow_mva.shape[1])
    is_overloaded = (flow_mva - normal_mva)[worst] > TOLERANCE_PU * base_mva
    if not is_overloaded.any():
        return normal_mva, None
    emergency_mva, rows = np.maximum(normal_mva, emergency_mva), RowCollector(EXCESS_SCHEMA)
    row = {"limit": "apparent_power_max", "value": flow_mva[worst], "bound": normal_mva[worst], "unit": "MVA"}
    emergency = {"emergency_bound": emergency_mva[worst], "exceeds_emergency": np.zeros_like(is_overloaded)}
    rows.add_rows(names, np.flatnonzero(is_overloaded), **row, **emergency)
    is_at_emergency = (flow_mva - emergency_mva).max(axis=0) / base_mva >= -BINDING_TOLERANCE_FACTOR * TOLERANCE_PU
    findings.binding_rows.add_rows(names, np.flatnonzero(is_overloaded & ~is_at_emergency), **row)
    return np.where(is_overloaded, emergency_mva, normal_mva), rows.get_columns()


def compute_penalty_cost(
    policy: ShortagePolicy | None, unserved_mw: float, overloads: Columns | None, shortfall_mw: float
) -> float:
    """Return the price in $/h of shed load, of the ``overloads`` of ``record_overloads``, and of missing reserve."""
    if policy is None:
        return 0.0
    excess_mva = float((overloads["value"] - overloads["bound"]).sum()) if overloads else 0.0
    overload_cost = (policy.branch_overload_price_per_mvah or 0.0) * excess_mva
    return policy.lost_load_price_per_mwh * unserved_mw + overload_cost + policy.reserve_price_per_mwh * shortfall_mw
