"""Who changed what: a record of each administrative write, withdrawal or cancellation, committed with it."""

from datetime import UTC, datetime

from msgspec import Struct, json

from tdopf.cluster.catalog import keys
from tdopf.cluster.catalog.checked_reads import read_checked_range
from tdopf.cluster.catalog.checksums import create_record_put
from tdopf.cluster.etcd.client import EtcdClient
from tdopf.cluster.etcd.messages import Get, Put, get_prefix_end

_PAGE_SIZE = 1000


class ChangeRecord(Struct, frozen=True):
    change_id: str  # The newest sorts first.
    made_at: float
    made_by: str  # The name of a token.
    action: str  # The operationId of the request.
    grid: str | None
    details: str


def format_change_id(made_at: float, suffix: str) -> str:
    return f"{keys.format_descending_time(datetime.fromtimestamp(made_at, UTC))}-{suffix}"


def create_change_put(change: ChangeRecord) -> Put:
    return create_record_put(keys.CHANGES + change.change_id, change)


async def read_changes(etcd: EtcdClient, before: str | None, limit: int) -> list[ChangeRecord]:
    """Return up to ``limit`` changes, newest first, that are older than the one with the ID ``before``."""
    start = f"{keys.CHANGES}{before}\0" if before else keys.CHANGES
    items = await read_checked_range(etcd, Get(start, get_prefix_end(keys.CHANGES), limit))
    return [json.decode(item.value, type=ChangeRecord) for item in items]


async def read_all_changes(etcd: EtcdClient) -> tuple[ChangeRecord, ...]:
    changes: list[ChangeRecord] = []
    while page := await read_changes(etcd, changes[-1].change_id if changes else None, _PAGE_SIZE):
        changes += page
    return tuple(changes)
