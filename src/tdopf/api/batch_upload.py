"""Uploads a batch's tables through all gateways at once, no faster than the cluster's queue admits them."""

import time
from collections.abc import Callable, Sequence
from concurrent.futures import FIRST_COMPLETED, Future, ThreadPoolExecutor, wait
from contextlib import suppress
from itertools import islice

from tdopf.api.batches import Batch
from tdopf.api.errors import UnavailableError
from tdopf.api.gateways import GatewayPool
from tdopf.api.preconditions import Precondition
from tdopf.api.types import Case, detect_table_media_type
from tdopf.model.case_status import CaseStatus

_CONCURRENT_UPLOADS = 4  # Those that are in flight when a forecast arrives delay its upload.
# With fewer studies than this in the queue, the upload limits the cluster's throughput, and so has more concurrency.
_SHORT_QUEUE_LENGTH = 16
_SHORT_QUEUE_UPLOADS = 10
_QUEUE_POLL_SECONDS = 0.5
_RETRY_SECONDS = 1.0


def _choose_concurrency(gateways: GatewayPool, batch_path: str) -> int:
    with suppress(UnavailableError):
        status_counts = gateways.request_json("GET", batch_path, Batch).status_counts
        if status_counts.get(CaseStatus.QUEUED, 0) < _SHORT_QUEUE_LENGTH:
            return _SHORT_QUEUE_UPLOADS
    return _CONCURRENT_UPLOADS


def upload_studies(
    gateways: GatewayPool,
    batch_path: str,
    precondition: Precondition,
    tables: Sequence[tuple[str, Callable[[], bytes]]],
    report_progress: Callable[[int, int | None], None] | None,
) -> None:
    """Each of ``tables`` is a label and a function that reads the table, so that few are in memory at a time."""
    pools, is_stopped = gateways.split_by_gateway(), False

    def upload_study(index: int) -> None:
        label, read_table = tables[index]
        body = read_table()
        options = {"query": {"label": label}, "headers": {"Content-Type": detect_table_media_type(body)}, "body": body}
        while not is_stopped:
            try:
                pools[index % len(pools)].request_json(
                    "PUT", f"{batch_path}/studies/{index}", Case, precondition=precondition, **options
                )
                return
            except UnavailableError as error:
                if error.status_code != 429:
                    raise
            time.sleep(_RETRY_SECONDS)

    indices, uploads = iter(range(len(tables))), set[Future[None]]()
    uploaded_count, concurrency, polled_at = 0, _SHORT_QUEUE_UPLOADS, time.monotonic()
    with ThreadPoolExecutor(_SHORT_QUEUE_UPLOADS) as executor:
        try:
            while uploaded_count < len(tables):
                for index in islice(indices, max(concurrency - len(uploads), 0)):
                    uploads.add(executor.submit(upload_study, index))
                finished_uploads, uploads = wait(uploads, return_when=FIRST_COMPLETED)
                for upload in finished_uploads:
                    upload.result()
                    uploaded_count += 1
                    if report_progress:
                        report_progress(uploaded_count, len(tables))
                if time.monotonic() >= polled_at + _QUEUE_POLL_SECONDS:
                    concurrency, polled_at = _choose_concurrency(gateways, batch_path), time.monotonic()
        finally:
            is_stopped = True
            executor.shutdown(cancel_futures=True)
