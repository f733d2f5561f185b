"""The verdict on reserve requirements and interface limits that cannot be met.

The diagnosis would spread such a violation over the buses' balances, and so blame load that can be served.
"""

from collections.abc import Callable
from dataclasses import replace

import numpy as np

from tdopf.model.arrays import encode_names
from tdopf.model.reserves import compute_shortfalls
from tdopf.model.shortage import DEFAULT_LOST_LOAD_PRICE_PER_MWH, ShortagePolicy
from tdopf.model.solution import TransmissionSolution
from tdopf.model.transmission import TransmissionNetwork
from tdopf.model.violations import ViolatedLimits
from tdopf.solver.interface import ConvergenceError, InfeasibleError, MasterResult
from tdopf.solver.transmission.constraints.family import Violation
from tdopf.solver.transmission.constraints.interfaces import describe_excess
from tdopf.solver.transmission.constraints.reserves import describe_shortfall
from tdopf.verification.findings import TOLERANCE_PU
from tdopf.verification.interfaces import compute_interface_flows

_QUOTED_COUNT = 4
_PRICE_PER_LOST_LOAD_PRICE = 10.0  # So that load is shed first, where the grid permits that.


def explain_requirements(
    solve_network: Callable[[TransmissionNetwork], MasterResult],
    network: TransmissionNetwork,
    shortage: ShortagePolicy | None,
    error: InfeasibleError,
) -> InfeasibleError:
    """Return the verdict of ``network`` with priced requirements: their violations, or the other causes."""
    reserves, interfaces = network.reserves, network.interfaces
    has_hard_reserves = reserves is not None and reserves.shortfall_price_per_mwh is None
    if not has_hard_reserves and interfaces is None:
        return error
    price = DEFAULT_LOST_LOAD_PRICE_PER_MWH
    if shortage:
        price = _PRICE_PER_LOST_LOAD_PRICE * shortage.lost_load_price_per_mwh
    if reserves and has_hard_reserves:
        reserves = replace(reserves, shortfall_price_per_mwh=price)
    interfaces = interfaces and replace(interfaces, excess_price_per_mwh=price)
    try:
        solution = solve_network(replace(network, reserves=reserves, interfaces=interfaces)).unpriced_solution
    except InfeasibleError as other:
        return other
    except ConvergenceError:
        return error
    if not (rows := sorted(_list_violations(network, solution), key=lambda row: -abs(row.value - row.bound))):
        return error
    descriptions, elements, limits, values, bounds, units = zip(*rows, strict=True)
    columns = encode_names(elements), encode_names(limits), np.array(values), np.array(bounds), encode_names(units)
    reason = "; ".join(descriptions[:_QUOTED_COUNT])
    return InfeasibleError(f"infeasible: {reason}", {"": ViolatedLimits(reason, *columns)})


def _list_violations(network: TransmissionNetwork, solution: TransmissionSolution) -> list[Violation]:
    rows, tolerance_mw = [], TOLERANCE_PU * network.base_mva
    if (reserves := network.reserves) and reserves.shortfall_price_per_mwh is None and solution.reserve_mw is not None:
        shortfall_mw = compute_shortfalls(reserves, solution.reserve_mw, tolerance_mw)
        rows += [describe_shortfall(reserves, zone, shortfall_mw[zone]) for zone in shortfall_mw.nonzero()[0].tolist()]
    if interfaces := network.interfaces:
        flow_mw = compute_interface_flows(network, solution)
        excess_mw = flow_mw - flow_mw.clip(interfaces.flow_min_mw, interfaces.flow_max_mw)
        indices = np.flatnonzero(abs(excess_mw) > tolerance_mw).tolist()
        rows += [describe_excess(interfaces, index, excess_mw[index]) for index in indices]
    return rows
