"""Compares the members' databases, to find a corrupt one and those that may be copied."""

import asyncio
import hashlib
import logging
import statistics
import time
from collections.abc import Callable
from contextlib import suppress

import msgspec

from tdopf.cluster.config.directory import ClusterDirectory
from tdopf.cluster.config.schema import NodeConfig, Role, compute_majority
from tdopf.cluster.etcd.client import EtcdClient
from tdopf.cluster.etcd.directories import get_database_path, is_witness, mark_as_witness
from tdopf.cluster.etcd.member_client import MemberClient
from tdopf.cluster.etcd.messages import EtcdError, EtcdUnavailableError, Json, KeyValue
from tdopf.cluster.etcd.process import get_data_directory
from tdopf.cluster.etcd.recovery import survey_members
from tdopf.cluster.etcd.repair_plan import (
    Repair,
    StoreHash,
    StoreSample,
    find_corrupt_members,
    find_disputed_copies,
    find_sources,
    is_store_verified,
)
from tdopf.cluster.transport.client import RpcClient

logger = logging.getLogger(__name__)

_READ_TIMEOUT_SECONDS = 2.0
_MIN_INTERVAL_SECONDS = 0.5
# The sample of a database that lacks the compared revision. Neither value equals that of any other database.
_NO_CHECKSUM, _NO_DIGEST = -1, b"absent"


class StoreComparer:
    """``is_damaged`` returns whether a record's own checksum is wrong."""

    def __init__(
        self,
        directory: ClusterDirectory,
        rpc: RpcClient,
        etcd: EtcdClient,
        client: MemberClient,
        is_damaged: Callable[[KeyValue], bool],
    ) -> None:
        self._directory = directory
        self._rpc = rpc
        self._etcd = etcd
        self._client = client
        self._is_damaged = is_damaged

    async def find_sources(self, peers: list[NodeConfig], voter_count: int) -> set[str]:
        """Return the names of the ``peers`` whose database a stopped member may copy. Raise if there is none."""
        samples = await self._sample_stores(peers)
        if sources := find_sources(samples, voter_count):
            return sources
        if len(samples) < compute_majority(voter_count):
            raise EtcdError(f"only {len(samples)} members' databases could be compared before copying one")
        raise EtcdError(
            f"the databases of {', '.join(samples)} differ, and no checksum or majority shows which is intact"
        )

    async def wait_for_corruption(self, member: NodeConfig, interval_seconds: float) -> Repair:
        """Return once the database of the serving ``member`` is corrupt or a disputed copy, and others have a quorum.

        etcd's periodic check compares the same hashes, but its alarm makes every member refuse requests. A new
        database file is compared at once, and a comparison that settles nothing is repeated sooner.
        """
        data_directory = get_data_directory(self._directory, member.name)
        known_inode, next_time, delay_seconds = None, 0.0, _MIN_INTERVAL_SECONDS
        while True:
            with suppress(EtcdError, OSError):
                inode = get_database_path(data_directory).stat().st_ino
                if inode != known_inode or time.monotonic() >= next_time:
                    delay_seconds = min(
                        2 * delay_seconds if inode == known_inode else _MIN_INTERVAL_SECONDS, interval_seconds
                    )
                    known_inode, next_time = inode, time.monotonic() + delay_seconds
                    members = self._directory.get_config().get_nodes(Role.ETCD)
                    samples = await self._sample_stores(members)
                    if self._needs_replacement(member.name, samples, len(members)):
                        return Repair.REJOIN
                    if not is_witness(data_directory) and is_store_verified(member.name, samples, len(members)):
                        mark_as_witness(data_directory, inode)
                    if is_witness(data_directory) and len({sample.store_hash for sample in samples.values()}) == 1:
                        delay_seconds, next_time = _MIN_INTERVAL_SECONDS, time.monotonic() + interval_seconds
            await asyncio.sleep(min(_MIN_INTERVAL_SECONDS, interval_seconds))

    def _needs_replacement(self, member_name: str, samples: dict[str, StoreSample], member_count: int) -> bool:
        corrupt_names = find_corrupt_members(samples, member_count)
        details = {"node": member_name, "compared": sorted(samples), "corrupt": sorted(corrupt_names)}
        # Members stop one at a time, because each needs a quorum of the others.
        if len(samples) > compute_majority(member_count):
            if member_name == min(corrupt_names, default=None):
                logger.error("etcd member's database differs from a majority's, or fails a checksum", extra=details)
                return True
            # A copy would make a majority read return what only its source holds.
            if not corrupt_names and member_name == min(find_disputed_copies(samples, member_count), default=None):
                logger.error("etcd member's unverified database differs from a verified one", extra=details)
                return True
        if len({sample.content_digest for sample in samples.values()}) > 1:
            logger.error("the etcd members' databases differ", extra=details)
        return False

    async def _sample_stores(self, members: list[NodeConfig]) -> dict[str, StoreSample]:
        """Return a sample of each of ``members`` that serves, all at one revision."""
        if not (revisions := await self._read_revisions(members)):
            raise EtcdError(f"none of {', '.join(member.name for member in members)} serves")
        # A corrupt member may have applied a transaction that the others did not, or the reverse.
        revision = statistics.median_high(revisions.values())
        # After a second linearizable read, an intact member has applied that revision.
        later_revisions = await self._read_revisions([member for member in revisions if revisions[member] < revision])
        lagging_names = [member.name for member, value in later_revisions.items() if value < revision]
        revisions |= later_revisions
        samples: dict[str, StoreSample] = {}

        async def read_hash(member: NodeConfig) -> None:
            with suppress(EtcdError):
                samples[member.name] = StoreSample(await self._client.read_store_hash(member.address, revision))

        await asyncio.gather(*(read_hash(member) for member in revisions if revisions[member] >= revision))
        if len({sample.store_hash for sample in samples.values()}) > 1:
            sampled_members = [member for member in members if member.name in samples]
            await self._invalidate_caches(sampled_members)
            for member in sampled_members:
                samples[member.name] = await self._scan_store(member, revision, samples[member.name])
        if samples:
            compact_revision = max(sample.store_hash.compact_revision for sample in samples.values())
            damaged_keys = frozenset[str]().union(*(sample.damaged_keys for sample in samples.values()))
            lagging = StoreSample(StoreHash(compact_revision, _NO_CHECKSUM), False, _NO_DIGEST, damaged_keys)
            samples |= dict.fromkeys(lagging_names, lagging)
        # The flags are read last: a database that was a witness earlier may have been replaced before its hash.
        probes = (await survey_members(self._directory.get_config(), self._rpc, sorted(samples))).probes
        return {
            name: samples[name]._replace(is_witness=name in probes and probes[name].disk.is_witness)
            for name in sorted(samples)
        }

    async def _read_revisions(self, members: list[NodeConfig]) -> dict[NodeConfig, int]:
        """Return the revision of each of ``members`` that serves, as of a linearizable read or later."""
        revisions = {}

        async def read_revision(member: NodeConfig) -> None:
            if await self._etcd.is_member_serving(member.address, timeout=_READ_TIMEOUT_SECONDS):
                with suppress(EtcdError):
                    revisions[member] = (await self._client.read_status(member.address)).revision

        await asyncio.gather(*map(read_revision, members))
        return revisions

    async def _invalidate_caches(self, members: list[NodeConfig]) -> None:
        """Until it applies a put, a member reads the newest keys from a cache, which hides their damage in its file."""
        try:
            await self._etcd.put("etcd/compared", b"")
        except EtcdUnavailableError:
            raise
        except EtcdError:  # etcd refuses every put beyond its quota, and members must still rejoin.
            return
        for member in members:  # The scan is serializable, and only one member has acknowledged the put.
            if not await self._etcd.is_member_serving(member.address, timeout=_READ_TIMEOUT_SECONDS):
                raise EtcdUnavailableError(f"{member.name} stopped serving while its database was compared")

    async def _scan_store(self, member: NodeConfig, revision: int, sample: StoreSample) -> StoreSample:
        digest, damaged_keys = hashlib.sha256(), set()
        async for item in self._client.iterate_items(member.address, revision):
            digest.update(msgspec.json.encode(item, order="sorted"))
            if self._is_item_damaged(item):
                damaged_keys.add(item.get("key", ""))
        return sample._replace(content_digest=digest.digest(), damaged_keys=frozenset(damaged_keys))

    def _is_item_damaged(self, item: Json) -> bool:
        try:
            return self._is_damaged(KeyValue.from_json(item))
        except (KeyError, UnicodeDecodeError):  # Every key was written as a non-empty string.
            return True
