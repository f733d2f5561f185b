"""Keeps the blobs that only a lost manifest or archive blob may name. See journal/collection-enlarged-a-loss.md.

Nothing tells these from garbage. The first collection that finds a loss therefore lists every stored blob that no
record names, expired or not. That list is kept for as long as the loss matters, and all later garbage is deleted.
"""

from collections.abc import Sequence
from contextlib import suppress

from msgspec import DecodeError, Struct, json, msgpack

from tdopf.cluster.catalog import keys
from tdopf.cluster.catalog.checksums import create_record_put, has_valid_checksum
from tdopf.cluster.catalog.grid_snapshot import GridSnapshot
from tdopf.cluster.catalog.references import ReferenceWalker
from tdopf.cluster.config.schema import Address
from tdopf.cluster.etcd.messages import Delete
from tdopf.cluster.runtime.clock_exchange import measure_time_bounds
from tdopf.cluster.runtime.clock_history import count_gap_seconds
from tdopf.cluster.runtime.context import ClusterContext
from tdopf.cluster.storage.digest import BlobRef
from tdopf.cluster.storage.messages import BlobNotFoundError, StorageError
from tdopf.cluster.storage.sweep import BlobSweep, DigestSet

# By lost blob: how long after its loss everything that it names has expired. None if only its own expiry ends the loss.
Losses = dict[BlobRef, float | None]


class Quarantine(Struct, frozen=True, tag_field="format", tag="quarantine/1"):
    detection_times: dict[str, float] = {}  # By the digest of each lost blob: a time by which it was lost.
    addresses: frozenset[Address] = frozenset()  # The storage nodes whose blobs were listed.
    digests: bytes = b""  # Concatenated.


async def read_quarantined_digests(
    context: ClusterContext, sweep: BlobSweep, grids: Sequence[GridSnapshot], losses: Losses
) -> bytes:
    """Return the concatenated digests that ``sweep`` must keep because of ``losses``, after updating their list."""
    item = await context.etcd.get(keys.QUARANTINE)
    if not losses:
        if item:
            await context.etcd.transact([], [Delete(keys.QUARANTINE)])
        return b""
    quarantine, own_digests = Quarantine(), DigestSet()
    if item and has_valid_checksum(item):
        with suppress(StorageError, DecodeError):  # A new list includes every needed blob of the old one.
            ref = json.decode(item.value, type=BlobRef)
            quarantine = msgpack.decode(await context.blobs.get(ref), type=Quarantine)
            own_digests.add_blobs([ref])
    now, clock_gaps = await measure_time_bounds(context)
    times = {ref.digest: min(quarantine.detection_times.get(ref.digest, now.latest), now.latest) for ref in losses}
    if not times.items() <= quarantine.detection_times.items() or not sweep.list_addresses() <= quarantine.addresses:
        digests = await _list_unnamed_digests(context, sweep, grids)
        quarantine = Quarantine(times, sweep.list_addresses(), digests.encode_digests())
        with suppress(StorageError):  # The next collection lists them again.
            ref = await context.blobs.put_using_reserve(msgpack.encode(quarantine))
            own_digests.add_blobs([ref])
            await context.etcd.transact([], [create_record_put(keys.QUARANTINE, ref)])

    def has_expired(ref: BlobRef) -> bool:
        period, start_time = losses[ref], times[ref.digest]
        age = now.earliest - start_time - count_gap_seconds(clock_gaps, start_time, now.earliest)
        return period is not None and age > period

    return own_digests.encode_digests() + (b"" if all(map(has_expired, losses)) else quarantine.digests)


async def _list_unnamed_digests(context: ClusterContext, sweep: BlobSweep, grids: Sequence[GridSnapshot]) -> DigestSet:
    stored, named = await sweep.list_stored_digests(), DigestSet()

    async def read_stored_blob(ref: BlobRef) -> bytes:
        if not stored.has_blob(ref):
            raise BlobNotFoundError(f"no storage node lists blob {ref.digest}")
        return await context.blobs.get(ref)

    for grid in grids:
        async for batch in ReferenceWalker(read_stored_blob, lists_expired=True).iterate_batches(grid):
            named.add_blobs(batch)
    stored.subtract_digests(named)
    return stored
