"""The HTTP status and body for each kind of failure."""

import errno
import logging

from aiohttp import web

from tdopf.api.types import ErrorReply
from tdopf.cluster.catalog.contributions import OutdatedRevisionError
from tdopf.cluster.catalog.errors import (
    ConflictError,
    ExpiredError,
    MetadataBehindError,
    NoResultError,
    NotFoundError,
    QueueFullError,
)
from tdopf.cluster.etcd.messages import EtcdError, EtcdOverloadedError, WriteCancelledError
from tdopf.cluster.storage.messages import StorageError
from tdopf.filesystem.durability import is_disk_full_error
from tdopf.model.errors import InputError

logger = logging.getLogger(__name__)

UNAVAILABLE_ERRORS = (EtcdError, StorageError, MetadataBehindError)

_STATUS_CODES: dict[type[Exception], int] = {
    web.RequestPayloadError: 400,
    NotFoundError: 404,
    OutdatedRevisionError: 412,
    ConflictError: 409,
    WriteCancelledError: 409,
    ExpiredError: 410,
    QueueFullError: 429,
    EtcdOverloadedError: 429,
    ChildProcessError: 503,
    ConnectionError: 503,  # To a helper process. The loss of a client's connection is an ``HttpError``.
    **dict.fromkeys(UNAVAILABLE_ERRORS, 503),
}


class HttpError(Exception):
    """A refusal with a given status code."""

    def __init__(self, status_code: int, message: str, problems: tuple[str, ...] = ()) -> None:
        super().__init__(message)
        self.reply = ErrorReply(status_code, message, problems)


def describe_error(error: Exception) -> ErrorReply:
    """Return the reply for ``error``. An unexpected one is logged, and its details stay out of the reply."""
    if isinstance(error, HttpError):
        return error.reply
    if isinstance(error, InputError):
        return ErrorReply(422, str(error), error.problems)
    if isinstance(error, web.HTTPException):
        return ErrorReply(error.status, error.reason.lower())
    if is_disk_full_error(error):
        return ErrorReply(503, "this gateway's disk is full")
    if isinstance(error, OSError) and error.errno in (errno.EIO, errno.EROFS, errno.EUCLEAN):
        return ErrorReply(503, f"this gateway's disk has failed: {error.strerror}")
    for error_type, status_code in _STATUS_CODES.items():
        if isinstance(error, error_type):
            return ErrorReply(status_code, str(error), has_no_result=isinstance(error, NoResultError))
    logger.error("request failed", exc_info=error)
    return ErrorReply(500, f"internal error ({type(error).__name__}); see the gateway's log")
