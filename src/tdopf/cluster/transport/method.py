"""Typed RPC method declarations and the errors of a call."""

from dataclasses import dataclass
from typing import Generic, TypeVar

from tdopf.formats.codec import encode_value

Request = TypeVar("Request")
Reply = TypeVar("Reply")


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


@dataclass(frozen=True)
class EncodedRequest(Generic[Request]):
    body: bytes


@dataclass(frozen=True)
class Method(Generic[Request, Reply]):
    name: str
    request_type: type[Request]
    reply_type: type[Reply]

    def encode_request(self, request: Request) -> EncodedRequest[Request]:
        """Encode ``request`` once, for calls to several peers that then share one buffer."""
        return EncodedRequest(encode_value(request))
