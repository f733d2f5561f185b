"""The exceptions that the client raises."""

from tdopf.api.types import ErrorReply


class ServiceError(Exception):
    """A request failed. ``status_code`` is None if no gateway answered."""

    def __init__(self, message: str, status_code: int | None = None, problems: tuple[str, ...] = ()) -> None:
        super().__init__(message)
        self.status_code = status_code
        self.problems = problems


class InvalidRequestError(ServiceError):
    """The input is malformed or too large. ``problems`` lists each defect."""


class AccessDeniedError(ServiceError):
    """The token is unknown, or does not permit the request."""


class NotFoundError(ServiceError):
    """The grid, case, feeder or result does not exist."""


class NoResultError(NotFoundError):
    """The grid or the case exists, but has published no result."""


class ConflictError(ServiceError):
    """The forecast time has other bytes already, or is older than the newest accepted one."""


class PreconditionFailedError(ConflictError):
    """A conflicting write took effect during the call. This one was refused, unless it had been applied before that."""


class ExpiredError(ServiceError):
    """The file is past its retention period."""


class UnavailableError(ServiceError):
    """No gateway completed the request. A write may have been applied, and is safe to repeat."""


_ERROR_TYPES: dict[int, type[ServiceError]] = {
    400: InvalidRequestError,
    401: AccessDeniedError,
    403: AccessDeniedError,
    404: NotFoundError,
    409: ConflictError,
    410: ExpiredError,
    412: PreconditionFailedError,
    413: InvalidRequestError,
    422: InvalidRequestError,
    428: InvalidRequestError,
    429: UnavailableError,
    502: UnavailableError,
    503: UnavailableError,
    504: UnavailableError,
}


def create_error(reply: ErrorReply) -> ServiceError:
    error_type = NoResultError if reply.has_no_result else _ERROR_TYPES.get(reply.status_code, ServiceError)
    return error_type(reply.error, reply.status_code, reply.problems)
