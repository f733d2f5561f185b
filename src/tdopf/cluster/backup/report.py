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
    lost_blob_count: int  # No reachable storage node had these during the backup.
    omitted_grids: tuple[str, ...] = ()  # etcd had lost data of these, so the snapshot lacks them.
    repaired_files: tuple[str, ...] = ()  # Damaged files that a backup has written again.
    damaged_files: tuple[str, ...] = ()  # Damaged or missing files that a restoration has omitted.
    revoked_token_scopes: tuple[str, ...] = ()  # The tokens of tokens.json that the backup's cluster had replaced.
    omitted_token_count: int = 0  # The backup's named tokens that a restoration has not brought back.


def create_report(number: int, snapshot: Snapshot, refs: Collection[BlobRef], copied_bytes: int) -> BackupReport:
    records = [grid.record for grid in snapshot.grids]
    times = {record.name: record.latest.case.forecast_time if record.latest else None for record in records}
    stored_bytes = sum(ref.size for ref in refs)
    return BackupReport(
        number,
        snapshot.created_at,
        times,
        stored_bytes,
        copied_bytes,
        len(snapshot.lost_blobs),
        tuple(snapshot.omitted_grids),
    )
