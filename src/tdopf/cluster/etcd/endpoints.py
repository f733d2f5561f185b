"""HTTP requests to the JSON gateways of the etcd members, with failover between them."""

import asyncio
import ssl
import time
from collections import Counter
from collections.abc import AsyncGenerator, AsyncIterator, Callable, Iterator, Sequence
from contextlib import asynccontextmanager, contextmanager
from functools import cached_property

import aiohttp
import msgspec

from tdopf.cluster.config.schema import Address
from tdopf.cluster.etcd.admission import CONCURRENCY, RequestQueue, TrafficClass
from tdopf.cluster.etcd.messages import EtcdError, EtcdUnavailableError, Json
from tdopf.cluster.transport.tasks import BackgroundTasks

# gRPC status codes: cancelled, unknown, deadline exceeded, internal, unavailable.
_RETRYABLE_CODES = {1, 2, 4, 13, 14}
# These concern one member only, but share their codes with permanent errors.
_RETRYABLE_MESSAGES = {"etcdserver: too many requests", "etcdserver: rpc not supported for learner"}
_RETRY_DELAY_SECONDS = 0.05
# A member forwards a request to its leader only once, so one sent just after the leader stopped gets no answer.
# It is sent to that member again after about one election; the delay then doubles, for slow disks.
_FIRST_RESEND_SECONDS = 1.0
# Cancelling an HTTP/1.1 request closes its connection, and a TLS handshake costs etcd far more than a request. An
# attempt whose answer is no longer needed therefore gets this long to finish.
_ABANDONED_ATTEMPT_SECONDS = 2.0
# A member without a leader then refuses a request at once instead of holding it.
_HEADERS = {"Grpc-Metadata-hasleader": "true", "Content-Type": "application/json"}
# etcd logs a warning for each request that has both this header and a client certificate.
OMITTED_HEADERS = ("Accept",)


class EtcdEndpoints:
    def __init__(self, get_addresses: Callable[[], Sequence[Address]], tls_context: ssl.SSLContext) -> None:
        self._get_addresses = get_addresses
        self._tls_context = tls_context
        self._last_responder: Address | None = None
        self._queues = {name: RequestQueue(concurrency) for name, concurrency in CONCURRENCY.items()}
        self._attempts = BackgroundTasks()
        self.response_times: dict[Address, float] = {}

    @cached_property
    def _session(self) -> aiohttp.ClientSession:
        connector = aiohttp.TCPConnector(ssl=self._tls_context, limit=0, keepalive_timeout=600)
        return aiohttp.ClientSession(
            connector=connector, headers=_HEADERS, skip_auto_headers=OMITTED_HEADERS, timeout=aiohttp.ClientTimeout()
        )

    def get_addresses(self) -> list[Address]:
        """Return the members' addresses, starting with the one that answered last."""
        return sorted(self._get_addresses(), key=lambda address: address != self._last_responder)

    def prefer_member(self, address: Address) -> None:
        """Send requests to ``address`` first, until another member answers in its stead."""
        self._last_responder = address

    async def post_to_member(self, address: Address, path: str, body: Json, queue: RequestQueue | None = None) -> Json:
        """Send one request to one member, within the member's capacity in ``queue``. The caller sets the timeout."""
        data = msgspec.json.encode(body)
        if queue is None:
            attempt = self._start_attempt(address, path, data)
        elif queue.has_capacity(address):
            attempt = self._start_counted_attempt(address, path, data, queue)
        else:
            raise EtcdUnavailableError(f"etcd member {address} has too many unanswered requests")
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
        queue = self._queues[traffic_class]
        failures: dict[Address, str] = {}
        try:
            async with asyncio.timeout(timeout), queue.admit_request():
                return await self._post_until_answered(path, msgspec.json.encode(body), hedge_delay, queue, failures)
        except TimeoutError:
            reason = "; ".join(failures.values()) or "no member answered"
            raise EtcdUnavailableError(f"etcd request {path} did not complete within {timeout:g} s: {reason}") from None

    @asynccontextmanager
    async def admit_request(
        self, path: str, timeout: float, traffic_class: TrafficClass
    ) -> AsyncIterator[RequestQueue]:
        """Hold one slot of the queue for calls of ``post_to_member``."""
        try:
            async with asyncio.timeout(timeout), self._queues[traffic_class].admit_request():
                yield self._queues[traffic_class]
        except TimeoutError:
            raise EtcdUnavailableError(f"etcd request {path} did not complete within {timeout:g} s") from None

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

    async def _post_until_answered(
        self, path: str, data: bytes, hedge_delay: float, queue: RequestQueue, failures: dict[Address, str]
    ) -> tuple[Json, int]:
        """Try another member when an attempt fails or, if the hedge budget permits, after ``hedge_delay`` seconds."""
        running: dict[asyncio.Future[Json], Address] = {}
        send_counts: Counter[Address] = Counter()
        resend_times: dict[Address, float] = {}
        try:
            while True:
                now, wait_seconds = time.monotonic(), _RETRY_DELAY_SECONDS
                members = sorted(self.get_addresses(), key=lambda member: send_counts[member])
                ready = [item for item in members if resend_times.get(item, now) <= now and queue.has_capacity(item)]
                if ready and (not running or queue.take_hedge_token(now)):
                    address, wait_seconds = ready[0], hedge_delay
                    resend_times[address] = now + _FIRST_RESEND_SECONDS * 2 ** list(running.values()).count(address)
                    send_counts[address] += 1
                    running[self._start_counted_attempt(address, path, data, queue)] = address
                if not running:
                    await asyncio.sleep(wait_seconds)
                    continue
                finished, _ = await asyncio.wait(running, timeout=wait_seconds, return_when=asyncio.FIRST_COMPLETED)
                for attempt in finished:
                    address = running.pop(attempt)
                    try:
                        response = attempt.result()
                    except EtcdUnavailableError as error:
                        failures[address] = str(error)
                        resend_times[address] = time.monotonic() + _RETRY_DELAY_SECONDS * min(send_counts[address], 4)
                    else:
                        self._last_responder = address
                        return response, send_counts.total()
        finally:
            for attempt in running:
                _abandon_attempt(attempt)

    def _start_counted_attempt(
        self, address: Address, path: str, data: bytes, queue: RequestQueue
    ) -> asyncio.Future[Json]:
        attempt = self._start_attempt(address, path, data)
        queue.attempt_counts[address] += 1
        attempt.add_done_callback(lambda _: queue.attempt_counts.subtract([address]))
        return attempt

    def _start_attempt(self, address: Address, path: str, data: bytes) -> asyncio.Future[Json]:
        async def send_request() -> Json:
            with _translate_connection_errors(address):
                async with self._session.post(f"https://{address}/v3/{path}", data=data) as response:
                    result = _decode_response(address, await response.read())
            self.response_times[address] = time.monotonic()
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
