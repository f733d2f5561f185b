"""Typed RPC method declarations and the errors of a call."""

from dataclasses import dataclass
from typing import Generic, TypeVar

from tdopf.formats.codec import encode_value

Request = TypeVar("Request")
Reply = TypeVar("Reply")

_EMPTY_BINARY = encode_value(b"")
_BINARY_32_TAG = b"\xc6"


class RpcError(Exception):
    """A call did not return a reply."""


class UnavailableError(RpcError):
    """The peer was unreachable or did not reply within the timeout. It may still execute the request."""


class RefusedError(Exception):
    """Raised by a handler for an expected refusal: the caller gets ``RemoteError``, and the server logs nothing."""


class RemoteError(RpcError):
    """The peer's handler raised an exception of the class named ``error_type``."""

    def __init__(self, error_type: str, message: str) -> None:
        super().__init__(f"{error_type}: {message}")
        self.error_type = error_type
        self.message = message


def is_remote_error(error: BaseException | None, *error_types: type[Exception]) -> bool:
    """Return whether a peer's handler raised exactly one of ``error_types``."""
    return isinstance(error, RemoteError) and error.error_type in [each.__name__ for each in error_types]


@dataclass(frozen=True)
class EncodedRequest(Generic[Request]):
    """The encoding of a request is ``head`` followed by ``tail``."""

    head: bytes
    tail: bytes | memoryview = b""


@dataclass(frozen=True)
class Method(Generic[Request, Reply]):
    name: str
    request_type: type[Request]
    reply_type: type[Reply]
    is_traced: bool = False  # Whether both sides log a span for each call; see trace.py.
    # A call does not time out while a large frame is arriving on its connection, since its reply may be queued there.
    has_large_reply: bool = False

    def encode_request(self, request: Request) -> EncodedRequest[Request]:
        """Encode ``request`` once, for calls to several peers that then share one buffer."""
        return EncodedRequest(encode_value(request))

    def encode_bulk_request(self, request: Request, data: memoryview) -> EncodedRequest[Request]:
        """Encode ``request`` with ``data``, which is not copied, as the value of its last field."""
        head = encode_value(request)
        if not head.endswith(_EMPTY_BINARY):
            raise ValueError(f"the last field of a bulk {self.name} request must be an empty memoryview")
        return EncodedRequest(head.removesuffix(_EMPTY_BINARY) + _BINARY_32_TAG + len(data).to_bytes(4), data)
