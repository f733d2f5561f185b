"""HTTP requests that fail over between gateways. Every request that the client sends is idempotent."""

import copy
import ipaddress
import ssl
import threading
import time
from collections.abc import Callable, Mapping, Sequence
from concurrent.futures import Future, wait
from contextlib import closing
from os import PathLike
from typing import Any, BinaryIO, TypeVar
from urllib.parse import quote

import httpx
import msgspec

from tdopf.api.errors import InvalidRequestError, UnavailableError, create_error
from tdopf.api.types import ErrorReply

T = TypeVar("T")

_CONNECT_TIMEOUT_SECONDS = 2.0
# A lost host sends no reset. While another gateway is untried, a connection or a small reply may take only this long.
_FAILOVER_TIMEOUT_SECONDS = 0.5
# While a response is pending, the gateway's liveness is probed this often.
_PROBE_INTERVAL_SECONDS = 0.3
# The delay before each pass over all the gateways.
_RETRY_DELAYS_SECONDS = (0.0, 0.25, 1.0)


def quote_segment(name: str) -> str:
    """Percent-encode ``name`` so that it is exactly one segment of a URL path or a file path."""
    return name.replace(".", "%2E") if name in (".", "..") else quote(name, safe=":")


def format_path(*segments: str) -> str:
    return "/".join(["/v1", *map(quote_segment, segments)])


class GatewayPool:
    """Keeps using one gateway until it is unavailable, then moves to the next. Safe to share between threads."""

    def __init__(self, urls: Sequence[str], token: str, ca_file: str | PathLike[str] | None, timeout: float) -> None:
        self._urls = [_normalize_url(url) for url in urls]
        self._preferred_index = 0
        self._timeout = timeout
        if not (token.isascii() and token.isprintable()):
            raise InvalidRequestError("token must consist of printable ASCII characters")
        # Loading the system's certificates takes 40 ms, which plain HTTP on loopback does not need.
        uses_https = any(url.startswith("https:") for url in self._urls)
        tls = ssl.create_default_context(cafile=ca_file) if uses_https else ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        # A mount of None overrides the environment's proxies, which would receive a plain HTTP request's token.
        direct_mounts = {f"all://{url.netloc.decode()}": None for url in map(httpx.URL, self._urls) if _is_direct(url)}
        self._session = httpx.Client(headers={"Authorization": f"Bearer {token}"}, verify=tls, mounts=direct_mounts)

    def close(self) -> None:
        self._session.close()

    def split_by_gateway(self) -> list["GatewayPool"]:
        """Return one pool that prefers each gateway. They share this pool's connections, and fail over separately."""
        pools = [copy.copy(self) for _ in self._urls]
        for offset, pool in enumerate(pools):
            pool._preferred_index = (self._preferred_index + offset) % len(pools)
        return pools

    def request_json(self, method: str, path: str, reply_type: type[T], **options: Any) -> T:
        """Send a request with the ``options`` of ``send_request``, and decode the body as ``reply_type``."""
        return msgspec.json.decode(self.send_request(method, path, httpx.Response.read, **options), type=reply_type)

    def get_bytes(self, path: str) -> bytes:
        return self.send_request("GET", path, httpx.Response.read)

    def send_request(
        self,
        method: str,
        path: str,
        read_response: Callable[[httpx.Response], T],
        *,
        query: Mapping[str, str | float | None] | None = None,
        headers: Mapping[str, str] | None = None,
        body: bytes | BinaryIO = b"",
        wait_seconds: float = 0.0,
        is_urgent: bool = False,
    ) -> T:
        """Return ``read_response`` of the first successful response. A response that breaks off is requested again.

        ``wait_seconds`` is how long the gateway is expected to hold the request; it is added to the timeout.
        A read that ``is_urgent`` is cheap to repeat, and leaves the first gateway as soon as that is late. Any
        other attempt ends once its gateway fails a probe, unless ``body`` is a file, which attempts cannot share.
        """
        parameters = {name: value for name, value in (query or {}).items() if value is not None}
        failures: dict[str, str] = {}
        status_code = None
        first_index = self._preferred_index
        for delay in _RETRY_DELAYS_SECONDS:
            time.sleep(delay)
            for offset in range(len(self._urls)):
                index = (first_index + offset) % len(self._urls)
                url = self._urls[index]
                has_untried_gateway = len(failures) < len(self._urls) - 1
                has_short_timeout = is_urgent and not failures
                timeout = self._choose_timeout(wait_seconds, has_untried_gateway, has_short_timeout)
                if not isinstance(body, bytes):
                    body.seek(0)
                request = self._session.build_request(
                    method, url + path, params=parameters, headers=headers, content=body, timeout=timeout
                )
                try:
                    if has_untried_gateway and not has_short_timeout and isinstance(body, bytes):
                        response = self._send_with_probes(request, url)
                    else:
                        response = self._session.send(request, stream=True)
                    with closing(response):
                        self._preferred_index = index
                        if response.is_error:
                            raise create_error(_read_error(response))
                        return read_response(response)
                except UnavailableError as error:
                    failures[url], status_code = str(error), error.status_code
                except httpx.TransportError as error:
                    failures[url] = str(error) or type(error).__name__
        details = "; ".join(f"{url}: {failure}" for url, failure in failures.items())
        raise UnavailableError(f"no gateway completed the request ({details})", status_code)

    def _send_with_probes(self, request: httpx.Request, url: str) -> httpx.Response:
        """Return the whole response to ``request``, or raise as soon as the gateway at ``url`` fails a probe.

        A blocking request cannot be cancelled, so an abandoned one stays on its thread until its own timeout.
        """
        response: Future[httpx.Response] = Future()

        def receive_response() -> None:
            try:
                response.set_result(self._session.send(request))
            except Exception as error:
                response.set_exception(error)

        threading.Thread(target=receive_response, daemon=True).start()
        while not wait([response], _PROBE_INTERVAL_SECONDS).done:
            try:
                self._session.head(url + "/healthz", timeout=_FAILOVER_TIMEOUT_SECONDS)
            except httpx.TransportError:
                if not response.done():
                    raise
        return response.result()

    def _choose_timeout(self, wait_seconds: float, has_untried_gateway: bool, has_short_timeout: bool) -> httpx.Timeout:
        connect_seconds = min(
            self._timeout, _FAILOVER_TIMEOUT_SECONDS if has_untried_gateway else _CONNECT_TIMEOUT_SECONDS
        )
        reply_seconds = connect_seconds if has_untried_gateway and has_short_timeout else self._timeout
        return httpx.Timeout(reply_seconds + wait_seconds, connect=connect_seconds)


def _is_direct(url: httpx.URL) -> bool:
    """Return whether to bypass any proxy. Only HTTPS to another host is tunnelled through one."""
    try:
        is_loopback = ipaddress.ip_address(url.host).is_loopback
    except ValueError:
        is_loopback = url.host == "localhost"
    return is_loopback or url.scheme == "http"


def _normalize_url(text: str) -> str:
    try:
        url = httpx.URL(text.strip())
    except httpx.InvalidURL as error:
        raise InvalidRequestError(f"gateway URL {text!r} is invalid: {error}") from error
    if url.scheme not in ("http", "https") or not url.host:
        raise InvalidRequestError(f"gateway URL {text!r} must start with http:// or https://")
    return str(url).rstrip("/")


def _read_error(response: httpx.Response) -> ErrorReply:
    try:
        return msgspec.json.decode(response.read(), type=ErrorReply)
    except msgspec.DecodeError:  # The response came from a proxy.
        return ErrorReply(response.status_code, f"HTTP {response.status_code} {response.reason_phrase}")
