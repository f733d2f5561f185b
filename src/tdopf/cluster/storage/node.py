"""The storage node: the event loop moves bytes, and threads hash, read, write and fsync them."""

import asyncio
import time
import uuid
from collections.abc import Awaitable, Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import Any

from tdopf.cluster.config.directory import ClusterDirectory
from tdopf.cluster.config.schema import Address
from tdopf.cluster.runtime.clock_exchange import READ_CLOCKS, ClockReading
from tdopf.cluster.runtime.context import NodeContext
from tdopf.cluster.runtime.token_replacement import is_etcd_authoritative
from tdopf.cluster.storage import messages
from tdopf.cluster.storage.compaction import run_compaction
from tdopf.cluster.storage.digest import BlobRef
from tdopf.cluster.storage.disk import BlobStore, BlobWrite
from tdopf.cluster.storage.group_commit import GroupCommitter
from tdopf.cluster.storage.handoff import run_handoff
from tdopf.cluster.storage.marks import MarkExchange, MarkStore
from tdopf.cluster.storage.repair import Repairer
from tdopf.cluster.storage.replica_group import ReplicaGroup
from tdopf.cluster.storage.settings import StorageSettings
from tdopf.cluster.transport.background_gate import PAUSE_BACKGROUND_WORK
from tdopf.cluster.transport.method import RefusedError
from tdopf.cluster.transport.server import Handlers

_THREAD_COUNT = 48
# Bounds the memory of a node whose disk is slower than its network.
_MAX_PENDING_WRITE_BYTES = 1 << 30


class StorageNode:
    def __init__(self, store: BlobStore, committer: GroupCommitter, marks: MarkExchange, repairer: Repairer) -> None:
        self._store = store
        self._committer = committer
        self.is_sweep_finished = asyncio.Event()
        self._marks = marks
        self._repairer = repairer
        self._process_id = uuid.uuid4().hex
        self._start_time = time.monotonic()
        self._pending_write_bytes = 0

    def get_handlers(self, directory: ClusterDirectory, group: int) -> Handlers:
        return {
            messages.WRITE_BLOB: self._write_blob,
            messages.WRITE_RESERVED_BLOB: partial(self._write_blob, reserve_fraction=1.0),
            messages.WRITE_PART: self._write_part,
            messages.COMPLETE_UPLOAD: lambda request: asyncio.to_thread(self._complete_upload, request),
            messages.READ_BLOB: self._read_blob,
            messages.LOCATE_BLOBS: lambda refs: self._locate_blobs(refs, directory, group),
            messages.REPAIR_BLOB: self._repairer.request_repair,
            messages.COPY_BLOBS: self._repairer.copy_blobs,
            PAUSE_BACKGROUND_WORK: self._repairer.pause_work,
            messages.RETAIN_BLOBS: self._retain_blobs,
            messages.GET_USE_AGES: lambda refs: list(map(self._store.get_use_age, refs)),
            messages.CHECK_WRITABLE: self._check_writable,
            messages.GET_BUCKET_CHECKSUMS: lambda _: [each.checksum for each in self._store.log.index.get_summaries()],
            messages.LIST_BUCKET: lambda bucket: asyncio.to_thread(self._store.log.index.list_bucket, bucket),
            messages.ADVANCE_MARKS: self._marks.store.advance_marks,
            messages.GET_LOCAL_MARKS: lambda _: self._marks.store.marks,
            messages.READ_MARKS: self._read_marks,
            messages.READ_VERIFIED_MARKS: self._read_verified_marks,
            messages.READ_CLOCK: lambda _: messages.NodeTime(self._process_id, time.monotonic() - self._start_time),
            READ_CLOCKS: lambda _: ClockReading(time.time(), None),
            messages.SWEEP_BUCKET: self._sweep_bucket,
        }

    def get_details(self) -> dict[str, Any]:
        summaries = self._store.log.index.get_summaries()
        repairer, free_bytes = self._repairer, self._store.measure_free_bytes()
        is_full = free_bytes < messages.MAX_WRITE_BYTES
        return {
            "blob_count": sum(summary.blob_count for summary in summaries),
            "stored_bytes": sum(summary.stored_bytes for summary in summaries),
            "garbage_bytes": self._store.log.count_garbage_bytes(),
            "missing_count": len(repairer.suspect_blobs),
            "repaired_count": repairer.repaired_count,
            "free_bytes": free_bytes,
            "is_full": is_full,
            "days_until_full": 0.0 if is_full else repairer.growth.estimate_days_until_full(free_bytes),
            "is_catching_up": not (self._marks.is_current and repairer.has_copied_blobs),
            # The node already takes part in majorities, and only lacks blobs that its peers hold.
            "is_copying": self._marks.is_current and not repairer.has_copied_blobs,
        }

    def _check_writable(self, _: None) -> None:
        if self._store.is_full():
            raise RefusedError("the disk is full")

    async def _write_blob(self, request: messages.WriteRequest, reserve_fraction: float = 0.0) -> None:
        self._store.record_use(request.ref)
        write = BlobWrite(request.ref, request.data, reserve_fraction)
        await self._run_write(partial(self._committer.write_blob, write), len(request.data))

    async def _write_part(self, request: messages.PartRequest) -> None:
        write_part = partial(self._store.write_part, request.upload_id, request.offset, request.data)
        await self._run_write(lambda: asyncio.to_thread(write_part), len(request.data))

    def _complete_upload(self, request: messages.CompletionRequest) -> None:
        self._store.record_use(request.ref)
        self._store.complete_upload(request.upload_id, request.ref)

    async def _run_write(self, write: Callable[[], Awaitable[None]], size: int) -> None:
        if self._pending_write_bytes > _MAX_PENDING_WRITE_BYTES:
            raise RefusedError(f"{self._pending_write_bytes} bytes are already waiting for the disk")
        self._pending_write_bytes += size
        try:
            await write()
        finally:
            self._pending_write_bytes -= size

    async def _read_blob(self, request: messages.ReadRequest) -> messages.ReadReply:
        try:
            hash_list, data = await asyncio.to_thread(
                self._store.log.read_range, request.ref, request.start, request.end
            )
        except FileNotFoundError:
            return messages.ReadReply(None, memoryview(b""))
        return messages.ReadReply(hash_list, memoryview(data))

    def _locate_blobs(self, refs: list[BlobRef], directory: ClusterDirectory, group: int) -> messages.LocateReply:
        config = directory.get_config(max_age_seconds=0.0)
        directory.machine.load_record()
        machine = directory.machine.get_view({str(node.address): node.host for node in config.storage_groups[group]})
        held_indices = [index for index, ref in enumerate(refs) if self._store.has_blob(ref)]
        replicas = tuple(config.get_storage_addresses(group))
        group_count, is_filling = len(config.storage_groups), self._repairer.is_filling
        return messages.LocateReply(held_indices, group_count, config.revision, replicas, machine, is_filling)

    async def _retain_blobs(self, refs: list[BlobRef]) -> list[bool]:
        return await asyncio.to_thread(lambda: [self._store.retain_blob(ref) for ref in refs])

    def _read_marks(self, _: None) -> messages.Marks:
        if not self._marks.is_current:
            raise RefusedError("this replica has not yet merged the marks of its peers")
        return self._marks.store.marks

    def _read_verified_marks(self, _: None) -> messages.Marks:
        if not self._marks.is_verified:
            raise RefusedError("this replica's directory may be an old copy, and it has seen no etcd quorum since")
        return self._marks.store.marks

    async def _sweep_bucket(self, request: messages.SweepRequest) -> list[str]:
        if request.cutoff.process_id != self._process_id:
            raise RefusedError("the sweep's cutoff was read before this process started")
        cutoff_time = self._start_time + request.cutoff.seconds
        deleted = await asyncio.to_thread(self._store.sweep_bucket, request.bucket, request.live_digests, cutoff_time)
        if request.bucket == messages.BUCKET_COUNT - 1:
            await asyncio.to_thread(self._store.log.write_indexes)
            self.is_sweep_finished.set()
        return deleted


async def run_storage(context: NodeContext) -> None:
    def get_peers() -> list[Address]:
        nodes = context.config.storage_groups[context.node.storage_group]
        return [node.address for node in nodes if node.name != context.node.name]

    def is_witness() -> bool:
        return context.config.witness_name == context.node.host

    def count_witness_peers() -> int:
        nodes = context.config.storage_groups[context.node.storage_group]
        return sum(node.host == context.config.witness_name != context.node.host for node in nodes)

    asyncio.get_running_loop().set_default_executor(ThreadPoolExecutor(_THREAD_COUNT))
    settings = context.config.get_settings("storage", StorageSettings)
    store = BlobStore(context.data_directory, settings.min_free_bytes)
    committer = GroupCommitter(store)
    marks = MarkStore(context.data_directory / "marks-v1")
    repairer = Repairer(
        store,
        committer,
        marks,
        context.rpc,
        get_peers,
        context.data_directory,
        is_witness,
        context.rank_address,
        count_witness_peers,
    )
    group = ReplicaGroup(context.directory.get_config, context.node.storage_group, context.rpc)
    has_etcd_quorum = partial(is_etcd_authoritative, context)
    mark_exchange = MarkExchange(marks, context.rpc, context.node, context.directory.get_config, has_etcd_quorum)
    node = StorageNode(store, committer, mark_exchange, repairer)
    handlers = node.get_handlers(context.directory, context.node.storage_group)
    async with asyncio.TaskGroup() as tasks:
        tasks.create_task(context.serve(handlers, get_details=node.get_details))
        tasks.create_task(committer.commit_batches())
        tasks.create_task(
            run_compaction(store, repairer.gate, node.is_sweep_finished, settings.repair_interval_seconds)
        )
        tasks.create_task(mark_exchange.exchange_forever(settings.repair_interval_seconds))
        tasks.create_task(repairer.run_anti_entropy(settings.repair_interval_seconds, context.node.address))
        tasks.create_task(run_handoff(store, group, repairer.gate, is_witness, settings.repair_interval_seconds))
        tasks.create_task(repairer.run_scrub(settings.scrub_interval_seconds, settings.scrub_bytes_per_second))
