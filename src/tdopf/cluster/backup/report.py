"""What a backup or a restoration reports."""

from collections.abc import Callable, Collection
from datetime import datetime

from msgspec import Struct

from tdopf.cluster.backup.snapshot import Snapshot
from tdopf.cluster.storage.digest import BlobRef

ReportProgress = Callable[[int, int | None], None]


class BackupReport(Struct, frozen=True):
    snapshot: int
    created_at: str
    latest_forecast_times: dict[str, datetime | None]  # By grid.
    stored_bytes: int  # Of all the blobs that the snapshot needs.
    copied_bytes: int
    lost_blob_count: int


def create_report(number: int, snapshot: Snapshot, refs: Collection[BlobRef], copied_bytes: int) -> BackupReport:
    records = [grid.record for grid in snapshot.grids]
    times = {record.name: record.latest.case.forecast_time if record.latest else None for record in records}
    stored_bytes = sum(ref.size for ref in refs)
    return BackupReport(number, snapshot.created_at, times, stored_bytes, copied_bytes, len(snapshot.lost_blobs))
