"""Which buses an outage de-energises, and which generators and DC lines stop with them."""

from dataclasses import dataclass, replace

import numpy as np

from tdopf.model.arrays import BoolArray, IntegerArray
from tdopf.model.contingency import Outage
from tdopf.model.islands import label_islands
from tdopf.model.transmission import TransmissionNetwork
from tdopf.solver.contingency.sources import Sources


@dataclass(frozen=True, slots=True)
class AffectedIsland:
    """An AC island of the intact network, after an outage. Every flag is false outside it."""

    label: int
    is_energised: BoolArray  # Per bus. These buses are connected.
    is_lost: BoolArray
    is_stopped: BoolArray  # Per source.


class Topology:
    def __init__(self, network: TransmissionNetwork, sources: Sources, bus_island: IntegerArray) -> None:
        """``network`` has no DC lines; their converters are among ``sources``."""
        self._network, self._sources, self._island = network, sources, bus_island
        self._was_supplied = self._find_supplied_buses(self._island, sources.in_service)

    def list_affected_islands(self, outage: Outage) -> list[AffectedIsland]:
        """Return the island of ``outage``, and each other one in which a converter stops."""
        sources, is_available = self._sources, self._sources.in_service.copy()
        if outage.is_generator:
            is_available[outage.row], bus = False, sources.bus[outage.row]
            is_supplied = self._find_supplied_buses(self._island, is_available)
        else:
            if (branch_index := self._network.generators.branch_index) is not None:
                is_available[np.flatnonzero(branch_index == outage.row)] = False
            bus = self._network.branches.from_index[outage.row]
            is_supplied = self._open_branch(outage.row, is_available)
        is_lost = (self._was_supplied | (self._island == self._island[bus])) & ~is_supplied
        is_running = is_available & ~is_lost[sources.bus]
        is_running &= is_running[sources.other_end]
        is_stopped, source_island = sources.in_service & ~is_running, self._island[sources.bus]
        islands = []
        for label in np.union1d(source_island[is_stopped], self._island[bus]):
            buses, members = self._island == label, source_island == label
            islands.append(AffectedIsland(label, is_supplied & buses, ~is_supplied & buses, is_stopped & members))
        return islands

    def _open_branch(self, row: int, is_available: BoolArray) -> BoolArray:
        """Return the buses that stay supplied. Of two parts, the larger one survives if it is supplied by itself."""
        sources, branches = self._sources, self._network.branches
        in_service = branches.in_service.copy()
        in_service[row] = False
        part = label_islands(replace(self._network, branches=replace(branches, in_service=in_service)))
        ends = [branches.from_index[row], branches.to_index[row]]
        if part[ends[0]] == part[ends[1]]:
            is_unchanged = np.array_equal(is_available, sources.in_service)
            return self._was_supplied if is_unchanged else self._find_supplied_buses(part, is_available)
        ends.sort(key=lambda bus: -np.count_nonzero(part == part[bus]))
        for kept_bus, lost_bus in (ends, ends[::-1]):
            is_supplied = self._find_supplied_buses(part, is_available & (part[sources.bus] != part[lost_bus]))
            if is_supplied[kept_bus]:
                break
        return is_supplied

    def _find_supplied_buses(self, part: IntegerArray, is_available: BoolArray) -> BoolArray:
        """Return the buses whose ``part`` has a generator, or a converter that delivers from a supplied part.

        A part whose loads and fixed sources are a net infeed supplies itself, if another source takes the slack.
        """
        sources = self._sources
        source_part, is_supplied = part[sources.bus], np.zeros(part.max() + 1, bool)
        is_inverter = ~sources.is_generator & (sources.p_mw >= 0) & is_available & is_available[sources.other_end]
        fixed_mw = np.bincount(source_part, sources.p_mw * (sources.is_fixed & is_available), len(is_supplied))
        has_infeed = np.bincount(part, self._network.buses.load_mw) < fixed_mw
        is_new = (sources.is_generator & (sources.reserve_mw[0] > 0)) | has_infeed[source_part]
        is_new &= ~sources.is_fixed & is_available & is_available[sources.other_end]
        while is_new.any():
            is_supplied[source_part[is_new]] = True
            is_new = is_inverter & is_supplied[source_part[sources.other_end]] & ~is_supplied[source_part]
        return is_supplied[part]
