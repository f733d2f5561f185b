"""Whether a running etcd member needs a repair, as pure functions. See journal/decisions/etcd-repair.md."""

from collections import Counter
from collections.abc import Iterable, Mapping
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


class StoreSample(NamedTuple):
    """One member's database at the revision of a comparison. The last two fields are read only if hashes differ."""

    store_hash: StoreHash
    is_witness: bool = False  # It is no unverified copy of another member's database.
    content_digest: bytes = b""  # Of the keys and values at that revision, without the earlier ones.
    damaged_keys: frozenset[str] = frozenset()  # Of the records whose own checksum is wrong.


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


def find_corrupt_members(samples: Mapping[str, StoreSample], member_count: int) -> set[str]:
    """Return the members whose records fail more checksums than another's, or that a majority of witnesses outvotes."""
    damaged = {
        name
        for name, sample in samples.items()
        if any(other.damaged_keys < sample.damaged_keys for other in samples.values())
    }
    witness_hashes = [
        sample.store_hash for name, sample in samples.items() if sample.is_witness and name not in damaged
    ]
    return damaged | {
        name for name, sample in samples.items() if is_store_corrupt(sample.store_hash, witness_hashes, member_count)
    }


def find_sources(samples: Mapping[str, StoreSample], member_count: int) -> set[str]:
    """Return the members whose database another may copy. There is none while a difference is unexplained."""
    sources = samples.keys() - find_corrupt_members(samples, member_count)
    is_agreed = len({samples[name].content_digest for name in sources}) == 1
    return sources if is_agreed and len(samples) >= compute_majority(member_count) else set()


def find_disputed_copies(samples: Mapping[str, StoreSample], member_count: int) -> set[str]:
    """Return the unverified members that a witness contradicts, if nothing shows which side is intact."""
    if find_sources(samples, member_count):
        return set()
    witnessed = {sample.content_digest for sample in samples.values() if sample.is_witness}
    return {name for name, sample in samples.items() if not sample.is_witness and witnessed - {sample.content_digest}}


def is_store_verified(member_name: str, samples: Mapping[str, StoreSample], member_count: int) -> bool:
    """Return whether all members, or a majority of witnesses, have the hash that ``member_name`` has."""
    if member_name not in samples:
        return False
    agreeing = [sample for sample in samples.values() if sample.store_hash == samples[member_name].store_hash]
    witness_count = sum(sample.is_witness for sample in agreeing)
    return len(agreeing) == member_count or witness_count >= compute_majority(member_count)
