"""What etcd records about garbage collection, for its schedule, health and metrics."""

import asyncio
from collections.abc import Iterator
from typing import NamedTuple

from msgspec import Struct, json

from tdopf.cluster.catalog import keys
from tdopf.cluster.etcd.client import EtcdClient


class CollectionReport(Struct, frozen=True):
    """The last attempt's time and error, and the findings of the last collection that completed."""

    attempted_at: float = 0.0
    error: str | None = None
    deleted_count: int = 0
    lost_blob_counts: dict[str, int] = {}  # By grid: the referenced blobs that no storage node holds.
    divergent_members: tuple[str, ...] = ()  # The etcd members whose values differed from the majority's.
    policy_digest: str = ""  # Of the grids and their retention periods, when the attempt began.
    node_name: str = ""  # Of the coordinator that made the attempt.


class CollectionStatus(NamedTuple):
    last_success_time: float = 0.0
    report: CollectionReport = CollectionReport()

    def find_problems(self) -> Iterator[str]:
        if self.report.error:
            yield f"garbage collection failed: {self.report.error}"
        for grid, count in self.report.lost_blob_counts.items():
            yield f"grid {grid} refers to {count} blobs that no storage node holds"
        for name in self.report.divergent_members:
            yield f"the database of {name} differed from the majority's in the last garbage collection"


async def read_collection_status(etcd: EtcdClient) -> CollectionStatus:
    success, report = await asyncio.gather(etcd.get(keys.LAST_COLLECTION), etcd.get(keys.COLLECTION_REPORT))
    return CollectionStatus(
        json.decode(success.value, type=float) if success else 0.0,
        json.decode(report.value, type=CollectionReport) if report else CollectionReport(),
    )
