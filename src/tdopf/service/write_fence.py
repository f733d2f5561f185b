"""The conditions on every etcd write of a request: its token is valid, it is not cancelled, and it is not late.

A request is late if a conflicting one has taken effect since it arrived: its client may have given up, and sent that
one. Each write records itself under the keys of its resources, and requires that those of conflicting writes are no
newer than an etcd revision from the time of its arrival. A request may also have been delayed in the network, so after
any conflicting write its client must prove that it has not closed the connection. See journal/late-writes.md.
"""

import asyncio
import time
import uuid
import zlib
from collections.abc import Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass, replace
from typing import Any, NamedTuple

from aiohttp import web

from tdopf.cluster.catalog import keys
from tdopf.cluster.catalog.priority import WorkClass, get_work_class
from tdopf.cluster.catalog.study_keys import format_batch_study_id
from tdopf.cluster.etcd.admission import TrafficClass
from tdopf.cluster.etcd.client import DEFAULT_TIMEOUT, EtcdClient, Transact
from tdopf.cluster.etcd.messages import Compare, Delete, Get, Operation, Put, TransactionResult, WriteCancelledError
from tdopf.cluster.runtime.clock import CLUSTER_CLOCK
from tdopf.cluster.runtime.clock_exchange import measure_current_time
from tdopf.cluster.runtime.context import ClusterContext
from tdopf.model.errors import InputError
from tdopf.model.forecast_time import format_time, parse_revision
from tdopf.service.access import AccessControl, reauthorize_request
from tdopf.service.connection_probe import ConnectionProbe
from tdopf.service.errors import HttpError
from tdopf.service.limits import BODY_END_CALLBACK

_LAST_WRITES = keys.ROOT + "last-writes/"  # {kind}/{bucket of the resource}: the ID of the attempt that wrote last
_BUCKET_COUNT = 1024  # Bounds the keys. A collision can only refuse a slow write, which is safe to repeat.
_NO_OP_WRITE = Delete(_LAST_WRITES)

# No client gives up on a write and completes the next one this soon, so writes within it count as concurrent.
_CONCURRENCY_SECONDS = 0.3
_SAMPLE_INTERVAL_SECONDS = 0.1
_STALL_SECONDS = 0.25
_DISPATCH_ITERATION_COUNT = 12  # Twice the event loop's iterations from a new connection to its handler.


class Arrival(NamedTuple):
    time: float  # Monotonic.
    cluster_time: float
    etcd_revision: int  # One that etcd had reached by then.


class ArrivalClock:
    """A request that a resumed process reads may have been in its socket since the process stopped."""

    def __init__(self, access: AccessControl) -> None:
        self._access = access
        self._sample = Arrival(time.monotonic(), CLUSTER_CLOCK.get_time(), 0)

    def estimate_arrival(self) -> Arrival:
        """Return the present or, until the requests from a stall have been dispatched, the start of that stall."""
        if not self._is_stalled:
            self._sample = self._take_sample()
        return self._sample

    async def monitor_stalls(self) -> None:
        while True:
            self.estimate_arrival()
            while self._is_stalled:
                resumption = self._take_sample()
                for _ in range(_DISPATCH_ITERATION_COUNT):
                    await asyncio.sleep(0)
                self._sample = resumption
            await asyncio.sleep(_SAMPLE_INTERVAL_SECONDS)

    @property
    def _is_stalled(self) -> bool:
        return time.monotonic() - self._sample.time > _STALL_SECONDS

    def _take_sample(self) -> Arrival:
        return Arrival(time.monotonic(), CLUSTER_CLOCK.get_time(), self._access.etcd_revision)


@dataclass(frozen=True, slots=True)
class ConflictKeys:
    written: tuple[str, ...] = ()
    checked: tuple[str, ...] = ()


def list_conflict_keys(request: web.Request, arguments: Mapping[str, Any], *, overwrites: bool) -> ConflictKeys:
    """A write that ``overwrites`` conflicts with any other of its resource, and a submission only with a deletion."""
    grid, scope = request.match_info.get("grid"), request.match_info.get("scope")
    # Each route has its own buckets, so that frequent submissions collide with no write of another route.
    route, resource = "-".join(request.rel_url.parts[2::2]), _format_resource(request)
    if study_id := _find_study_id(request.method, arguments):  # Its submission and its withdrawal differ in path.
        route, resource = "studies", f"{grid}/{study_id}"
    any_write, deletion = (_format_key(f"{kind}-{route}", resource) for kind in ("any", "deletion"))
    written = [any_write, deletion] if request.method == "DELETE" else [any_write]
    checked = [any_write if overwrites else deletion]
    if scope:  # Gateways of directory version 3 write only this key, and the tombstone.
        checked.append(keys.TOKENS + scope)
    if grid:
        written.append(_format_key("grid", grid))
        checked.append(keys.TOMBSTONES + grid)
        if request.method == "DELETE" and len(request.match_info) == 1:
            checked.append(_format_key("grid", grid))
    return ConflictKeys(tuple(written), tuple(checked))


def _find_study_id(method: str, arguments: Mapping[str, Any]) -> str | None:
    """Return the ID of the study or replay that a request submits or withdraws, unless the gateway chooses it."""
    if "request_id" in arguments:
        return f"{keys.STUDY_ID_PREFIX}{arguments['request_id']}"
    if "index" in arguments:
        return format_batch_study_id(arguments["batch"], arguments["index"])
    case_name: str = arguments.get("time", "")
    return case_name if method == "DELETE" and case_name.startswith(keys.STUDY_ID_PREFIX) else None


def _format_resource(request: web.Request) -> str:
    """All spellings and revisions of a forecast time are one resource: a bare time may become any revision."""
    parameters = dict(request.match_info)
    with suppress(KeyError, InputError):
        parameters["time"] = format_time(parse_revision(parameters["time"])[0])
    return "/".join(parameters.values())


def _format_key(kind: str, resource: str) -> str:
    return f"{_LAST_WRITES}{kind}/{zlib.crc32(resource.encode(errors='surrogateescape')) % _BUCKET_COUNT}"


async def record_write(etcd: EtcdClient) -> None:
    """Refuse the earlier writes that conflict with the current request, even if that turns out to change nothing."""
    await etcd.transact([], [_NO_OP_WRITE])


@dataclass
class WriteFence:
    """The fence of one request, for ``fence_writes``."""

    context: ClusterContext
    access: AccessControl
    clock: ArrivalClock
    request: web.Request
    request_id: str | None
    arrival: Arrival
    conflict_keys: ConflictKeys
    needs_connection: bool  # Until the first change. A submission may outlast its client's timeout, and still count.

    def __post_init__(self) -> None:
        self._attempt_id = uuid.uuid4().hex.encode()
        self._revision = self.arrival.etcd_revision  # No conflicting write up to this one came after the request.
        self._probe = ConnectionProbe(self.request)
        self._probed_revision = 0  # No conflicting write up to this one came after the client closed its socket.

    async def confirm_arrival(self) -> None:
        """Raise 503 if the request has waited in a paused or isolated gateway, or in the network."""
        _, result = await asyncio.gather(self._confirm_arrival_revision(), self._read_checked_keys())
        self._probe.check_transport()
        conflict_revisions = [item.mod_revision for items in result.reads for item in items]

        async def probe_connection() -> None:
            await self._probe.confirm_open_after(max(conflict_revisions, default=0))
            self._probed_revision = result.revision

        if self.request.content.is_eof():
            await probe_connection()
        else:  # A client that blocks on an incomplete TLS record would not send the rest of the body.
            BODY_END_CALLBACK.set(probe_connection)

    async def _read_checked_keys(self) -> TransactionResult:
        traffic_class = TrafficClass.PRIORITY if get_work_class() is WorkClass.PRIORITY else TrafficClass.ORDINARY
        gets = [Get(key) for key in self.conflict_keys.checked]
        return await self.context.etcd.transact([], gets, traffic_class=traffic_class)

    async def _confirm_arrival_revision(self) -> None:
        await asyncio.gather(self.access.refresh_rotations(), reauthorize_request(needs_new_evidence=True))
        if (seconds := time.monotonic() - self.arrival.time) > DEFAULT_TIMEOUT:
            raise HttpError(503, f"this gateway was paused or cut off for {seconds:.0f} s with this write; repeat it")
        if (revision := self.access.etcd_revision) > self._revision and await self._is_recent():
            self._revision = revision

    async def run_transaction(
        self,
        transact: Transact,
        comparisons: Sequence[Compare],
        success: Sequence[Operation],
        failure: Sequence[Operation],
    ) -> TransactionResult:
        cancellations = [keys.CANCELLED_REQUESTS + self.request_id] if self.request_id else []
        checked_keys = self.conflict_keys.checked
        puts = [Put(key, self._attempt_id) for key in self.conflict_keys.written]
        while True:
            await reauthorize_request()
            if self.needs_connection:
                self._probe.check_transport()
            token_conditions = self.access.require_unchanged_tokens()
            revision = min(self._revision, self._probed_revision)
            conditions = [
                *token_conditions,
                *(Compare.create_revision(key, 0) for key in cancellations),
                *(Compare.mod_revision(key, revision + 1, "LESS") for key in checked_keys),
            ]
            gets = [Get(condition.key) for condition in conditions]
            result = await transact([*comparisons, *conditions], [*success, *puts], [*failure, *gets])
            if result.succeeded:
                self._revision = self._probed_revision = self.access.etcd_revision = result.revision
                self.clock.estimate_arrival()  # The client's next write arrives after this revision.
                self.needs_connection &= list(success) == [_NO_OP_WRITE]
                return result
            items = {item.key: item for items in result.reads[-len(gets) :] for item in items}
            if not items.keys().isdisjoint(cancellations):
                raise WriteCancelledError("the request was cancelled")
            if any(
                each.operand != (items[each.key].mod_revision if each.key in items else 0) for each in token_conditions
            ):
                await self.access.refresh_rotations()
                continue
            if not (
                newer := [items[key] for key in checked_keys if key in items and items[key].mod_revision > revision]
            ):
                return replace(result, reads=result.reads[: -len(gets)], counts=result.counts[: -len(gets)])
            # A retransmission finds the keys that its first transmission wrote.
            own_revisions = {item.mod_revision for item in items.values() if item.value == self._attempt_id}
            conflict_revision = max({item.mod_revision for item in newer} - own_revisions, default=0)
            if conflict_revision > self._revision and not await self._is_recent():
                raise HttpError(503, "this write was refused, since a conflicting write may have followed its arrival")
            await self._probe.confirm_open_after(conflict_revision)
            self._revision = self._probed_revision = result.revision

    async def _is_recent(self) -> bool:
        """Return whether all writes so far count as concurrent. The monotonic clock stops in a suspended host."""
        return (
            time.monotonic() - self.arrival.time < _CONCURRENCY_SECONDS
            and await measure_current_time(self.context) - self.arrival.cluster_time < _CONCURRENCY_SECONDS
        )
