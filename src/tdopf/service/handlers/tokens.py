"""Rotation of the bearer tokens."""

from aiohttp import web

from tdopf.api.types import TokenScope, TokenUpdate
from tdopf.service.access import Access
from tdopf.service.preconditions import create_token_keys, read_etag_headers, require_if_match, require_upgraded_hosts
from tdopf.service.routing import RouteTable
from tdopf.service.state import Gateway

ROUTES = RouteTable("Tokens")


@ROUTES.add("GET", "/v1/tokens/{scope}", Access.ADMIN, status=204)
async def get_token_etag(gateway: Gateway, scope: TokenScope) -> web.Response:
    """Get the `ETag` for a rotation's `If-Match`. It reveals no token."""
    # In a new cluster, either write would otherwise outdate the tag in the background.
    await gateway.catalog.store.refresh_history_id()
    await gateway.access.store_missing_rotations()
    return web.Response(status=204, headers=await read_etag_headers(gateway.context.etcd, create_token_keys(scope)))


@ROUTES.add("PUT", "/v1/tokens/{scope}", Access.ADMIN, status=204, other_statuses=(409, 428))
async def rotate_token(gateway: Gateway, request: web.Request, scope: TokenScope, body: TokenUpdate) -> None:
    """Replace a token on every gateway.

    `If-Match` is required. The earlier tokens of the scope stay valid for at most `overlap_seconds`. To end an overlap
    early, send the same token again with a shorter one.
    """
    action = f"the rotation of the {scope} token"
    await require_upgraded_hosts(gateway.context, action)
    require_if_match(request, action, f"tokens/{scope}")
    await gateway.access.rotate_token(scope, body.token, body.overlap_seconds)
