"""HTTP requests to the JSON gateways of the etcd members, with failover between them."""

import asyncio
import ssl
import time
from collections.abc import AsyncGenerator, Callable, Iterator, Sequence
from contextlib import contextmanager
from functools import cached_property, partial

import aiohttp
import msgspec

from tdopf.cluster.config.schema import Address
from tdopf.cluster.etcd.messages import EtcdError, EtcdUnavailableError, Json
from tdopf.cluster.transport.tasks import AttemptsFailedError, run_hedged

# gRPC status codes: cancelled, unknown, deadline exceeded, internal, unavailable.
_RETRYABLE_CODES = {1, 2, 4, 13, 14}
# These concern one member only, but share their codes with permanent errors.
_RETRYABLE_MESSAGES = {"etcdserver: too many requests", "etcdserver: rpc not supported for learner"}
_RETRY_DELAY_SECONDS = 0.05
# A member forwards a request to its leader only once, so one sent just after the leader stopped gets no answer.
# The first round of attempts is abandoned after about one election; later rounds last longer, for slow disks.
_FIRST_ROUND_TIMEOUT_SECONDS = 1.0
# A member without a leader then refuses a request at once instead of holding it.
_HEADERS = {"Grpc-Metadata-hasleader": "true", "Content-Type": "application/json"}


class EtcdEndpoints:
    def __init__(self, get_addresses: Callable[[], Sequence[Address]], tls_context: ssl.SSLContext) -> None:
        self._get_addresses = get_addresses
        self._tls_context = tls_context
        self._last_responder: Address | None = None
        self.response_times: dict[Address, float] = {}

    @cached_property
    def _session(self) -> aiohttp.ClientSession:
        connector = aiohttp.TCPConnector(ssl=self._tls_context, limit=0, limit_per_host=64, keepalive_timeout=600)
        return aiohttp.ClientSession(connector=connector, headers=_HEADERS, timeout=aiohttp.ClientTimeout())

    def get_addresses(self) -> list[Address]:
        """Return the members' addresses, starting with the one that answered last."""
        return sorted(self._get_addresses(), key=lambda address: address != self._last_responder)

    async def post_to_member(self, address: Address, path: str, body: Json) -> Json:
        """Send one request to one member. The caller sets the timeout."""
        with _translate_connection_errors(address):
            async with self._session.post(f"https://{address}/v3/{path}", data=msgspec.json.encode(body)) as response:
                result = _decode_response(address, await response.read())
        self.response_times[address] = time.monotonic()
        return result

    async def post(self, path: str, body: Json, *, hedge_delay: float, timeout: float) -> tuple[Json, int]:
        """Return the first response of any member, and the number of attempts that were started."""
        attempt_count = 0
        reason = "no member answered"

        async def attempt_request(address: Address) -> Json:
            nonlocal attempt_count
            attempt_count += 1
            response = await self.post_to_member(address, path, body)
            self._last_responder = address
            return response

        loop = asyncio.get_running_loop()
        deadline, round_timeout = loop.time() + timeout, _FIRST_ROUND_TIMEOUT_SECONDS
        while loop.time() < deadline:
            attempts = [partial(attempt_request, address) for address in self.get_addresses()]
            try:
                async with asyncio.timeout_at(min(deadline, loop.time() + round_timeout)):
                    return await run_hedged(attempts, hedge_delay, (EtcdUnavailableError,)), attempt_count
            except TimeoutError:
                round_timeout *= 2
            except AttemptsFailedError as error:
                reason = str(error)
                await asyncio.sleep(_RETRY_DELAY_SECONDS)
        raise EtcdUnavailableError(f"etcd request {path} did not complete within {timeout:g} s: {reason}")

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
        await self._session.close()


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
