"""HTTP requests to the JSON gateways of the etcd members, with failover between them."""

import asyncio
import math
import ssl
import time
from collections import Counter, deque
from collections.abc import AsyncGenerator, AsyncIterator, Callable, Collection, Iterator, Sequence
from contextlib import asynccontextmanager, contextmanager
from dataclasses import dataclass, field
from functools import cached_property

import aiohttp
import msgspec

from tdopf.cluster.config.schema import Address, compute_majority
from tdopf.cluster.etcd.admission import CONCURRENCY, RequestQueue, TrafficClass
from tdopf.cluster.etcd.agreement import Responses
from tdopf.cluster.etcd.messages import EtcdError, EtcdUnavailableError, Json
from tdopf.cluster.transport.tasks import AttemptsFailedError, BackgroundTasks, gather_quorum

# gRPC status codes: cancelled, unknown, deadline exceeded, internal, unavailable.
_RETRYABLE_CODES = {1, 2, 4, 13, 14}
# These concern one member only, but share their codes with permanent errors.
_RETRYABLE_MESSAGES = {"etcdserver: too many requests", "etcdserver: rpc not supported for learner"}
_RETRY_DELAY_SECONDS = 0.05
_CONFIRMATION_DELAY_SECONDS = 0.15
# A member forwards a request to its leader only once, so one sent just after the leader stopped gets no answer.
# It is sent to that member again after about one election; the delay then doubles, for slow disks.
_FIRST_RESEND_SECONDS = 1.0
# Cancelling an HTTP/1.1 request closes its connection, and a TLS handshake costs etcd far more than a request. An
# attempt whose answer is no longer needed therefore gets this long to finish.
_ABANDONED_ATTEMPT_SECONDS = 2.0
_ROUND_TRIP_SAMPLE_COUNT = 3
_MAX_ROUND_TRIP_SECONDS = 0.1  # A longer one is a stall, which must not delay the next failover.
_ROUND_TRIPS_PER_REQUEST = 5  # Of a distant follower: to it, and twice to its leader and from there to a majority.
# A member without a leader then refuses a request at once instead of holding it.
_HEADERS = {"Grpc-Metadata-hasleader": "true", "Content-Type": "application/json"}
# etcd logs a warning for each request that has both this header and a client certificate.
OMITTED_HEADERS = ("Accept",)


@dataclass
class AdmittedRequest:
    path: str
    hedge_delay: float
    queue: RequestQueue
    failures: dict[Address, str] = field(default_factory=dict)  # Each member's last error.
    attempt_count: int = 0


class EtcdEndpoints:
    def __init__(
        self,
        get_addresses: Callable[[], Sequence[Address]],
        tls_context: ssl.SSLContext,
        rank_address: Callable[[Address], int] = lambda _: 0,
    ) -> None:
        """``rank_address`` is lower for a nearer member."""
        self._rank_address = rank_address
        self._get_addresses = get_addresses
        self._tls_context = tls_context
        self._ranks: dict[Address, int] = {}
        self._queues = {name: RequestQueue(concurrency) for name, concurrency in CONCURRENCY.items()}
        self._attempts = BackgroundTasks()
        self.response_times: dict[Address, float] = {}
        self.transaction_times: dict[Address, float] = {}  # The same, for transactions only.
        self.opened_connection_count = 0  # Increases before the first response of a restarted member.
        # The times in which a majority answered the last calls of ``fetch_applied``, which need no other member.
        self._round_trip_samples = deque([0.0], maxlen=_ROUND_TRIP_SAMPLE_COUNT)

    @cached_property
    def _session(self) -> aiohttp.ClientSession:
        async def count_connection(*_: object) -> None:
            self.opened_connection_count += 1

        tracing = aiohttp.TraceConfig()
        tracing.on_connection_create_end.append(count_connection)
        connector = aiohttp.TCPConnector(ssl=self._tls_context, limit=0, keepalive_timeout=600)
        return aiohttp.ClientSession(
            connector=connector,
            headers=_HEADERS,
            skip_auto_headers=OMITTED_HEADERS,
            timeout=aiohttp.ClientTimeout(),
            trace_configs=[tracing],
        )

    def get_addresses(self) -> list[Address]:
        """Return the members' addresses, starting with those that answered last."""
        return sorted(
            self._get_addresses(),
            key=lambda address: (self._ranks.get(address, len(self._ranks)), self._rank_address(address)),
        )

    def get_round_trip(self) -> float:
        """Return the seconds to a majority of the members and back; 0 until a read has been slow."""
        return min(*self._round_trip_samples, _MAX_ROUND_TRIP_SECONDS)

    def prefer_member(self, address: Address) -> None:
        """Send requests to ``address`` first, until another member answers in its stead."""
        self.prefer_members([address])

    def prefer_members(self, addresses: Collection[Address]) -> None:
        """Move ``addresses`` before the other members. The nearest of them come first; otherwise the order is kept."""
        ranking = sorted(
            self.get_addresses(), key=lambda each: (0, self._rank_address(each)) if each in addresses else (1, 0)
        )
        self._ranks = {address: rank for rank, address in enumerate(ranking)}

    async def post_to_member(self, address: Address, path: str, body: Json) -> Json:
        """Send one request to one member. The caller sets the timeout."""
        attempt = self._start_attempt(address, path, msgspec.json.encode(body))
        try:
            return await asyncio.shield(attempt)
        finally:
            _abandon_attempt(attempt)

    async def post(
        self,
        path: str,
        body: Json,
        *,
        hedge_delay: float,
        timeout: float,
        traffic_class: TrafficClass = TrafficClass.ORDINARY,
    ) -> tuple[Json, int]:
        """Return the first response of any member, and the number of attempts. ``timeout`` includes the queueing."""
        async with self.admit_request(path, hedge_delay, timeout, traffic_class) as request:
            return (await self.fetch_first_response(request, body))[1], request.attempt_count

    @asynccontextmanager
    async def admit_request(
        self, path: str, hedge_delay: float, timeout: float, traffic_class: TrafficClass
    ) -> AsyncIterator[AdmittedRequest]:
        """Hold one slot of the queue. The end of ``timeout``, which includes the queueing, cancels the block."""
        request = AdmittedRequest(path, hedge_delay, self._queues[traffic_class])
        try:
            async with asyncio.timeout(timeout), request.queue.admit_request():
                yield request
        except TimeoutError:
            reason = "; ".join(request.failures.values()) or "too few members answered"
            raise EtcdUnavailableError(f"etcd request {path} did not complete within {timeout:g} s: {reason}") from None

    async def fetch_first_response(self, request: AdmittedRequest, body: Json) -> tuple[Address, Json]:
        ((address, response),) = (await self.fetch_responses(request, body, lambda found: 1 - len(found))).items()
        if isinstance(response, EtcdError):
            raise response
        self.prefer_member(address)
        return address, response

    async def fetch_responses(
        self,
        request: AdmittedRequest,
        body: Json,
        count_missing: Callable[[Responses], int],
        report_delay: Callable[[], None] = lambda: None,
    ) -> Responses:
        """Return the members' responses or rejections, once ``count_missing`` of them is 0.

        That many members are asked at once. Another is tried when an attempt fails or, if the hedge budget permits,
        after the request's ``hedge_delay``. From ``_CONFIRMATION_DELAY_SECONDS`` after the first response,
        ``report_delay`` and ``count_missing`` are called periodically.
        """
        data, queue = msgspec.json.encode(body), request.queue
        travel_seconds = _ROUND_TRIPS_PER_REQUEST * self.get_round_trip()
        responses: dict[Address, Json | EtcdError] = {}
        running: dict[asyncio.Future[Json], Address] = {}
        send_counts: Counter[Address] = Counter()
        resend_times: dict[Address, float] = {}
        missing_count, hedge_time, report_time = count_missing(responses), 0.0, math.inf
        try:
            while True:
                now = time.monotonic()
                if responses:
                    report_time = min(report_time, now + max(_CONFIRMATION_DELAY_SECONDS, travel_seconds))
                if now >= report_time:
                    report_delay()
                    if not (missing_count := count_missing(responses)):
                        return responses
                members = sorted(self.get_addresses(), key=lambda member: send_counts[member])
                ready = [
                    member
                    for member in members
                    if member not in responses and resend_times.get(member, now) <= now and queue.has_capacity(member)
                ]
                if ready and (len(running) < missing_count or (now >= hedge_time and queue.take_hedge_token(now))):
                    address, hedge_time = ready[0], now + max(request.hedge_delay, travel_seconds)
                    resend_times[address] = now + _FIRST_RESEND_SECONDS * 2 ** list(running.values()).count(address)
                    send_counts[address] += 1
                    request.attempt_count += 1
                    running[self._start_counted_attempt(address, request.path, data, queue)] = address
                    continue
                is_waiting_to_hedge = len(running) >= missing_count and now < hedge_time
                wait_seconds = hedge_time - now if is_waiting_to_hedge else _RETRY_DELAY_SECONDS
                if not running:
                    await asyncio.sleep(wait_seconds)
                    continue
                finished, _ = await asyncio.wait(running, timeout=wait_seconds, return_when=asyncio.FIRST_COMPLETED)
                for attempt in finished:
                    address = running.pop(attempt)
                    try:
                        responses[address] = attempt.result()
                    except EtcdUnavailableError as error:
                        request.failures[address], hedge_time = str(error), 0.0
                        resend_times[address] = time.monotonic() + _RETRY_DELAY_SECONDS * min(send_counts[address], 4)
                    except EtcdError as error:
                        responses[address] = error
                    if not (missing_count := count_missing(responses)):
                        return responses
        finally:
            for attempt in running:
                _abandon_attempt(attempt)

    async def fetch_applied(self, request: AdmittedRequest, body: Json, response_count: int) -> dict[Address, Json]:
        """Send a serializable read to every member. Return ``response_count`` or more responses, or none."""
        addresses, data = list(filter(request.queue.has_capacity, self.get_addresses())), msgspec.json.encode(body)
        if len(addresses) < response_count:
            return {}
        attempts = [self._start_counted_attempt(each, request.path, data, request.queue, False) for each in addresses]
        start_time = time.monotonic()
        try:
            await gather_quorum(attempts, compute_majority(len(self._get_addresses())))
            self._round_trip_samples.append(time.monotonic() - start_time)
            await gather_quorum(attempts, response_count)
            pairs = zip(addresses, attempts, strict=True)
            return {
                address: attempt.result() for address, attempt in pairs if attempt.done() and not attempt.exception()
            }
        except AttemptsFailedError:
            return {}
        finally:
            for attempt in attempts:
                _abandon_attempt(attempt)

    async def stream_from_member(self, address: Address, path: str, body: Json) -> AsyncGenerator[Json, None]:
        """Yield the messages of a streaming call, one per line of the response."""
        with _translate_connection_errors(address):
            async with self._session.post(f"https://{address}/v3/{path}", data=msgspec.json.encode(body)) as response:
                incomplete_line = b""
                async for data in response.content.iter_any():
                    *lines, incomplete_line = (incomplete_line + data).split(b"\n")
                    for line in lines:
                        yield _decode_response(address, line)

    async def list_peers(self, peer_url: str) -> list[Json]:
        """Return one member's view of the membership. Its peer port answers without a quorum."""
        with _translate_connection_errors(peer_url):
            async with self._session.get(f"{peer_url}/members") as response:
                return msgspec.json.decode(await response.read(), type=list[Json] | None) or []

    async def close(self) -> None:
        await self._attempts.cancel_all()
        await self._session.close()

    def _start_counted_attempt(
        self, address: Address, path: str, data: bytes, queue: RequestQueue, needs_quorum: bool = True
    ) -> asyncio.Future[Json]:
        attempt = self._start_attempt(address, path, data, needs_quorum)
        queue.attempt_counts[address] += 1
        attempt.add_done_callback(lambda _: queue.attempt_counts.subtract([address]))
        return attempt

    def _start_attempt(
        self, address: Address, path: str, data: bytes, needs_quorum: bool = True
    ) -> asyncio.Future[Json]:
        async def send_request() -> Json:
            with _translate_connection_errors(address):
                async with self._session.post(f"https://{address}/v3/{path}", data=data) as response:
                    result = _decode_response(address, await response.read())
            if needs_quorum:  # Only such a response shows that the member serves.
                self.response_times[address] = time.monotonic()
                if path == "kv/txn":
                    self.transaction_times[address] = self.response_times[address]
            return result

        return self._attempts.start(send_request(), log_failure=False)


def _abandon_attempt(attempt: asyncio.Future[Json]) -> None:
    if not attempt.done():
        asyncio.get_running_loop().call_later(_ABANDONED_ATTEMPT_SECONDS, attempt.cancel)


@contextmanager
def _translate_connection_errors(member: Address | str) -> Iterator[None]:
    try:
        yield
    except (aiohttp.ClientError, OSError, msgspec.DecodeError) as error:
        raise EtcdUnavailableError(f"etcd member {member}: {type(error).__name__}") from error


def _decode_response(address: Address, data: bytes) -> Json:
    response = msgspec.json.decode(data, type=Json)
    # A streaming call nests its status under "error" and its message under "result".
    status = response["error"] if isinstance(response.get("error"), dict) else response
    if code := status.get("grpc_code", status.get("code")):
        is_retryable = code in _RETRYABLE_CODES or status.get("message") in _RETRYABLE_MESSAGES
        error_type = EtcdUnavailableError if is_retryable else EtcdError
        raise error_type(f"etcd member {address}: {status.get('message')}")
    return response.get("result", response)
