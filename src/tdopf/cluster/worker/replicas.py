"""The models and warm starts that a worker holds for one grid."""

import asyncio
from collections import defaultdict
from collections.abc import Sequence

from tdopf.cluster.config.schema import Address
from tdopf.cluster.protocol.replication import (
    FETCH_WARM_STARTS,
    Assignment,
    Inventory,
    Replica,
    WarmStartRequest,
)
from tdopf.cluster.protocol.work import MissingStateError, wrap_feeder_error
from tdopf.cluster.storage.client import BlobClient
from tdopf.cluster.storage.digest import BlobRef
from tdopf.cluster.storage.messages import BULK_CHANNEL
from tdopf.cluster.transport.background_gate import BackgroundGate
from tdopf.cluster.transport.client import RpcClient
from tdopf.cluster.transport.method import RpcError
from tdopf.cluster.transport.tasks import map_concurrently
from tdopf.cluster.worker.scheduler import Priority, Scheduler
from tdopf.formats.grid.model_blobs import decode_feeder, encode_feeder
from tdopf.model.arrays import FloatArray
from tdopf.results.lifecycle import CompiledFeeder
from tdopf.results.warm_starts import COLD_START, WarmStart, WarmStartStore

_MODEL_BATCH_SIZE = 16
# These bound the background transfers that are in flight when a pause begins, and which still delay the forecast.
_BACKGROUND_BATCH_SIZE = 2
_WARM_START_BATCH_SIZE = 8
_CONCURRENT_FETCHES = 2
_FETCH_TIMEOUT_SECONDS = 5.0


class ReplicaStore:
    def __init__(self, rpc: RpcClient, blobs: BlobClient, scheduler: Scheduler, gate: BackgroundGate) -> None:
        self._gate = gate
        self._rpc = rpc
        self._blobs = blobs
        self._scheduler = scheduler
        self.assigned: Inventory = {}
        self._models: dict[BlobRef, CompiledFeeder] = {}
        self.warm_starts = WarmStartStore()

    def get_inventory(self) -> Inventory:
        inventory = {}
        for key in self.assigned.keys() | self.warm_starts.adopted.keys():
            assigned, warm_start = self.assigned.get(key), self.warm_starts.adopted.get(key)
            inventory[key] = Replica(
                model=assigned.model if assigned and assigned.model in self._models else None,
                is_primary=bool(assigned and assigned.is_primary),
                warm_id=warm_start.solve_id if warm_start else COLD_START,
            )
        return inventory

    async def apply_assignment(self, assignment: Assignment) -> None:
        """Drop the feeders that ``assignment`` omits, and fetch what it adds. An unavailable source is skipped."""
        self.assigned = assignment.replicas
        self.warm_starts.adopted = {
            key: value for key, value in self.warm_starts.adopted.items() if key in self.assigned
        }
        self.drop_unassigned_models()
        replicas = sorted(self.assigned.values(), key=lambda replica: not replica.is_primary)
        models = [replica.model for replica in replicas if replica.model]
        await asyncio.gather(self._fetch_warm_starts(assignment), self._preload_models(models))

    async def load_models(self, refs: Sequence[BlobRef], priority: Priority) -> list[CompiledFeeder]:
        loaded: dict[BlobRef, CompiledFeeder] = {}
        for start in range(0, len(refs), _MODEL_BATCH_SIZE):
            batch = refs[start : start + _MODEL_BATCH_SIZE]
            loaded |= {ref: self._models[ref] for ref in batch if ref in self._models}
            if missing := [ref for ref in batch if ref not in loaded]:
                blobs = await self._blobs.get_many(missing)
                models = await self._scheduler.map_items(priority, self._build_model, missing, blobs)
                for ref, model in zip(missing, models, strict=True):
                    loaded[ref] = self._models.setdefault(ref, model)
        return [loaded[ref] for ref in refs]

    def drop_unassigned_models(self) -> None:
        assigned_models = {replica.model for replica in self.assigned.values()}
        self._models = {ref: model for ref, model in self._models.items() if ref in assigned_models}

    def get_warm_start(self, key: str, warm_id: int) -> FloatArray | None:
        """This runs on the scheduler's thread, while the event loop may replace the warm start."""
        if warm_id == COLD_START:
            return None
        warm_start = self.warm_starts.adopted.get(key)
        if warm_start is None or warm_start.solve_id != warm_id:
            raise MissingStateError(f"feeder {key} has no warm start from solve {warm_id}")
        return warm_start.values

    def export_warm_starts(self, keys: list[str]) -> dict[str, WarmStart]:
        return {key: self.warm_starts.adopted[key] for key in keys if key in self.warm_starts.adopted}

    def export_models(self, refs: list[BlobRef]) -> list[bytes | None]:
        return [encode_feeder(self._models[ref].feeder) if ref in self._models else None for ref in refs]

    def _build_model(self, ref: BlobRef, data: bytes) -> CompiledFeeder:
        """This runs on the scheduler's thread, which must not change ``_models``."""
        if model := self._models.get(ref):
            return model
        feeder = decode_feeder(data)
        try:
            return CompiledFeeder(feeder)
        except Exception as error:
            raise wrap_feeder_error(feeder.name, error) from error

    async def _preload_models(self, refs: list[BlobRef]) -> None:
        missing = [ref for ref in refs if ref not in self._models]
        for start in range(0, len(missing), _BACKGROUND_BATCH_SIZE):
            await self._gate.wait_until_open()
            await self.load_models(missing[start : start + _BACKGROUND_BATCH_SIZE], Priority.BACKGROUND)

    async def _fetch_warm_starts(self, assignment: Assignment) -> None:
        keys_by_source: dict[Address, list[str]] = defaultdict(list)
        for key, source in assignment.warm_sources.items():
            keys_by_source[source].append(key)

        async def fetch_from_source(source: Address) -> None:
            keys = keys_by_source[source]
            for start in range(0, len(keys), _WARM_START_BATCH_SIZE):
                if not assignment.is_urgent:
                    await self._gate.wait_until_open()
                request = WarmStartRequest(assignment.version, keys[start : start + _WARM_START_BATCH_SIZE])
                try:
                    fetched = await self._rpc.call(
                        source, FETCH_WARM_STARTS, request, timeout=_FETCH_TIMEOUT_SECONDS, channel=BULK_CHANNEL
                    )
                except RpcError:
                    return  # The leader sees the gap in the inventory, and assigns again.
                for key, warm_start in fetched.items():
                    if (
                        key not in self.warm_starts.adopted
                        or warm_start.solve_id > self.warm_starts.adopted[key].solve_id
                    ):
                        self.warm_starts.adopted[key] = warm_start

        await map_concurrently(fetch_from_source, keys_by_source, _CONCURRENT_FETCHES)
