"""The feeders that studies can use: the worker's own, and copies that it has borrowed for a batch."""

import asyncio
from collections.abc import Sequence
from contextlib import suppress

from tdopf.cluster.catalog.priority import MAX_PAUSE_SECONDS
from tdopf.cluster.protocol.replication import FETCH_MODELS, Assignment, Inventory
from tdopf.cluster.storage.client import BlobClient
from tdopf.cluster.storage.digest import BlobRef
from tdopf.cluster.storage.messages import BULK_CHANNEL
from tdopf.cluster.transport.background_gate import BackgroundGate
from tdopf.cluster.transport.client import RpcClient
from tdopf.cluster.transport.method import RpcError
from tdopf.cluster.transport.tasks import map_concurrently
from tdopf.cluster.worker.replicas import ReplicaStore
from tdopf.cluster.worker.scheduler import Priority, Scheduler
from tdopf.cluster.worker.study_warm_starts import PinnedWarmStarts
from tdopf.model.arrays import FloatArray
from tdopf.results.lifecycle import CompiledFeeder

# From the last request for a feeder. It exceeds the time for which a study shares its workers with other studies.
RETENTION_SECONDS = 180.0
_CONCURRENT_COPIES = 4
_COPY_TIMEOUT_SECONDS = 5.0


class StudyReplicaStore(ReplicaStore):
    """The leader never sees the copies, so they affect neither the placement nor a forecast."""

    def __init__(
        self, owned: ReplicaStore, rpc: RpcClient, blobs: BlobClient, scheduler: Scheduler, gate: BackgroundGate
    ) -> None:
        super().__init__(rpc, blobs, scheduler, gate)
        self._owned = owned
        self._lock = asyncio.Lock()  # Concurrent studies request the same feeders.
        self.pending_borrow_count = 0
        self._expiry_times: dict[str, float] = {}  # By feeder key.
        self._expiry_timer: asyncio.TimerHandle | None = None
        self._pinned = PinnedWarmStarts()

    def pin_owned_inventory(self) -> Inventory:
        """Return the worker's own inventory, whose warm starts then outlast a publication or a new assignment."""
        self._pinned.pin_warm_starts(self._owned.warm_starts.adopted)
        return self._owned.get_inventory()

    async def borrow_feeders(self, request: Assignment) -> Inventory:
        """Fetch the missing models of ``request.replicas``, and return those replicas. A batch uses no warm start."""
        self.pending_borrow_count += 1
        try:
            async with self._lock:
                return await self._copy_feeders(request)
        finally:
            self.pending_borrow_count -= 1

    async def load_models(self, refs: Sequence[BlobRef], priority: Priority) -> list[CompiledFeeder]:
        self._models |= {ref: self._owned._models[ref] for ref in refs if ref in self._owned._models}
        return await super().load_models(refs, priority)

    def get_warm_start(self, key: str, warm_id: int) -> FloatArray | None:
        if (values := self._pinned.find_warm_start(key, warm_id)) is not None:
            return values
        return self._owned.get_warm_start(key, warm_id)

    async def _copy_feeders(self, request: Assignment) -> Inventory:
        replicas, loop = request.replicas, asyncio.get_running_loop()
        self.assigned = self.assigned | replicas
        self._expiry_times |= dict.fromkeys(replicas, loop.time() + RETENTION_SECONDS)
        if self._expiry_timer is None:
            self._schedule_expiry()
        await self._copy_models(request)
        return replicas

    async def _copy_models(self, request: Assignment) -> None:
        """Read each model from its holder if possible, since all groups at once would saturate the storage nodes."""

        async def copy_model(key: str) -> None:
            ref = request.replicas[key].model
            if ref is None or ref in self._models:
                return
            if ref not in self._owned._models:
                # A compilation cannot be interrupted, and would delay each round of a priority forecast.
                await self._scheduler.wait_for_forecasts(asyncio.get_running_loop().time() + MAX_PAUSE_SECONDS)
                source, models = request.warm_sources[key], (request.version.grid_id, [ref])
                with suppress(RpcError):
                    (data,) = await self._rpc.call(
                        source, FETCH_MODELS, models, timeout=_COPY_TIMEOUT_SECONDS, channel=BULK_CHANNEL
                    )
                    if data:
                        (self._models[ref],) = await self._scheduler.map_items(
                            Priority.BACKGROUND, self._build_model, [ref], [data]
                        )
            await self.load_models([ref], Priority.BACKGROUND)

        await map_concurrently(copy_model, request.replicas, _CONCURRENT_COPIES)

    def _schedule_expiry(self) -> None:
        self._expiry_timer = None
        if self._expiry_times:
            expires_at = min(self._expiry_times.values())
            self._expiry_timer = asyncio.get_running_loop().call_at(expires_at, self._drop_expired_copies, expires_at)

    def _drop_expired_copies(self, now: float) -> None:
        """Each feeder expires by itself, because the leader may move it to another shard during a batch."""
        self._expiry_times = {key: expires_at for key, expires_at in self._expiry_times.items() if expires_at > now}
        self.assigned = {key: self.assigned[key] for key in self._expiry_times}
        self.drop_unassigned_models()
        self._schedule_expiry()
