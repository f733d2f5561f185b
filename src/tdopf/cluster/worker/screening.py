"""Screens outages one at a time, when the worker has nothing else to do."""

from async_lru import alru_cache

from tdopf.cluster.protocol.screening import ScreeningError, ScreeningRequest
from tdopf.cluster.storage.client import BlobClient
from tdopf.cluster.storage.digest import BlobRef
from tdopf.cluster.transport.background_gate import BackgroundGate
from tdopf.cluster.worker.scheduler import Priority, Scheduler
from tdopf.formats.codec import decode_value
from tdopf.model.contingency import OperatingPoint, OutageResult
from tdopf.solver.contingency.screening import OutageScreener

_CACHED_POINT_COUNT = 8
_CACHE_SECONDS = 60.0


class ScreeningHandler:
    def __init__(self, blobs: BlobClient, scheduler: Scheduler, gate: BackgroundGate) -> None:
        self._blobs, self._scheduler, self._gate = blobs, scheduler, gate
        self._load_screener = alru_cache(_CACHED_POINT_COUNT, ttl=_CACHE_SECONDS)(self._create_screener)

    async def screen_outages(self, request: ScreeningRequest) -> list[OutageResult]:
        screener, results = await self._load_screener(request.point), []
        for outage in request.outages:
            await self._gate.wait_until_open()
            try:
                results += await self._scheduler.map_items(Priority.BACKGROUND, screener.screen_outage, [outage])
            except (MemoryError, OSError):  # Another worker need not raise these.
                raise
            except Exception as error:
                raise ScreeningError(f"outage {outage.name}: {error!r}") from error
        return results

    async def _create_screener(self, ref: BlobRef) -> OutageScreener:
        point = decode_value(await self._blobs.get(ref), OperatingPoint)
        await self._gate.wait_until_open()
        try:
            return (await self._scheduler.map_items(Priority.BACKGROUND, OutageScreener, [point]))[0]
        except (MemoryError, OSError):
            raise
        except Exception as error:
            raise ScreeningError(f"operating point: {error!r}") from error
