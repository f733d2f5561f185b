"""The parts of bus shunts that end with the outage of a branch."""

from dataclasses import replace

import numpy as np

from tdopf.model.arrays import IntegerArray
from tdopf.model.transmission import TransmissionNetwork


def remove_branch_shunts(network: TransmissionNetwork, rows: IntegerArray) -> TransmissionNetwork:
    """Return ``network`` without the ``bus_shunt_mva`` of the branches ``rows``."""
    buses, branches = network.buses, network.branches
    if branches.bus_shunt_mva is None or not branches.bus_shunt_mva[rows].any():
        return network
    shunt_mva, remaining_mva = buses.shunt_mw + 1j * buses.shunt_mvar, branches.bus_shunt_mva.copy()
    np.subtract.at(
        shunt_mva, np.column_stack([branches.from_index[rows], branches.to_index[rows]]), remaining_mva[rows]
    )
    remaining_mva[rows] = 0
    return replace(
        network,
        buses=replace(buses, shunt_mw=shunt_mva.real.copy(), shunt_mvar=shunt_mva.imag.copy()),
        branches=replace(branches, bus_shunt_mva=remaining_mva),
    )
