"""Joins the batches of each machine's workers into one, for its relay. No I/O. See journal/decisions/fan-out.md."""

from collections import defaultdict
from collections.abc import Callable, Mapping, Set
from typing import NamedTuple

import numpy as np

from tdopf.cluster.config.schema import Address
from tdopf.model.arrays import IndexArray


class RelayGroup(NamedTuple):
    batches: Mapping[str, IndexArray]  # By worker. The other fields have the same order.
    feeder_indices: IndexArray  # The concatenated batches.
    addresses: list[Address]
    feeder_counts: list[int]


class Destinations(NamedTuple):
    batches: Mapping[str, IndexArray]  # By worker, for the workers that are called directly.
    groups: Mapping[str, RelayGroup]  # By relay.


class RelayPlanner:
    """A group is built again only when its workers change, so planning a round takes one step per machine."""

    def __init__(
        self,
        home_batches: Mapping[str, IndexArray],
        get_relay: Callable[[str], str | None],
        get_address: Callable[[str], Address],
    ) -> None:
        self._home_batches = home_batches
        self._get_address = get_address
        self._batches_by_relay: dict[str, dict[str, IndexArray]] = defaultdict(dict)
        for worker, indices in home_batches.items():
            if relay := get_relay(worker):
                self._batches_by_relay[relay][worker] = indices
        self._workers_without_relay = set(home_batches).difference(*self._batches_by_relay.values())
        self._groups: dict[tuple[str, frozenset[str]], RelayGroup] = {}  # By relay and omitted workers.

    def plan_destinations(self, batches: Mapping[str, IndexArray], excluded_nodes: Set[str]) -> Destinations:
        """Group the workers that are sent their home batch, unless they or their relay are in ``excluded_nodes``."""
        direct_workers = self._workers_without_relay | excluded_nodes
        if batches is not self._home_batches:
            workers = batches.keys() | self._home_batches.keys()
            direct_workers |= {
                worker for worker in workers if batches.get(worker) is not self._home_batches.get(worker)
            }
        groups = {}
        for relay, members in self._batches_by_relay.items():
            omitted = frozenset(members if relay in excluded_nodes else members.keys() & direct_workers)
            if len(omitted) < len(members):
                groups[relay] = self._get_group(relay, omitted)
            direct_workers |= omitted
        return Destinations({worker: batches[worker] for worker in sorted(direct_workers) if worker in batches}, groups)

    def _get_group(self, relay: str, omitted: frozenset[str]) -> RelayGroup:
        if (relay, omitted) not in self._groups:
            batches = {
                worker: batch for worker, batch in self._batches_by_relay[relay].items() if worker not in omitted
            }
            arrays = list(batches.values())
            self._groups[relay, omitted] = RelayGroup(
                batches, np.concatenate(arrays), list(map(self._get_address, batches)), list(map(len, arrays))
            )
        return self._groups[relay, omitted]
