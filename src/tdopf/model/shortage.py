"""The opt-in policy under which load is shed and branches are overloaded; see docs/shortages.md."""

from dataclasses import dataclass, replace

import numpy as np

from tdopf.model.arrays import ComplexArray, FloatArray
from tdopf.model.transmission import Branches, Buses, TransmissionNetwork, compute_consumer_load

DEFAULT_LOST_LOAD_PRICE_PER_MWH, DEFAULT_RESERVE_PRICE_PER_MWH = 10_000.0, 850.0
# The solver's price of a load's next MW rises linearly, by this fraction once all of it is shed. That makes the shed
# amounts unique. The term is in neither ``objective`` nor ``penalty_cost``.
LOST_LOAD_PRICE_SLOPE = 0.005


@dataclass(frozen=True, slots=True)
class ShortagePolicy:
    lost_load_price_per_mwh: float = DEFAULT_LOST_LOAD_PRICE_PER_MWH
    reserve_price_per_mwh: float = DEFAULT_RESERVE_PRICE_PER_MWH
    # Of the larger of the excesses at a branch's two ends. If it is None, ratings are hard limits.
    branch_overload_price_per_mvah: float | None = None


def compute_sheddable_load(buses: Buses) -> ComplexArray:
    """Return the load in MVA of which each bus can shed a fraction. It is 0 unless the bus's consumers draw P."""
    load_mva = compute_consumer_load(buses)
    return np.where(buses.in_service & (load_mva.real > 0), load_mva, 0)


def compute_sheddable_feeder_mw(load_kw: FloatArray) -> float:
    """Return the unserved MW of a feeder whose ``shed_fraction`` is 1: the nominal power of its consuming loads."""
    return float(np.maximum(load_kw, 0).sum()) / 1e3


def get_overload_limits(branches: Branches, policy: ShortagePolicy | None) -> FloatArray:
    """Return the hard limit in MVA of each branch of the intact network. A flow above ``rating_mva`` is priced."""
    return branches.rating_mva


def subtract_shed_load(network: TransmissionNetwork, shed_mva: ComplexArray | None) -> TransmissionNetwork:
    """Return ``network`` with the bus loads that are served."""
    if shed_mva is None:
        return network
    buses = network.buses
    served = replace(buses, load_mw=buses.load_mw - shed_mva.real, load_mvar=buses.load_mvar - shed_mva.imag)
    return replace(network, buses=served)
