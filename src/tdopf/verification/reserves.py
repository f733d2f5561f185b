"""The release check of reserve awards and of the zones' requirements."""

import numpy as np

from tdopf.model.arrays import FloatArray
from tdopf.model.reserves import get_reserve_capacity
from tdopf.model.result import Columns
from tdopf.model.solution import TransmissionSolution
from tdopf.model.transmission import Reserves, TransmissionNetwork
from tdopf.model.unit_ranges import get_unit_capacity
from tdopf.verification.findings import TOLERANCE_PU, Elements, Findings


def check_reserves(
    findings: Findings, network: TransmissionNetwork, solution: TransmissionSolution, zones: Columns
) -> float:
    """Check the awards, and the aligned rows of reserve_zones.parquet. Return the zones' total shortfall in MW."""
    reserves, reserve_mw, base = network.reserves, solution.reserve_mw, network.base_mva
    assert reserves is not None
    assert reserve_mw is not None
    _check_awards(findings, network, reserves, solution.generator_p_mw, reserve_mw)
    names, tolerance = Elements(zones["zone"], "reserve."), TOLERANCE_PU * base
    total_mw = np.array([reserve_mw[is_member].sum() for is_member in reserves.is_member])
    required_mw = reserves.requirement_mw
    if reserves.shortfall_price_per_mwh is not None:
        required_mw = np.fmin(required_mw, total_mw)
    bounds = required_mw, np.full(len(total_mw), np.inf)
    findings.check_bounds(names, "reserve", total_mw, bounds, "MW", base=base, list_binding=False)
    shortfall_mw = reserves.requirement_mw - required_mw
    for column, expected_mw, factor in (
        ("requirement_mw", reserves.requirement_mw, 1),
        ("reserve_mw", total_mw, 1),
        ("shortfall_mw", shortfall_mw, 2),  # One within the tolerance is stated as 0.
    ):
        findings.check_errors(names, column, zones[column] - expected_mw, factor * tolerance, "MW")
    return float(zones["shortfall_mw"].sum())


def _check_awards(
    findings: Findings, network: TransmissionNetwork, reserves: Reserves, p_mw: FloatArray, reserve_mw: FloatArray
) -> None:
    generators, base = network.generators, network.base_mva
    names, is_offered = Elements(np.arange(len(p_mw)) + 1, "gen."), generators.in_service & reserves.is_member.any(0)
    headroom_mw = (get_reserve_capacity(network) - p_mw).clip(0)
    for quantity, upper_mw in (("reserve", reserves.max_mw), ("reserve_headroom", headroom_mw)):
        bounds = np.zeros(len(p_mw)), np.where(is_offered, upper_mw, 0.0)
        findings.check_bounds(names, quantity, reserve_mw, bounds, "MW", base=base, list_binding=False)
    for unit in generators.unit_ranges or ():
        rows = unit.generator_index
        bounds_mw = None, np.array([max(get_unit_capacity(unit) - p_mw[rows].sum(), 0.0)])
        total_mw, name = reserve_mw[rows].sum(keepdims=True), Elements(rows[:1] + 1, "gen.")
        findings.check_bounds(name, "unit_reserve_headroom", total_mw, bounds_mw, "MW", base=base, list_binding=False)
