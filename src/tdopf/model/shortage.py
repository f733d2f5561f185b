"""The opt-in policy under which load is shed and branches are overloaded; see docs/reference/shortages.md."""

from dataclasses import dataclass, replace
from enum import StrEnum

import numpy as np

from tdopf.model.arrays import ComplexArray
from tdopf.model.branch_ratings import RatingName, compute_end_limits, get_current_limits, select_undiminished_rating
from tdopf.model.transmission import Branches, Buses, TransmissionNetwork, compute_consumer_load

DEFAULT_LOST_LOAD_PRICE_PER_MWH, DEFAULT_RESERVE_PRICE_PER_MWH = 10_000.0, 850.0


class SheddingCause(StrEnum):
    CAPACITY = "capacity"  # The generators of the island are at their maximum.
    RAMP_LIMITS = "ramp_limits"
    OFFERS = "offers"  # The remaining generation costs more than the lost load.
    CONGESTION = "congestion"  # Limits of branches or DC lines separate the load from spare generation.
    VOLTAGE = "voltage"  # Voltage limits or a lack of reactive power do.
    FEEDER_LIMITS = "feeder_limits"  # The feeder's own limits; its bus could supply the load.
    ISLANDED = "islanded"  # Outages leave it without any generator.
    UNKNOWN = "unknown"  # The result has no prices.


@dataclass(frozen=True, slots=True)
class ShortagePolicy:
    lost_load_price_per_mwh: float = DEFAULT_LOST_LOAD_PRICE_PER_MWH
    reserve_price_per_mwh: float = DEFAULT_RESERVE_PRICE_PER_MWH
    # Of the larger of the excesses at a branch's two ends. If it is None, ratings are hard limits.
    branch_overload_price_per_mvah: float | None = None
    overload_rating: RatingName = "C"  # The hard limit of a priced overload. [security] selects it.


def compute_sheddable_load(buses: Buses) -> ComplexArray:
    """Return the load in MVA of which each bus can shed a fraction. It is 0 unless the bus's consumers draw P."""
    load_mva = compute_consumer_load(buses)
    return np.where(buses.in_service & (load_mva.real > 0), load_mva, 0)


def add_islanded_load(own: Buses, buses: Buses, shed_mva: ComplexArray | None) -> ComplexArray | None:
    """Add to ``shed_mva`` the whole load of each of ``buses`` that is de-energised, unlike in the model ``own``."""
    islanded_mva = compute_sheddable_load(replace(buses, in_service=own.in_service & ~buses.in_service))
    return islanded_mva + (0 if shed_mva is None else shed_mva) if islanded_mva.any() else shed_mva


def select_overload_ratings(branches: Branches, policy: ShortagePolicy | None) -> Branches:
    """Return ``branches`` with the hard limits of the intact network. A flow above their own rating is priced."""
    if policy is None or policy.branch_overload_price_per_mvah is None:
        return branches
    emergency = select_undiminished_rating(branches, policy.overload_rating)
    is_higher = compute_end_limits(emergency).min(axis=1) > compute_end_limits(branches).min(axis=1)
    currents = np.where(is_higher[:, None], get_current_limits(emergency), get_current_limits(branches))
    return replace(
        branches,
        rating_mva=np.where(is_higher, emergency.rating_mva, branches.rating_mva),
        max_mva_per_pu=currents if np.isfinite(currents).any() else None,
    )


def subtract_shed_load(network: TransmissionNetwork, shed_mva: ComplexArray | None) -> TransmissionNetwork:
    """Return ``network`` with the bus loads that are served."""
    if shed_mva is None:
        return network
    buses, branches = network.buses, network.branches
    if branches.bus_load_mva is not None:
        fraction = np.divide(shed_mva.real, buses.load_mw, out=np.zeros(len(shed_mva)), where=shed_mva != 0)
        ends = np.column_stack([branches.from_index, branches.to_index])
        branches = replace(branches, bus_load_mva=branches.bus_load_mva * (1 - fraction[ends]))
    buses = replace(buses, load_mw=buses.load_mw - shed_mva.real, load_mvar=buses.load_mvar - shed_mva.imag)
    return replace(network, buses=buses, branches=branches)
