"""Group commit: the writes that arrive during one fsync share the next one, and one switch of threads."""

import asyncio
import time
from collections import deque

from tdopf.cluster.storage.disk import BlobStore, BlobWrite
from tdopf.cluster.transport.trace import record_span

# Bounds the wait of a batch's first write, and the amount by which a segment exceeds its size.
_MAX_BATCH_BYTES = 16 << 20


class GroupCommitter:
    def __init__(self, store: BlobStore) -> None:
        self._store = store
        self._queue: deque[tuple[BlobWrite, asyncio.Future[Exception | None]]] = deque()
        self._has_writes = asyncio.Event()

    async def write_blob(self, write: BlobWrite) -> None:
        """Return once the blob is verified and durable."""
        outcome: asyncio.Future[Exception | None] = asyncio.get_running_loop().create_future()
        self._queue.append((write, outcome))
        self._has_writes.set()
        if error := await outcome:
            raise error

    async def commit_batches(self) -> None:
        """Run until cancelled."""
        while await self._has_writes.wait():
            self._has_writes.clear()
            while self._queue:
                await self._commit_batch()

    async def _commit_batch(self) -> None:
        writes, outcomes, batch_bytes = [], [], 0
        while self._queue and batch_bytes < _MAX_BATCH_BYTES:
            write, outcome = self._queue.popleft()
            writes.append(write)
            outcomes.append(outcome)
            batch_bytes += len(write.data)
        started_at = time.monotonic()
        try:
            errors = await asyncio.to_thread(self._store.write_blobs, writes)
        except OSError as batch_error:
            errors = [batch_error] * len(writes)
        record_span("write", started_at, byte_count=batch_bytes)
        for outcome, error in zip(outcomes, errors, strict=True):
            if not outcome.cancelled():
                outcome.set_result(error)
