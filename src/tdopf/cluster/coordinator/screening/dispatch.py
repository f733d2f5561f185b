"""Hands batches of outages to whichever workers are free."""

from collections import Counter, deque
from collections.abc import Awaitable, Callable, Sequence

from tdopf.cluster.protocol.screening import ScreeningError
from tdopf.cluster.transport.method import RemoteError, RpcError, UnavailableError
from tdopf.cluster.transport.tasks import map_concurrently
from tdopf.model.contingency import Outage, OutageResult

BATCH_SIZE = 32  # About half a second at full scale.
_ERRORS_BEFORE_FAILURE = 2  # Of one batch; the first may be the worker's fault.


async def dispatch_outages(
    outages: Sequence[Outage],
    list_workers: Callable[[], list[str]],
    screen_batch: Callable[[str, list[Outage]], Awaitable[list[OutageResult]]],
) -> list[OutageResult]:
    """Return the result of each of ``outages``, in order. The batch of a worker that fails goes to another one.

    Raises ``UnavailableError`` if no worker makes progress, and ``ScreeningError`` if a batch raises repeatedly.
    """
    starts = range(0, len(outages), BATCH_SIZE)
    queue, error_counts = deque(starts), Counter[int]()
    results: dict[int, list[OutageResult]] = {}
    failed_workers: set[str] = set()

    async def supply_worker(worker: str) -> None:
        while queue:
            start = queue.popleft()
            try:
                results[start] = await screen_batch(worker, list(outages[start : start + BATCH_SIZE]))
            except RpcError as error:
                if isinstance(error, RemoteError) and error.error_type == ScreeningError.__name__:
                    error_counts[start] += 1
                    if error_counts[start] >= _ERRORS_BEFORE_FAILURE:
                        raise ScreeningError(error.message) from error
                failed_workers.add(worker)
                queue.appendleft(start)
                return

    while queue:
        progress, workers = len(results) + error_counts.total(), list_workers()
        workers = [worker for worker in workers if worker not in failed_workers] or workers
        await map_concurrently(supply_worker, workers, len(workers))
        if len(results) + error_counts.total() == progress and failed_workers.issuperset(list_workers()):
            raise UnavailableError(f"none of {len(workers)} workers screened an outage")
    return [result for start in starts for result in results[start]]
