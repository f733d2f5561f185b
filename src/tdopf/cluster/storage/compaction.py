"""When a replica writes its index files and compacts its segments."""

import asyncio
import logging

from tdopf.cluster.storage.disk import BlobStore
from tdopf.cluster.transport.background_gate import BackgroundGate
from tdopf.cluster.transport.tasks import wait_for_event

logger = logging.getLogger(__name__)


async def run_compaction(
    store: BlobStore, gate: BackgroundGate, is_sweep_finished: asyncio.Event, interval_seconds: float
) -> None:
    """Compact after each sweep and every ``interval_seconds``, until cancelled."""
    while True:
        sweep_count = sum(store.sweep_counts)
        await wait_for_event(is_sweep_finished, interval_seconds)
        await asyncio.to_thread(store.log.write_indexes)
        # During a sweep, compaction would copy blobs that are about to be deleted.
        if is_sweep_finished.is_set() or sum(store.sweep_counts) == sweep_count:
            is_sweep_finished.clear()
            try:
                await _compact_segments(store, gate)
            except OSError as error:
                logger.error("compaction failed", extra={"error": str(error)})


async def _compact_segments(store: BlobStore, gate: BackgroundGate) -> None:
    is_disk_full = store.is_full()
    steps = store.log.compact_segments(is_disk_full=is_disk_full)
    while True:
        if not is_disk_full:  # Otherwise the forecast that closed the gate needs the space.
            await gate.wait_until_open()
        if await asyncio.to_thread(next, steps, None) is None:
            return
        await asyncio.to_thread(store.log.write_indexes)
