"""Cancellation of a write that a gateway may still hold."""

from typing import Annotated

from aiohttp import web
from msgspec import Meta, ValidationError, convert

from tdopf.api.types import REQUEST_ID_HEADER
from tdopf.cluster.catalog import cancellations
from tdopf.model.errors import InputError
from tdopf.service.handlers.parameters import REQUEST_ID_PATTERN
from tdopf.service.permissions import PRINCIPAL, Access, Reach
from tdopf.service.routing import RouteTable
from tdopf.service.state import Gateway

ROUTES = RouteTable("Requests")

HeaderRequestId = Annotated[str, Meta(pattern=REQUEST_ID_PATTERN, description=f"The header {REQUEST_ID_HEADER}.")]


@ROUTES.add(
    "DELETE",
    "/v1/requests/{request_id}",
    Access.SUBMIT,
    status=204,
    actions=("contribute", "study"),
    reach=Reach.FEEDER,
)
async def cancel_request(gateway: Gateway, request_id: HeaderRequestId) -> None:
    """Cancel the unanswered attempts of a write.

    For seven days, no request with this `Tdopf-Request-Id` header changes anything, on any gateway. What it has
    already changed stays. A named token cancels only its own requests.
    """
    if "study" not in PRINCIPAL.get().actions or PRINCIPAL.get().feeders:
        gateway.admission.admit_cancellation(PRINCIPAL.get().name)
    await cancellations.cancel_request(gateway.context.etcd, _qualify_request_id(request_id))


def parse_request_id(request: web.Request) -> str | None:
    if (text := request.headers.get(REQUEST_ID_HEADER)) is not None:
        try:
            convert(text, HeaderRequestId)
        except (ValidationError, UnicodeError) as error:
            raise InputError(f"header {REQUEST_ID_HEADER}={text!r} is invalid: {error}") from error
    return text and _qualify_request_id(text)


def _qualify_request_id(request_id: str) -> str:
    principal = PRINCIPAL.get()
    return f"{principal.name}/{request_id}" if principal.is_named else request_id
