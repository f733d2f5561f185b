"""The models and warm starts that a worker holds for one grid."""

import asyncio
from collections import defaultdict
from collections.abc import Sequence
from dataclasses import dataclass

from tdopf.cluster.config.schema import Address
from tdopf.cluster.protocol.replication import (
    FETCH_WARM_STARTS,
    Assignment,
    Inventory,
    Replica,
    WarmStart,
    WarmStartRequest,
)
from tdopf.cluster.protocol.tags import COLD_START
from tdopf.cluster.protocol.work import FeederComputationError, MissingStateError
from tdopf.cluster.storage.client import BlobClient
from tdopf.cluster.storage.digest import BlobRef
from tdopf.cluster.storage.messages import BULK_CHANNEL
from tdopf.cluster.transport.client import RpcClient
from tdopf.cluster.transport.method import RpcError
from tdopf.cluster.transport.tasks import map_concurrently
from tdopf.cluster.worker.scheduler import Priority, Scheduler
from tdopf.formats.grid.model_blobs import decode_feeder
from tdopf.model.arrays import FloatArray
from tdopf.model.grid import Feeder
from tdopf.results.pipeline import ReleaseCache
from tdopf.solver.feeder.solver import FeederSolver

_TRANSFER_BATCH_SIZE = 16
_CONCURRENT_FETCHES = 4
_FETCH_TIMEOUT_SECONDS = 5.0


@dataclass(frozen=True, slots=True)
class LoadedFeeder:
    feeder: Feeder
    solver: FeederSolver
    release_cache: ReleaseCache


class ReplicaStore:
    def __init__(self, rpc: RpcClient, blobs: BlobClient, scheduler: Scheduler) -> None:
        self._rpc = rpc
        self._blobs = blobs
        self._scheduler = scheduler
        self.assigned: Inventory = {}
        self._models: dict[BlobRef, LoadedFeeder] = {}
        self._warm_starts: dict[str, WarmStart] = {}
        # The warm starts of a solve that is not known to be published. They are never read until it is.
        self._candidates: dict[str, WarmStart] = {}

    def get_inventory(self) -> Inventory:
        inventory = {}
        for key in self.assigned.keys() | self._warm_starts.keys():
            assigned, warm_start = self.assigned.get(key), self._warm_starts.get(key)
            inventory[key] = Replica(
                model=assigned.model if assigned and assigned.model in self._models else None,
                is_primary=bool(assigned and assigned.is_primary),
                warm_id=warm_start.solve_id if warm_start else COLD_START,
            )
        return inventory

    async def apply_assignment(self, assignment: Assignment) -> None:
        """Drop the feeders that ``assignment`` omits, and fetch what it adds. An unavailable source is skipped."""
        self.assigned = assignment.replicas
        self._warm_starts = {key: value for key, value in self._warm_starts.items() if key in self.assigned}
        self.drop_unassigned_models()
        replicas = sorted(self.assigned.values(), key=lambda replica: not replica.is_primary)
        models = [replica.model for replica in replicas if replica.model]
        await asyncio.gather(self._fetch_warm_starts(assignment), self.load_models(models, Priority.BACKGROUND))

    async def load_models(self, refs: Sequence[BlobRef], priority: Priority) -> list[LoadedFeeder]:
        loaded: dict[BlobRef, LoadedFeeder] = {}
        for start in range(0, len(refs), _TRANSFER_BATCH_SIZE):
            batch = refs[start : start + _TRANSFER_BATCH_SIZE]
            loaded |= {ref: self._models[ref] for ref in batch if ref in self._models}
            if missing := [ref for ref in batch if ref not in loaded]:
                blobs = await self._blobs.get_many(missing)
                models = await self._scheduler.map_items(priority, self._build_model, missing, blobs)
                loaded.update(zip(missing, models, strict=True))
        return [loaded[ref] for ref in refs]

    def drop_unassigned_models(self) -> None:
        assigned_models = {replica.model for replica in self.assigned.values()}
        self._models = {ref: model for ref, model in self._models.items() if ref in assigned_models}

    def propose_warm_start(self, key: str, warm_start: WarmStart) -> None:
        self._candidates[key] = warm_start

    def adopt_warm_starts(self, published_id: int) -> None:
        for key in [key for key, candidate in self._candidates.items() if candidate.solve_id == published_id]:
            self._warm_starts[key] = self._candidates.pop(key)

    def get_warm_start(self, key: str, warm_id: int) -> FloatArray | None:
        if warm_id == COLD_START:
            return None
        warm_start = self._warm_starts.get(key)
        if warm_start is None or warm_start.solve_id != warm_id:
            raise MissingStateError(f"feeder {key} has no warm start from solve {warm_id}")
        return warm_start.values

    def export_warm_starts(self, keys: list[str]) -> dict[str, WarmStart]:
        return {key: self._warm_starts[key] for key in keys if key in self._warm_starts}

    def _build_model(self, ref: BlobRef, data: bytes) -> LoadedFeeder:
        if ref not in self._models:
            feeder = decode_feeder(data)
            try:
                self._models[ref] = LoadedFeeder(feeder, FeederSolver(feeder), ReleaseCache(feeder))
            except Exception as error:
                raise FeederComputationError(f"feeder {feeder.name}: {error!r}") from error
        return self._models[ref]

    async def _fetch_warm_starts(self, assignment: Assignment) -> None:
        keys_by_source: dict[Address, list[str]] = defaultdict(list)
        for key, source in assignment.warm_sources.items():
            keys_by_source[source].append(key)

        async def fetch_from_source(source: Address) -> None:
            keys = keys_by_source[source]
            for start in range(0, len(keys), _TRANSFER_BATCH_SIZE):
                request = WarmStartRequest(assignment.version, keys[start : start + _TRANSFER_BATCH_SIZE])
                try:
                    fetched = await self._rpc.call(
                        source, FETCH_WARM_STARTS, request, timeout=_FETCH_TIMEOUT_SECONDS, channel=BULK_CHANNEL
                    )
                except RpcError:
                    return  # The leader sees the gap in the inventory, and assigns again.
                for key, warm_start in fetched.items():
                    if key not in self._warm_starts or warm_start.solve_id > self._warm_starts[key].solve_id:
                        self._warm_starts[key] = warm_start

        await map_concurrently(fetch_from_source, keys_by_source, _CONCURRENT_FETCHES)
