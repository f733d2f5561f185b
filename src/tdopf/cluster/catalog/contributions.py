"""The rows that operators have contributed for coming forecasts, and the record of those that a case has merged.

One etcd key holds a feeder's contributions for a few times, so that no operator can make etcd grow.
"""

from collections.abc import Callable, Collection, Iterable, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass, fields
from datetime import datetime
from operator import attrgetter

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
from tdopf.model.errors import InputError
from tdopf.model.forecast_time import format_time

MAX_TIMES_PER_FEEDER = 12
SHORT_DIGEST_LENGTH = 16  # Of the digests in a ``Contribution``.
# A table is stored by one transaction, which etcd limits to 4,096 operations and 8 MiB.
MAX_FEEDERS_PER_TABLE = 4000
_MAX_TRANSACTION_BYTES = 7 << 20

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
    ignored_row_counts: dict[str, int] = {}  # By feeder: its rows with an offset that the case lacks, if any.
    device_feeders: tuple[str, ...] = ()  # See ``MergedRows``.

    def select_unconsidered(self, stored: Iterable[Contribution]) -> list[Contribution]:
        """Return those of ``stored`` that the case has not excluded, and whose rows it lacks."""
        merged = {(each.feeder, each.rows) for each in self.merged}
        excluded = {(each.contribution.feeder, each.contribution.received_at) for each in self.excluded}
        return [
            each
            for each in stored
            if (each.feeder, each.rows) not in merged and (each.feeder, each.received_at) not in excluded
        ]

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
    return MergedTable(
        forecast, None if submitted == forecast else submitted, ref, len(record.merged), len(record.excluded)
    )


def get_earliest_time(grid: GridRecord) -> datetime | None:
    """Return the earliest time for which the grid can still accept a forecast or a correction."""
    if (time := grid.newest_accepted_time) is None:
        return None
    cases = (*grid.pending, grid.latest.case if grid.latest else None, grid.last_failure)
    # A sequence time has the revision in its microseconds.
    truncated = time.replace(microsecond=time.microsecond // 1000 * 1000)
    return next((case.forecast_time for case in cases if case and case.sequence_time == time), truncated)


def add_contribution(stored: Contributions, contribution: Contribution, grid: GridRecord) -> Contributions:
    """Replace the contribution of the same time. Those before ``latest`` can never be merged, and are dropped."""
    time = contribution.forecast_time
    if (earliest := get_earliest_time(grid)) and time < earliest:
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
) -> tuple[list[Contribution], list[Contribution]]:
    """Store one contribution for each of some feeders, or none. Return the stored ones, and those that they displace.

    The repetition of a request that has been executed changes nothing, and returns what that request stored.
    """
    by_feeder = {each.feeder: each for each in contributions}
    if len(by_feeder) > MAX_FEEDERS_PER_TABLE:
        raise InputError(f"the table names {len(by_feeder)} feeders; the limit is {MAX_FEEDERS_PER_TABLE}, so split it")
    written, displaced = list(contributions), list[Contribution]()

    def add_contributions(stored: list[Contributions], record: GridRecord) -> list[Contributions] | None:
        nonlocal written, displaced
        previous = [each for own in stored for each in own]
        if repeated := {each.feeder: each for each in previous if _is_repetition(by_feeder[each.feeder], each)}:
            written, displaced = list((by_feeder | repeated).values()), []
            return None
        updated = [add_contribution(own, each, record) for own, each in zip(stored, contributions, strict=True)]
        kept, earliest = {each for own in updated for each in own}, get_earliest_time(record)
        displaced = [each for each in previous if each not in kept and not (earliest and each.forecast_time < earliest)]
        return updated

    await _update_feeders(etcd, grid, list(by_feeder), add_contributions, max_revision)
    return written, displaced


def _is_repetition(new: Contribution, stored: Contribution) -> bool:
    identify = attrgetter("request_digest", "forecast_time", "rows")
    return bool(new.request_digest) and identify(new) == identify(stored)


async def remove_contribution(etcd: EtcdClient, grid: GridId, feeder: str, time: datetime, max_revision: float) -> None:
    def remove_time(stored: list[Contributions], _: GridRecord) -> list[Contributions]:
        return [tuple(each for each in own if each.forecast_time != time) for own in stored]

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
    transition: Callable[[list[Contributions], GridRecord], list[Contributions] | None],
    max_revision: float,
) -> None:
    """Apply ``transition`` to the contributions of ``feeders`` in one transaction, unless it returns None.

    It changes none that were written after ``max_revision``. It also writes unchanged ones, so that the withdrawal of
    rows that are still in transit outdates them.
    """
    grid_key = keys.GRIDS + grid.name
    feeder_keys = [keys.format_contribution_prefix(grid.name) + feeder for feeder in feeders]
    while True:
        if len(feeders) == 1:  # Concurrent requests share this read.
            grid_item, *items = await etcd.get_keys(grid_key, *feeder_keys)
        else:
            reads = (await etcd.transact([], list(map(Get, (grid_key, *feeder_keys))))).reads
            grid_item, *items = (next(iter(read), None) for read in reads)
        if grid_item is None or (record := decode_grid(grid_item)).id != grid:
            raise GridDeletedError(f"grid {grid.name!r} was deleted during this operation")
        stored = list(map(decode_contributions, items))
        if (results := transition(stored, record)) is None:
            return
        conditions, writes = [Compare.create_revision(grid_key, grid_item.create_revision)], []
        for feeder, key, item, current, updated in zip(feeders, feeder_keys, items, stored, results, strict=True):
            mod_revision = item.mod_revision if item else 0
            if updated != current and max(mod_revision, grid_item.create_revision) > max_revision:
                raise OutdatedRevisionError(
                    f"a write to the contributions of feeder {feeder!r}, or the addition of grid {grid.name!r}, "
                    "has followed the ETag in If-Match; repeat this write with a new ETag only if it is still intended"
                )
            conditions.append(Compare.mod_revision(key, mod_revision))
            writes.append(create_record_put(key, FeederContributions(updated)))
        if (byte_count := sum(2 * len(put.key.encode()) + len(put.value) for put in writes)) > _MAX_TRANSACTION_BYTES:
            raise InputError(
                f"the records of the table's {len(feeders)} feeders have {byte_count} bytes; the limit is "
                f"{_MAX_TRANSACTION_BYTES}, so split it"
            )
        if (await etcd.transact(conditions, writes)).succeeded:
            return
