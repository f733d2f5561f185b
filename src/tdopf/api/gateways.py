"""HTTP requests that fail over between gateways. Every request that the client sends is idempotent."""

import copy
import ipaddress
import ssl
import time
import uuid
from collections import deque
from collections.abc import Callable, Mapping, Sequence
from contextlib import closing, suppress
from os import PathLike
from typing import Any, BinaryIO, TypeVar
from urllib.parse import quote
from urllib.request import getproxies, proxy_bypass

import httpx
import msgspec

from tdopf.api.errors import (
    ConflictError,
    InvalidRequestError,
    PreconditionFailedError,
    ServiceError,
    UnavailableError,
    create_error,
)
from tdopf.api.failover import PROBE_INTERVAL_SECONDS, Failover
from tdopf.api.freshness import CaseFile, parse_freshness_headers
from tdopf.api.preconditions import Precondition, Repetition
from tdopf.api.probes import GatewayProbes
from tdopf.api.types import REQUEST_ID_HEADER, ErrorReply

T = TypeVar("T")

_CONNECT_TIMEOUT_SECONDS = 2.0
_MAX_REPETITION_COUNT = 100  # Of a write that keeps getting 412, as a deletion does during a batch's upload.


def quote_segment(name: str) -> str:
    """Percent-encode ``name`` so that it is exactly one segment of a URL path or a file path."""
    return name.replace(".", "%2E") if name in (".", "..") else quote(name, safe=":")


def format_path(*segments: str) -> str:
    return "/".join(["/v1", *map(quote_segment, segments)])


def decode_reply(body: bytes, reply_type: type[T]) -> T:
    try:
        return msgspec.json.decode(body, type=reply_type)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise ServiceError(f"the response {body[:80]!r} is not that of a tdopf gateway: {error}") from error


class GatewayPool:
    """Keeps using one gateway until it is unavailable, then moves to the next. Safe to share between threads."""

    def __init__(self, urls: Sequence[str], token: str, ca_file: str | PathLike[str] | None, timeout: float) -> None:
        self._urls = list(dict.fromkeys(map(_normalize_url, urls)))
        self._preferred_index = 0
        self._timeout = timeout
        if not (token.isascii() and token.isprintable()):
            raise InvalidRequestError("token must consist of printable ASCII characters")
        # Loading the system's certificates takes 40 ms, which plain HTTP on loopback does not need.
        uses_https = any(url.startswith("https:") for url in self._urls)
        try:
            tls = ssl.create_default_context(cafile=ca_file) if uses_https else ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        except OSError as error:
            raise InvalidRequestError(f"ca_file {ca_file} is not a readable PEM certificate: {error}") from error
        # Requests that are pending on a lost gateway must not exhaust the connections.
        limits = httpx.Limits(max_connections=None, max_keepalive_connections=20)
        # httpx itself would parse every proxy variable, and send a plain HTTP request's token to the proxy.
        mounts = {
            f"all://{url.netloc.decode()}": _create_proxy_transport(url, tls, limits)
            for url in map(httpx.URL, self._urls)
        }
        self._session = httpx.Client(
            headers={"Authorization": f"Bearer {token}"}, verify=tls, mounts=mounts, limits=limits, trust_env=False
        )
        self._probes = GatewayProbes(self._session)
        self._uncancelled_ids: deque[str] = deque()
        self._etags: dict[str, str] = {}  # By ``Precondition.etag_path``.
        self._headers: Mapping[str, str] = {}

    def close(self) -> None:
        self._session.close()

    def add_headers(self, headers: Mapping[str, str]) -> "GatewayPool":
        """Return a pool that shares this one's connections, and also sends ``headers`` with each request."""
        pool = copy.copy(self)
        pool._headers = {**self._headers, **headers}
        return pool

    def split_by_gateway(self) -> list["GatewayPool"]:
        """Return one pool that prefers each gateway. They share this pool's connections, and fail over separately."""
        pools = [copy.copy(self) for _ in self._urls]
        for offset, pool in enumerate(pools):
            pool._preferred_index = (self._preferred_index + offset) % len(pools)
        return pools

    def request_json(self, method: str, path: str, reply_type: type[T], **options: Any) -> T:
        """Send a request with the ``options`` of ``send_request``, and decode the body as ``reply_type``."""
        return decode_reply(self.send_request(method, path, httpx.Response.read, **options), reply_type)

    def request_no_content(self, method: str, path: str, **options: Any) -> None:
        """Send a write that a gateway confirms with 204. A proxy's 200, as for a sign-in page, confirms nothing."""
        if (status_code := self.send_request(method, path, _read_status_code, **options)) != 204:
            raise ServiceError(f"{method} {path} got HTTP {status_code}; a tdopf gateway answers 204", status_code)

    def get_bytes(self, path: str) -> bytes:
        return self.send_request("GET", path, httpx.Response.read)

    def get_case_file(self, path: str, **options: Any) -> CaseFile:
        return self.send_request("GET", path, _read_case_file, **options)

    def send_request(
        self,
        method: str,
        path: str,
        read_response: Callable[[httpx.Response], T],
        *,
        precondition: Precondition | None = None,
        **options: Any,
    ) -> T:
        """Send a request with the ``options`` of ``_send_attempts``, and with ``If-Match`` for a ``precondition``."""
        if precondition is None:
            return self._send_attempts(method, path, read_response, **options)
        headers, etag = options.pop("headers", {}), self._etags.get(precondition.etag_path)
        if not (is_reused := bool(etag and precondition.reuses_etag)):
            etag = self._read_etag(precondition, options.get("next_token"))
        repetition_count = 0
        while True:
            condition = {"If-Match": etag} if etag else {}
            try:
                return self._send_attempts(method, path, read_response, headers=headers | condition, **options)
            except PreconditionFailedError:
                if precondition.repetition is Repetition.NEVER or repetition_count == _MAX_REPETITION_COUNT:
                    raise
                refused_etag, etag = etag, self._read_etag(precondition, options.get("next_token"))
                if not (is_reused or precondition.permits_repetition(refused_etag or "", etag or "")):
                    raise
                is_reused, repetition_count = False, repetition_count + 1

    def _read_etag(self, precondition: Precondition, next_token: str | None) -> str | None:
        """Return None if the gateway's release has no entity tags."""
        try:
            etag = self._send_attempts("GET", precondition.etag_path, _read_etag_header, next_token=next_token)
        except ServiceError as error:
            if error.status_code not in (404, 405):
                raise
            if precondition.requires_etag:
                raise ConflictError(
                    f"GET {precondition.etag_path} got HTTP {error.status_code}, so the gateway runs an earlier "
                    "release; this write is refused until every host is upgraded",
                    409,
                ) from error
            return None
        self._etags[precondition.etag_path] = etag
        return etag

    def _send_attempts(
        self,
        method: str,
        path: str,
        read_response: Callable[[httpx.Response], T],
        *,
        query: Mapping[str, str | float | None] | None = None,
        headers: Mapping[str, str] | None = None,
        body: bytes | BinaryIO = b"",
        wait_seconds: float = 0.0,
        next_token: str | None = None,
        probe_seconds: float = PROBE_INTERVAL_SECONDS,
    ) -> T:
        """Return ``read_response`` of the first successful response. A response that breaks off is requested again.

        ``wait_seconds`` is how long the gateways may hold the request, over all attempts; it is added to the timeout.
        A write's unanswered attempts are cancelled before it returns. ``next_token`` is used after a 401, because an
        attempt whose response was lost may have revoked this pool's own token.
        """
        request_id = None if method == "GET" or path.startswith(format_path("requests")) else uuid.uuid4().hex
        headers = {**self._headers, **(headers or {})}
        if request_id:
            headers[REQUEST_ID_HEADER] = request_id
            self._cancel_requests(None, None)  # Otherwise an earlier write could still undo this one.
        parameters = {name: value for name, value in (query or {}).items() if value is not None}
        wait_end_time = time.monotonic() + wait_seconds

        def send_attempt(url: str, headers: Mapping[str, str] = headers) -> T:
            remaining_seconds = max(round(wait_end_time - time.monotonic(), 2), 0.0)
            if not isinstance(body, bytes):
                body.seek(0)
            request = self._session.build_request(
                method,
                url + path,
                params=parameters | ({"wait": min(wait_seconds, remaining_seconds)} if wait_seconds else {}),
                headers=headers,
                content=body,
                timeout=httpx.Timeout(
                    self._timeout + remaining_seconds, connect=min(self._timeout, _CONNECT_TIMEOUT_SECONDS)
                ),
            )
            with closing(self._session.send(request, stream=True)) as response:
                if response.status_code == 401 and next_token and "Authorization" not in headers:
                    return send_attempt(url, {**headers, "Authorization": f"Bearer {next_token}"})
                is_unchanged = response.status_code == 304 and "If-None-Match" in request.headers
                if not (response.is_success or is_unchanged):
                    raise create_error(_read_error(response))
                return read_response(response)

        first_index = self._preferred_index
        failover = Failover(
            self._urls[first_index:] + self._urls[:first_index], self._probes, send_attempt, probe_seconds
        )
        try:
            url, attempt = failover.run_attempts(may_overlap=isinstance(body, bytes))  # Attempts cannot share a file.
        except UnavailableError:
            if request_id and failover.has_unanswered_attempt:
                self._uncancelled_ids.append(request_id)
            raise
        self._preferred_index = self._urls.index(url)
        if request_id:
            self._cancel_requests(request_id if failover.has_unanswered_attempt else None, next_token)
        return attempt.result()

    def _cancel_requests(self, request_id: str | None, next_token: str | None) -> None:
        """Cancel ``request_id``, then the earlier writes that could not be cancelled because of an outage."""
        with suppress(IndexError):  # The queue is empty.
            while request_id := request_id or self._uncancelled_ids.pop():
                try:
                    self.send_request(
                        "DELETE", format_path("requests", request_id), httpx.Response.read, next_token=next_token
                    )
                except UnavailableError:
                    self._uncancelled_ids.append(request_id)
                    return
                except ServiceError:  # The token is refused, or the gateway's release has no cancellation.
                    pass
                request_id = None


def _create_proxy_transport(url: httpx.URL, tls: ssl.SSLContext, limits: httpx.Limits) -> httpx.HTTPTransport | None:
    """Return None for a direct connection."""
    proxies = getproxies()
    proxy = proxies.get("https") or proxies.get("all")
    if not proxy or _is_direct(url) or proxy_bypass(url.netloc.decode()) or proxy_bypass(url.host):
        return None
    try:
        return httpx.HTTPTransport(verify=tls, limits=limits, proxy=proxy if "://" in proxy else f"http://{proxy}")
    except (ImportError, ValueError, httpx.InvalidURL) as error:
        raise InvalidRequestError(f"the proxy in https_proxy or all_proxy cannot be used for {url}: {error}") from error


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


def _read_case_file(response: httpx.Response) -> CaseFile:
    file = CaseFile(response.read())
    file.freshness = parse_freshness_headers(response.headers)
    return file


def _read_etag_header(response: httpx.Response) -> str:
    if _read_status_code(response) != 204 or "ETag" not in response.headers:
        message = f"GET {response.url.path} got HTTP {response.status_code}; a tdopf gateway answers 204 with an ETag"
        raise ServiceError(message, response.status_code)
    return response.headers["ETag"]


def _read_status_code(response: httpx.Response) -> int:
    response.read()  # Keeps the connection reusable.
    return response.status_code


def _read_error(response: httpx.Response) -> ErrorReply:
    try:
        return msgspec.json.decode(response.read(), type=ErrorReply)
    except msgspec.DecodeError:  # The response came from a proxy.
        message = f"HTTP {response.status_code} {response.reason_phrase}"
        if location := response.headers.get("Location"):
            message += f": {response.url} redirects to {location}; use the gateway's own URL"
        return ErrorReply(response.status_code, message)
