"""The result tables of batteries, reserves and interfaces, whose limits depend on the forecast."""

import numpy as np

from tdopf.model.arrays import encode_names
from tdopf.model.batteries import advance_battery_energy, get_stored_energy
from tdopf.model.reserves import compute_shortfalls
from tdopf.model.result import Tables
from tdopf.model.result_tables import BATTERIES, INTERFACES, RESERVE_ZONES, RESERVES
from tdopf.model.solution import TransmissionSolution
from tdopf.model.transmission import TransmissionNetwork
from tdopf.verification.findings import TOLERANCE_PU
from tdopf.verification.interfaces import compute_interface_flows


def build_battery_tables(network: TransmissionNetwork, solution: TransmissionSolution) -> Tables:
    if (batteries := network.batteries) is None:
        return {}
    rows, stored_kwh = batteries.generator_index, get_stored_energy(batteries)
    final_kwh = advance_battery_energy(batteries, stored_kwh, solution.generator_p_mw[rows], batteries.interval_hours)
    limits = {"min_stored_kwh": batteries.min_stored_kwh, "capacity_kwh": batteries.capacity_kwh}
    return {BATTERIES.name: {"gen": rows.astype(int) + 1, "stored_kwh": stored_kwh, "final_kwh": final_kwh, **limits}}


def build_reserve_tables(network: TransmissionNetwork, solution: TransmissionSolution) -> Tables:
    if (reserves := network.reserves) is None or (reserve_mw := solution.reserve_mw) is None:
        return {}
    price = solution.prices.reserve_price if solution.prices else np.full(len(reserves.names), np.nan)
    # Without a requirement or an award, every price from 0 to the cheapest offer is valid.
    is_empty = (reserves.requirement_mw == 0) & (reserves.is_member @ reserve_mw <= TOLERANCE_PU * network.base_mva)
    zone_price = np.where(is_empty, np.nan, price)
    return {
        RESERVES.name: {
            "gen": np.arange(1, len(reserve_mw) + 1),
            "bus": network.buses.number[network.generators.bus_index],
            "reserve_mw": reserve_mw,
            "price_per_mwh": np.where(reserves.is_member, price[:, None], 0.0).sum(axis=0),
        },
        RESERVE_ZONES.name: {
            "zone": encode_names(reserves.names),
            "requirement_mw": reserves.requirement_mw,
            "reserve_mw": reserves.is_member @ reserve_mw,
            "shortfall_mw": compute_shortfalls(reserves, reserve_mw, TOLERANCE_PU * network.base_mva),
            "price_per_mwh": zone_price,
        },
    }


def build_interface_tables(network: TransmissionNetwork, solution: TransmissionSolution) -> Tables:
    if (interfaces := network.interfaces) is None:
        return {}
    price = solution.prices.interface_price if solution.prices else np.full(len(interfaces.names), np.nan)
    return {
        INTERFACES.name: {
            "interface": encode_names(interfaces.names),
            "p_mw": compute_interface_flows(network, solution),
            "flow_min_mw": np.where(np.isfinite(interfaces.flow_min_mw), interfaces.flow_min_mw, np.nan),
            "flow_max_mw": np.where(np.isfinite(interfaces.flow_max_mw), interfaces.flow_max_mw, np.nan),
            "shadow_price": abs(price),
        }
    }
