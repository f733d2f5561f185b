"""Uploads a batch's tables through all gateways at once, no faster than the cluster's queue admits them."""

import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor

from tdopf.api.errors import UnavailableError
from tdopf.api.gateways import GatewayPool
from tdopf.api.types import Case, detect_table_media_type

_CONCURRENT_UPLOADS = 4  # Those that are in flight when a forecast arrives delay its upload.
_RETRY_SECONDS = 1.0


def upload_studies(
    gateways: GatewayPool,
    batch_path: str,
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
                pools[index % len(pools)].request_json("PUT", f"{batch_path}/studies/{index}", Case, **options)
                return
            except UnavailableError as error:
                if error.status_code != 429:
                    raise
            time.sleep(_RETRY_SECONDS)

    with ThreadPoolExecutor(_CONCURRENT_UPLOADS) as executor:
        try:
            for uploaded_count, _ in enumerate(executor.map(upload_study, range(len(tables))), 1):
                if report_progress:
                    report_progress(uploaded_count, len(tables))
        finally:
            is_stopped = True
            executor.shutdown(cancel_futures=True)
