"""What a grid's leader reports about itself: the progress of the running case, and the state of replication."""

from msgspec import json

from tdopf.cluster.catalog import keys
from tdopf.cluster.catalog.grid_store import Leadership
from tdopf.cluster.catalog.records import GridHealth, Progress
from tdopf.cluster.catalog.study_keys import format_progress_key
from tdopf.cluster.etcd.client import EtcdClient
from tdopf.cluster.etcd.messages import Get, Put, get_prefix_end


async def list_progress(etcd: EtcdClient, grid: str) -> list[Progress]:
    """Return the reports of the last forecast, the running studies and the last study, the most recent first."""
    studies = format_progress_key(grid, "")
    reads = (await etcd.transact([], [Get(keys.PROGRESS + grid), Get(studies, get_prefix_end(studies))])).reads
    items = sorted(reads[0] + reads[1], key=lambda item: -item.mod_revision)
    return [json.decode(item.value, type=Progress) for item in items]


async def get_health(etcd: EtcdClient, grid: str) -> GridHealth | None:
    """Return the leader's last report, or None if the grid has no leader."""
    item = await etcd.get(keys.HEALTH + grid)
    return json.decode(item.value, type=GridHealth) if item else None


async def put_progress(etcd: EtcdClient, leadership: Leadership, progress: Progress) -> None:
    await etcd.transact([leadership.fence], [Put(keys.PROGRESS + leadership.grid, json.encode(progress))])


async def put_health(etcd: EtcdClient, leadership: Leadership, health: GridHealth) -> None:
    await etcd.transact([leadership.fence], [Put(keys.HEALTH + leadership.grid, json.encode(health), leadership.lease)])
