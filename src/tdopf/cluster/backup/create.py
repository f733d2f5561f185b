"""Backing up a cluster while it serves. It only reads, and copies only the blobs that the directory lacks."""

import asyncio
import itertools
from contextlib import suppress
from datetime import UTC, datetime

from tdopf.cluster.backup.directory import BackupDirectory
from tdopf.cluster.backup.report import BackupReport, ReportProgress, create_report
from tdopf.cluster.backup.snapshot import Snapshot, list_blobs
from tdopf.cluster.catalog.grid_snapshot import read_grid_snapshots
from tdopf.cluster.config.directory import DIRECTORY_FORMAT_VERSION
from tdopf.cluster.runtime.context import ClusterContext
from tdopf.cluster.storage.client import BlobClient
from tdopf.cluster.storage.digest import BlobRef
from tdopf.cluster.storage.messages import BlobNotFoundError
from tdopf.cluster.transport.tasks import map_concurrently
from tdopf.model.forecast_time import format_time

_CONCURRENT_COPIES = 2  # A forecast's transfers share the same disks and links.


class _BlobCopier:
    def __init__(self, blobs: BlobClient, directory: BackupDirectory) -> None:
        self._blobs, self._directory = blobs, directory
        self.copied_bytes = 0

    async def read_blob(self, ref: BlobRef) -> bytes:
        await self._copy_blob(ref)
        return await asyncio.to_thread(self._directory.read_blob, ref)

    async def copy_blobs(self, refs: set[BlobRef], report_progress: ReportProgress) -> set[BlobRef]:
        """Return those of ``refs`` that neither the directory nor any storage node has."""
        remaining, counter = {ref for ref in refs if not self._directory.has_blob(ref)}, itertools.count(1)
        absent = list(remaining)

        async def copy_if_found(ref: BlobRef) -> None:
            with suppress(BlobNotFoundError):
                await self._copy_blob(ref)
                remaining.remove(ref)
            report_progress(next(counter), len(absent))

        await map_concurrently(copy_if_found, absent, _CONCURRENT_COPIES)
        return remaining

    async def _copy_blob(self, ref: BlobRef) -> None:
        if not self._directory.has_blob(ref):
            await asyncio.to_thread(self._directory.write_blob, ref, await self._blobs.get(ref))
            self.copied_bytes += ref.size


async def create_backup(
    context: ClusterContext, directory: BackupDirectory, report_progress: ReportProgress
) -> BackupReport:
    """Add a snapshot that has everything that the cluster had acknowledged when this was called.

    Garbage collection may delete a blob after the catalog was read. The catalog is then read again, and no longer needs
    that blob. One that two readings need, and that no replica has, is lost.
    """
    copier, lost = _BlobCopier(context.blobs, directory), set[BlobRef]()
    with directory.open_for_writing():
        while True:
            created_at = format_time(datetime.now(UTC).replace(microsecond=0))
            grids = await read_grid_snapshots(context.etcd)
            refs = await list_blobs(grids, copier.read_blob)
            previously_lost, lost = lost, await copier.copy_blobs(refs, report_progress)
            if lost <= previously_lost:
                snapshot = Snapshot(DIRECTORY_FORMAT_VERSION, created_at, grids, frozenset(lost))
                return create_report(directory.add_snapshot(snapshot), snapshot, refs - lost, copier.copied_bytes)
