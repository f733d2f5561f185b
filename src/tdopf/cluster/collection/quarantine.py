"""Keeps the blobs that only a lost manifest or archive blob may name. See journal/bugs/collection-enlarged-a-loss.md.

Nothing tells these from garbage. The first collection that finds a loss therefore lists every stored blob that no
record names, expired or not, and each one that the lost blob may share with a record. That list is kept for as long as
the loss matters, and all later garbage is deleted.

The records that etcd lost before a grid's restoration count as a lost archive: a kept etcd directory may have them.
"""

from collections.abc import Sequence
from contextlib import suppress

from msgspec import DecodeError, Struct, json, msgpack

from tdopf.cluster.catalog import keys
from tdopf.cluster.catalog.checksums import create_record_put, has_valid_checksum
from tdopf.cluster.catalog.grid_snapshot import GridSnapshot
from tdopf.cluster.catalog.records import CaseRecord
from tdopf.cluster.catalog.references import ReadBlob, ReferenceWalker
from tdopf.cluster.config.schema import Address
from tdopf.cluster.etcd.messages import Delete
from tdopf.cluster.runtime.clock_exchange import measure_time_bounds
from tdopf.cluster.runtime.clock_history import count_gap_seconds
from tdopf.cluster.runtime.context import ClusterContext
from tdopf.cluster.storage.digest import BlobRef
from tdopf.cluster.storage.messages import BlobNotFoundError, StorageError
from tdopf.cluster.storage.sweep import BlobSweep, DigestSet

# By lost blob: how long after its loss everything that it names has expired. None for a manifest.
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
        digests = await _list_uncertain_digests(context, sweep, grids, losses)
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


class _SharedBlobWalker(ReferenceWalker):
    """Collects the blobs that a lost one may name too. A result's manifest, tables and stripes are only its own."""

    def __init__(self, read_blob: ReadBlob, *, has_lost_cases: bool) -> None:
        super().__init__(read_blob, lists_expired=True)
        self._has_lost_cases = has_lost_cases
        self.shared_digests = DigestSet()

    async def list_case_blobs(self, case: CaseRecord) -> list[BlobRef]:
        if self._has_lost_cases:
            refs = (case.forecast, case.initial_state, case.violations, case.contingencies, case.submitted_forecast)
            self.shared_digests.add_blobs(filter(None, refs))
        return await super().list_case_blobs(case)

    def list_node_blobs(self, manifest: bytes) -> tuple[BlobRef, ...]:
        refs = super().list_node_blobs(manifest)
        if len(refs) > 1:
            self.shared_digests.add_blobs(refs[-1:])
        return refs

    async def list_model_blobs(self, ref: BlobRef) -> list[BlobRef]:
        self.shared_digests.add_blobs(refs := await super().list_model_blobs(ref))
        return refs


async def _list_uncertain_digests(
    context: ClusterContext, sweep: BlobSweep, grids: Sequence[GridSnapshot], losses: Losses
) -> DigestSet:
    stored, named = await sweep.list_stored_digests(), DigestSet()

    async def read_stored_blob(ref: BlobRef) -> bytes:
        if not stored.has_blob(ref):
            raise BlobNotFoundError(f"no storage node lists blob {ref.digest}")
        return await context.blobs.get(ref)

    walker = _SharedBlobWalker(read_stored_blob, has_lost_cases=any(each is not None for each in losses.values()))
    for grid in grids:
        async for batch in walker.iterate_batches(grid):
            named.add_blobs(batch)
    named.subtract_digests(walker.shared_digests)
    stored.subtract_digests(named)
    return stored
