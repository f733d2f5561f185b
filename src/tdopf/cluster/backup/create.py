"""Backing up a cluster while it serves. It copies only the blobs of which the directory has no intact file."""

import asyncio
import itertools
from contextlib import suppress
from datetime import UTC, datetime

from msgspec.structs import replace

from tdopf.cluster.backup.directory import BackupDirectory
from tdopf.cluster.backup.report import BackupReport, ReportProgress, create_report
from tdopf.cluster.backup.snapshot import Snapshot, list_blobs
from tdopf.cluster.catalog import keys
from tdopf.cluster.catalog.changes import read_all_changes
from tdopf.cluster.catalog.errors import ConflictError, MetadataBehindError
from tdopf.cluster.catalog.grid_snapshot import GridSnapshot, read_grid_snapshots
from tdopf.cluster.catalog.grid_store import GridStore, decode_tombstone
from tdopf.cluster.catalog.marks import check_against_mark
from tdopf.cluster.catalog.named_tokens import read_current_named_tokens, revoke_digests
from tdopf.cluster.catalog.records import CaseRecord
from tdopf.cluster.catalog.references import ReferenceWalker
from tdopf.cluster.catalog.tokens import merge_revocations, read_revocations
from tdopf.cluster.config.directory import DIRECTORY_FORMAT_VERSION
from tdopf.cluster.runtime.clock_exchange import fetch_single_clock_history
from tdopf.cluster.runtime.context import ClusterContext
from tdopf.cluster.runtime.majority_context import MajorityContext
from tdopf.cluster.runtime.upgrade import GET_FORMAT_VERSION
from tdopf.cluster.storage.digest import BlobRef
from tdopf.cluster.storage.lookup import BlobLookup
from tdopf.cluster.storage.messages import QUERY_TIMEOUT_SECONDS, BlobNotFoundError, StorageUnavailableError
from tdopf.cluster.transport.tasks import map_concurrently
from tdopf.model.forecast_time import format_time

_CONCURRENT_COPIES = 2  # A forecast's transfers share the same disks and links.
_REFS_PER_LOOKUP = 100_000


class _ManifestWalker(ReferenceWalker):
    """Lists only the manifest of each case."""

    async def list_case_blobs(self, case: CaseRecord) -> list[BlobRef]:
        return [case.result] if case.result and not case.result_expired else []


class _BlobCopier:
    def __init__(self, context: ClusterContext, directory: BackupDirectory) -> None:
        self._context, self._directory = context, directory
        self._verified: set[BlobRef] = set()
        self._unlocated: list[BlobRef] = []
        # Not requested again until this is cleared: a manifest that arrived late would be copied without its blobs.
        self.absent_refs: set[BlobRef] = set()
        self.copied_bytes = 0
        self.repaired_files: list[str] = []

    async def read_essential_blob(self, ref: BlobRef) -> bytes:
        await self._copy_blob(ref, is_essential=True)
        return await self._read_blob(ref)

    async def copy_blobs(
        self, refs: set[BlobRef], essential_refs: set[BlobRef], report_progress: ReportProgress
    ) -> set[BlobRef]:
        """Return those of ``refs`` that neither the directory nor any reachable storage node has."""
        unverified, counter = refs - self._verified, itertools.count(1)
        self._unlocated = list(unverified)

        async def copy_if_found(ref: BlobRef) -> None:
            with suppress(BlobNotFoundError):
                await self._copy_blob(ref, is_essential=ref in essential_refs)
            report_progress(next(counter), len(unverified))

        await map_concurrently(copy_if_found, unverified, _CONCURRENT_COPIES)
        return refs - self._verified

    async def _copy_blob(self, ref: BlobRef, *, is_essential: bool) -> None:
        if paths := await asyncio.to_thread(self._directory.find_paths_to_write, ref, is_essential=is_essential):
            damaged_files = [str(path) for path in paths if path.exists()]
            await asyncio.to_thread(self._directory.write_blob, paths, await self._read_blob(ref))
            self.repaired_files += damaged_files
        self._verified.add(ref)

    async def _read_blob(self, ref: BlobRef) -> bytes:
        if (data := await asyncio.to_thread(self._directory.read_blob, ref)) is None:
            if ref in self.absent_refs:
                raise BlobNotFoundError(f"no reachable storage node has blob {ref.digest}")
            try:
                data = await self._context.blobs.get(ref)
            except (BlobNotFoundError, StorageUnavailableError) as error:
                self.absent_refs.add(ref)
                if isinstance(error, StorageUnavailableError):
                    await self._find_absent_refs()
                raise BlobNotFoundError(str(error)) from error
            self.copied_bytes += ref.size
        return data

    async def _find_absent_refs(self) -> None:
        """Ask for all remaining blobs at once, so that a node that does not answer costs one timeout, not one each."""
        unlocated, self._unlocated = self._unlocated, []
        for offset in range(0, len(unlocated), _REFS_PER_LOOKUP):
            refs = unlocated[offset : offset + _REFS_PER_LOOKUP]
            lookup = BlobLookup.query_nodes(self._context.config, self._context.rpc, refs)
            await lookup.wait_until_complete()
            self.absent_refs.update(ref for ref in refs if not lookup.holders[ref])


async def create_backup(
    context: ClusterContext, directory: BackupDirectory, report_progress: ReportProgress
) -> BackupReport:
    """Add a snapshot that has everything that the cluster had acknowledged when this was called.

    Garbage collection may delete a blob after the catalog was read. The catalog is then read again, and no longer needs
    that blob. One that two readings need, and that no reachable replica has, is omitted as lost.

    Raises ``MetadataBehindError`` if etcd has lost data of a grid, after adding a snapshot of the other grids.
    """
    async with MajorityContext(context.directory) as majority_context:
        with directory.open_for_writing():
            copier = _BlobCopier(context, directory)
            snapshot, refs = await _copy_catalog(majority_context, copier, report_progress)
            errors = "; ".join(snapshot.omitted_grids.values())
            if errors and not snapshot.grids:
                raise MetadataBehindError(f"nothing was backed up: {errors}")
            # A rebuilt cluster does not know the revocations of the earlier snapshots.
            revocations, named_tokens = directory.read_newest_tokens()
            snapshot = replace(
                snapshot,
                token_revocations=merge_revocations(revocations, snapshot.token_revocations),
                named_tokens=revoke_digests(
                    await read_current_named_tokens(majority_context), named_tokens.revoked_digests
                ),
                changes=await read_all_changes(majority_context.etcd),
            )
            number = directory.add_snapshot(snapshot)
    if errors:
        raise MetadataBehindError(
            f"snapshot {number} has every grid except {', '.join(snapshot.omitted_grids)}: {errors}"
        )
    report = create_report(number, snapshot, refs, copier.copied_bytes)
    return replace(report, repaired_files=tuple(sorted(copier.repaired_files)))


async def _copy_catalog(
    context: ClusterContext, copier: _BlobCopier, report_progress: ReportProgress
) -> tuple[Snapshot, set[BlobRef]]:
    """Return a snapshot, and those of its blobs that the directory now holds."""
    lost: set[BlobRef] = set()
    while True:
        created_at = format_time(datetime.now(UTC).replace(microsecond=0))
        errors = await _find_grid_errors(context)
        grids = await read_grid_snapshots(context.etcd, errors)
        copier.absent_refs.clear()
        refs = await list_blobs(grids, copier.read_essential_blob)
        essential_refs = await _list_essential_blobs(grids, copier)
        previously_lost, lost = lost, await copier.copy_blobs(refs, essential_refs, report_progress)
        if lost <= previously_lost:
            revocations = await read_revocations(context.etcd)
            version = await _fetch_format_version(context)
            clock_history = await fetch_single_clock_history(context)
            return Snapshot(
                version, created_at, grids, frozenset(lost), errors, revocations, clock_history
            ), refs - lost


async def _find_grid_errors(context: ClusterContext) -> dict[str, str]:
    """Return why each unreadable grid is so. ``list_grids`` would also end cases, by this machine's clock."""
    store, errors = GridStore(context.etcd, context.blobs), {}
    marks, records = await store.refresh_marks(), await store.read_grids_by_name()
    for name in sorted(records.keys() | marks.keys()):
        if name in records and records[name] is None:
            errors[name] = f"the record of grid {name!r} in etcd is damaged"
            continue
        tombstone = 0 if name in records else decode_tombstone(await context.etcd.get(keys.TOMBSTONES + name))
        try:
            check_against_mark(name, records.get(name), tombstone, marks)
        except MetadataBehindError as error:
            errors[name] = str(error)
    return errors


async def _fetch_format_version(context: ClusterContext) -> int:
    """Return the oldest host's version, whose release can restore the snapshot: no newer format is written yet."""
    addresses = [host.address for host in context.config.hosts]
    versions = await context.rpc.gather_replies(addresses, GET_FORMAT_VERSION, None, QUERY_TIMEOUT_SECONDS)
    if (version := min(versions.values(), default=DIRECTORY_FORMAT_VERSION)) > DIRECTORY_FORMAT_VERSION:
        raise ConflictError(
            f"nothing was backed up, because the hosts have directory format version {version}, of which this tdopf "
            f"release would omit data; expected at most {DIRECTORY_FORMAT_VERSION}: upgrade tdopf on this machine"
        )
    return version


async def _list_essential_blobs(grids: tuple[GridSnapshot, ...], copier: _BlobCopier) -> set[BlobRef]:
    """Return the blobs that other blobs or the next forecast need: archives, models, manifests and ``latest``."""
    walker = _ManifestWalker(copier.read_essential_blob)
    refs = {ref for grid in grids async for batch in walker.iterate_batches(grid) for ref in batch}
    cases = [grid.record.latest.case for grid in grids if grid.record.latest]
    return refs | {ref for case in cases for ref in (case.tables, case.initial_state) if ref}
