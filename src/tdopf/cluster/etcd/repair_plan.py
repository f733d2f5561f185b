"""Whether a running etcd member needs a repair, as pure functions. See journal/etcd-repair.md."""

from collections import Counter
from collections.abc import Iterable
from enum import StrEnum
from typing import NamedTuple

from tdopf.cluster.config.schema import compute_majority


class Repair(StrEnum):
    RESTART = "restart"  # Keeps the log, and makes the leader drop the messages that it has queued for the member.
    REJOIN = "rejoin"  # Replaces the directory. While the others have no quorum of their own, it is a restart.


class LagSample(NamedTuple):
    """The indices of the last log entries that the member and the leader have applied."""

    member_index: int
    leader_index: int

    @property
    def lag(self) -> int:
        return self.leader_index - self.member_index


class StoreHash(NamedTuple):
    """etcd's checksum of every key and value from ``compact_revision`` to a requested revision."""

    compact_revision: int
    checksum: int


def has_caught_up(earlier: LagSample, later: LagSample) -> bool:
    return later.member_index >= earlier.leader_index


def plan_lag_repair(earlier: LagSample, later: LagSample, repair_count: int) -> Repair | None:
    """``repair_count`` repairs were made since the member last caught up. One that halves its lag needs none."""
    if has_caught_up(earlier, later) or later.lag <= earlier.lag / 2:
        return None
    return Repair.REJOIN if repair_count else Repair.RESTART


def should_have_leader(reachable_peer_count: int, member_count: int) -> bool:
    return 1 + reachable_peer_count >= compute_majority(member_count)


def is_store_corrupt(own_hash: StoreHash, peer_hashes: Iterable[StoreHash], member_count: int) -> bool:
    """Return whether a majority of all members agrees on another checksum of the same revisions."""
    counts = Counter(peer.checksum for peer in peer_hashes if peer.compact_revision == own_hash.compact_revision)
    del counts[own_hash.checksum]
    return max(counts.values(), default=0) >= compute_majority(member_count)
