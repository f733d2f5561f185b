"""The rows that operators have contributed for coming forecasts, and the record of those that a case has merged.

One etcd key holds a feeder's contributions for a few times, so that no operator can make etcd grow.
"""

from collections.abc import Callable, Collection, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass, fields
from datetime import datetime

from msgspec import DecodeError, Struct, json
from msgspec.structs import replace

from tdopf.cluster.catalog import keys
from tdopf.cluster.catalog.checksums import create_record_put, is_damaged
from tdopf.cluster.catalog.errors import ConflictError, GridDeletedError
from tdopf.cluster.catalog.grid_store import decode_grid
from tdopf.cluster.catalog.records import CaseRecord, Contribution, FeederContributions, GridId, GridRecord
from tdopf.cluster.etcd.client import EtcdClient
from tdopf.cluster.etcd.messages import Compare, Get, KeyValue
from tdopf.cluster.storage.client import BlobClient
from tdopf.cluster.storage.digest import BlobRef
from tdopf.model.forecast_time import format_time

MAX_TIMES_PER_FEEDER = 12
_FEEDERS_PER_TRANSACTION = 800  # With the longest names, a feeder takes 9.5 KB of etcd's 8 MiB.

Contributions = tuple[Contribution, ...]


class OutdatedRevisionError(ConflictError):
    """A feeder's contributions, or its grid, are newer than the write's ``max_revision``."""


class Exclusion(Struct, frozen=True, array_like=True):
    contribution: Contribution
    reason: str  # Its operator reads this, so it names nothing outside the feeder.


class MergeRecord(Struct, frozen=True):
    """The blob ``CaseRecord.contributions``. The rows that it refers to are kept only in the case's table."""

    merged: Contributions = ()
    excluded: tuple[Exclusion, ...] = ()
    failures: tuple[str, ...] = ()  # Why each attempt with more contributions ended.
    # The excluded feeders whose rows return if the case fails there without them. An older host may drop this.
    suspended: tuple[str, ...] = ()
    has_readmitted: bool = False  # That happens once.

    def exclude_feeders(self, reasons: Mapping[str, str]) -> "MergeRecord":
        exclusions = [Exclusion(each, reasons[each.feeder]) for each in self.merged if each.feeder in reasons]
        merged = tuple(each for each in self.merged if each.feeder not in reasons)
        return replace(self, merged=merged, excluded=(*self.excluded, *exclusions))

    def readmit_feeders(self, feeders: Collection[str]) -> "MergeRecord":
        returned = [each.contribution for each in self.excluded if each.contribution.feeder in feeders]
        merged = tuple(sorted((*self.merged, *returned), key=lambda each: each.feeder))
        excluded = tuple(each for each in self.excluded if each.contribution.feeder not in feeders)
        return replace(self, merged=merged, excluded=excluded, suspended=(), has_readmitted=True)

    def exclude_all(self, reason: str) -> "MergeRecord":
        return self.exclude_feeders(dict.fromkeys((each.feeder for each in self.merged), reason))


@dataclass(frozen=True, slots=True)
class MergedTable:
    """The fields of a ``CaseRecord`` that describe its table. Only that record is stored."""

    forecast: BlobRef
    submitted_forecast: BlobRef | None = None
    contributions: BlobRef | None = None
    contribution_count: int = 0
    excluded_contribution_count: int = 0

    @classmethod
    def from_case(cls, case: CaseRecord) -> "MergedTable":
        return cls(*(getattr(case, each.name) for each in fields(cls)))

    def apply_to_case(self, case: CaseRecord) -> CaseRecord:
        return replace(case, **{each.name: getattr(self, each.name) for each in fields(self)})


async def store_merge_record(blobs: BlobClient, record: MergeRecord) -> BlobRef:
    return await blobs.put(json.encode(record))


async def read_merge_record(blobs: BlobClient, ref: BlobRef) -> MergeRecord:
    return json.decode(await blobs.get(ref), type=MergeRecord)


def describe_merged_table(forecast: BlobRef, submitted: BlobRef, record: MergeRecord, ref: BlobRef) -> MergedTable:
    return MergedTable(forecast, submitted if record.merged else None, ref, len(record.merged), len(record.excluded))


def get_earliest_time(grid: GridRecord) -> datetime | None:
    """Return the earliest time for which the grid can still accept a forecast or a correction."""
    return grid.newest_accepted_time.replace(microsecond=0) if grid.newest_accepted_time else None


def add_contribution(stored: Contributions, contribution: Contribution, grid: GridRecord) -> Contributions:
    """Replace the contribution of the same time. Those before ``latest`` can never be merged, and are dropped."""
    time = contribution.forecast_time
    if (earliest := get_earliest_time(grid)) and time.replace(microsecond=0) < earliest:
        raise ConflictError(
            f"these rows are too late: forecast time {format_time(time)} is before the newest accepted forecast of "
            f"grid {grid.name!r}, {format_time(earliest)}"
        )
    kept = [
        each
        for each in stored
        if each.forecast_time != time and not (grid.latest and each.forecast_time < grid.latest.case.forecast_time)
    ]
    # While the region sends no forecasts, the oldest are the least likely to be needed.
    kept = sorted(kept, key=lambda each: each.received_at)[1 - MAX_TIMES_PER_FEEDER :]
    return (*kept, contribution)


def decode_contributions(item: KeyValue | None) -> Contributions:
    """A damaged record counts as empty, so that it costs no forecast. The feeder's next contribution replaces it."""
    if item and not is_damaged(item):
        with suppress(DecodeError, UnicodeDecodeError):
            return json.decode(item.value, type=FeederContributions).contributions
    return ()


async def store_contributions(
    etcd: EtcdClient, grid: GridId, contributions: Sequence[Contribution], max_revision: float
) -> list[Contribution]:
    """Store one contribution for each of some feeders, and return those that they replace."""
    by_feeder, time = {each.feeder: each for each in contributions}, contributions[0].forecast_time

    def add_own_contribution(feeder: str, stored: Contributions, record: GridRecord) -> Contributions:
        return add_contribution(stored, by_feeder[feeder], record)

    previous = await _update_feeders(etcd, grid, list(by_feeder), add_own_contribution, max_revision)
    return [each for each in previous if each.forecast_time == time]


async def remove_contribution(etcd: EtcdClient, grid: GridId, feeder: str, time: datetime, max_revision: float) -> None:
    def remove_time(_: str, stored: Contributions, __: GridRecord) -> Contributions:
        return tuple(each for each in stored if each.forecast_time != time)

    await _update_feeders(etcd, grid, [feeder], remove_time, max_revision)


async def read_contributions(
    etcd: EtcdClient, grid: str, time: datetime, feeders: Collection[str] = ()
) -> list[Contribution]:
    """Return the contributions for ``time`` of ``feeders``, by default of all, in the order of their names."""
    prefix = keys.format_contribution_prefix(grid)
    items: Sequence[KeyValue | None]
    if len(feeders) == 1:  # Concurrent requests share this read.
        items = await etcd.get_keys(*(prefix + feeder for feeder in feeders))
    else:
        items = (await etcd.get_prefix(prefix)).items
    stored = (each for item in items for each in decode_contributions(item))
    return [each for each in stored if each.forecast_time == time and (not feeders or each.feeder in feeders)]


async def _update_feeders(
    etcd: EtcdClient,
    grid: GridId,
    feeders: Sequence[str],
    transition: Callable[[str, Contributions, GridRecord], Contributions],
    max_revision: float,
) -> list[Contribution]:
    """Apply ``transition`` to each feeder's contributions, and return all that they had before.

    It changes none that were written after ``max_revision``. It also writes unchanged ones, so that the withdrawal of
    rows that are still in transit outdates them.
    """
    prefix, grid_key, previous = keys.format_contribution_prefix(grid.name), keys.GRIDS + grid.name, []
    for start in range(0, len(feeders), _FEEDERS_PER_TRANSACTION):
        batch = feeders[start : start + _FEEDERS_PER_TRANSACTION]
        batch_keys = [prefix + feeder for feeder in batch]
        while True:
            if len(batch) == 1:  # Concurrent requests share this read.
                grid_item, *items = await etcd.get_keys(grid_key, *batch_keys)
            else:
                reads = (await etcd.transact([], list(map(Get, (grid_key, *batch_keys))))).reads
                grid_item, *items = (next(iter(read), None) for read in reads)
            if grid_item is None or (record := decode_grid(grid_item)).id != grid:
                raise GridDeletedError(f"grid {grid.name!r} was deleted during this operation")
            conditions, writes = [Compare.create_revision(grid_key, grid_item.create_revision)], []
            stored = list(map(decode_contributions, items))
            for feeder, key, item, current in zip(batch, batch_keys, items, stored, strict=True):
                updated, mod_revision = transition(feeder, current, record), item.mod_revision if item else 0
                if updated != current and max(mod_revision, grid_item.create_revision) > max_revision:
                    raise OutdatedRevisionError(
                        f"a write to the contributions of feeder {feeder!r}, or the addition of grid {grid.name!r}, "
                        "has followed the ETag in If-Match; repeat this write with a new ETag only if it is still "
                        "intended"
                    )
                conditions.append(Compare.mod_revision(key, mod_revision))
                writes.append(create_record_put(key, FeederContributions(updated)))
            if (await etcd.transact(conditions, writes)).succeeded:
                previous += [each for current in stored for each in current]
                break
    return previous
