"""Rotation of the bearer tokens."""

from tdopf.api.types import TokenScope, TokenUpdate
from tdopf.service.access import Access
from tdopf.service.routing import RouteTable
from tdopf.service.state import Gateway

ROUTES = RouteTable("Tokens")


@ROUTES.add("PUT", "/v1/tokens/{scope}", Access.ADMIN, status=204, other_statuses=(409,))
async def rotate_token(gateway: Gateway, scope: TokenScope, body: TokenUpdate) -> None:
    """Replace a token on every gateway.

    The earlier tokens of the scope stay valid for at most `overlap_seconds`. To end an overlap early, send the same
    token again with a shorter one.
    """
    await gateway.access.rotate_token(scope, body.token, body.overlap_seconds)
