"""Rotation of the cluster's own tokens, named tokens, and the log of changes."""

from collections import Counter
from collections.abc import Sequence
from datetime import UTC, datetime
from itertools import accumulate
from typing import Annotated

from aiohttp import web
from msgspec import Meta

from tdopf.api.tokens import Change, NewToken, TokenCreation, TokenInfo, TokenRevocation
from tdopf.api.types import TokenScope, TokenUpdate
from tdopf.cluster.catalog.changes import read_changes
from tdopf.cluster.catalog.errors import NotFoundError
from tdopf.cluster.catalog.named_tokens import MAX_RECORD_BYTES, NamedToken
from tdopf.cluster.catalog.tokens import compute_token_digest
from tdopf.cluster.runtime.clock import CLUSTER_CLOCK
from tdopf.model.errors import InputError
from tdopf.service.handlers.parameters import PageSize
from tdopf.service.permissions import PRINCIPAL, SCOPE_PRINCIPALS, Access
from tdopf.service.preconditions import (
    NAMED_TOKEN_KEYS,
    create_token_keys,
    read_etag_headers,
    require_if_match,
    require_upgraded_hosts,
)
from tdopf.service.routing import RouteTable
from tdopf.service.state import Gateway

ROUTES = RouteTable("Tokens")

_MAX_PROBLEM_COUNT = 50
_MAX_LOGGED_NAME_BYTES = 64 << 10

_ChangeId = Annotated[str, Meta(pattern=r"^[0-9a-f-]{1,64}$", description="The last change_id of the previous page.")]


@ROUTES.add("GET", "/v1/tokens/{scope}", Access.ADMIN, status=204)
async def get_token_etag(gateway: Gateway, scope: TokenScope) -> web.Response:
    """Get the `ETag` for a rotation's `If-Match`. It reveals no token."""
    # In a new cluster, either write would otherwise outdate the tag in the background.
    await gateway.catalog.store.refresh_history_id()
    await gateway.access.store_missing_rotations()
    return web.Response(status=204, headers=await read_etag_headers(gateway.context.etcd, create_token_keys(scope)))


@ROUTES.add(
    "PUT",
    "/v1/tokens/{scope}",
    Access.ADMIN,
    status=204,
    other_statuses=(409, 428),
    describe_body=lambda body: f"overlap_seconds={body.overlap_seconds:g}",
)
async def rotate_token(gateway: Gateway, request: web.Request, scope: TokenScope, body: TokenUpdate) -> None:
    """Replace a token on every gateway.

    `If-Match` is required. The earlier tokens of the scope stay valid for at most `overlap_seconds`. To end an overlap
    early, send the same token again with a shorter one.
    """
    action = f"the rotation of the {scope} token"
    await require_upgraded_hosts(gateway.context, action)
    require_if_match(request, action, f"tokens/{scope}")
    await gateway.access.rotate_token(scope, body.token, body.overlap_seconds)


@ROUTES.add("GET", "/v1/named-tokens", Access.ADMIN)
async def list_tokens(gateway: Gateway) -> list[TokenInfo]:
    """List the valid named tokens, without their values."""
    return [
        TokenInfo(
            each.name,
            each.actions,  # type: ignore[arg-type]
            each.grids,
            each.feeders,
            created_at=datetime.fromtimestamp(each.created_at, UTC),
            created_by=each.created_by,
        )
        for each in sorted(await gateway.access.list_named_tokens(), key=lambda each: each.name)
    ]


@ROUTES.add("GET", "/v1/named-tokens/etag", Access.ADMIN, status=204)
async def get_named_tokens_etag(gateway: Gateway) -> web.Response:
    """Get the `ETag` for a revocation's `If-Match`."""
    await gateway.catalog.store.refresh_history_id()
    return web.Response(status=204, headers=await read_etag_headers(gateway.context.etcd, NAMED_TOKEN_KEYS))


@ROUTES.add(
    "POST",
    "/v1/named-tokens",
    Access.ADMIN,
    status=204,
    other_statuses=(409, 413, 422),
    max_body_bytes=MAX_RECORD_BYTES,
    describe_body=lambda body: _join_names([token.name for token in body.tokens]),
)
async def create_tokens(gateway: Gateway, body: TokenCreation) -> None:
    """Create all of these named tokens, or none.

    The same request again changes nothing. A name that is in use, and the value of any other token, give 409.
    """
    await require_upgraded_hosts(gateway.context, "the creation of a named token")
    if problems := await _list_problems(gateway, body.tokens):
        raise InputError(*problems[:_MAX_PROBLEM_COUNT])
    origin = CLUSTER_CLOCK.get_time(), PRINCIPAL.get().name

    def create_record(token: NewToken) -> NamedToken:
        lists = token.actions, token.grids, map(str.lower, token.feeders)
        actions, grids, feeders = (tuple(dict.fromkeys(names)) for names in lists)
        return NamedToken(token.name, actions, grids, feeders, *origin)

    await gateway.access.add_named_tokens(
        {compute_token_digest(each.token): create_record(each) for each in body.tokens}
    )


@ROUTES.add(
    "POST",
    "/v1/named-tokens/revocations",
    Access.ADMIN,
    status=204,
    other_statuses=(404, 409, 422, 428),
    max_body_bytes=MAX_RECORD_BYTES,
    describe_body=lambda body: _join_names(body.names),
)
async def revoke_tokens(gateway: Gateway, request: web.Request, body: TokenRevocation) -> None:
    """Revoke named tokens on every gateway.

    `If-Match` is required. A name that no token has ever had gives 404, and nothing is revoked.
    """
    if scopes := sorted(SCOPE_PRINCIPALS.keys() & body.names):
        raise InputError(f"{scopes[0]!r} is no named token; revoke it with `tdopf token rotate --no-overlap`")
    action = "the revocation of a named token"
    await require_upgraded_hosts(gateway.context, action)
    require_if_match(request, action, "named-tokens/etag")
    await gateway.access.revoke_named_tokens(body.names)


@ROUTES.add("GET", "/v1/changes", Access.ADMIN)
async def list_changes(gateway: Gateway, before: _ChangeId | None = None, limit: PageSize = 100) -> list[Change]:
    """List who changed grids, policies and tokens, withdrew cases or cancelled batches, newest first."""
    return [
        Change(
            each.change_id,
            datetime.fromtimestamp(each.made_at, UTC),
            each.made_by,
            each.action,
            each.grid,
            each.details,
        )
        for each in await read_changes(gateway.context.etcd, before, limit)
    ]


def _join_names(names: Sequence[str]) -> str:
    """Return the details of a change, which are one etcd record."""
    sizes = accumulate(len(name.encode()) + 1 for name in names)
    count = sum(size <= _MAX_LOGGED_NAME_BYTES for size in sizes)
    return " ".join(names[:count]) + (f" (and {len(names) - count} more)" if count < len(names) else "")


async def _list_problems(gateway: Gateway, tokens: tuple[NewToken, ...]) -> list[str]:
    """A token for a whole grid may precede the grid. One for feeders may not, so that a misspelt name is refused."""
    feeders_by_grid: dict[str, set[str]] = {}
    for grid in {grid for token in tokens if token.feeders for grid in token.grids}:
        try:
            manifest = await gateway.catalog.read_model_manifest((await gateway.catalog.get_grid(grid)).model)
        except NotFoundError:
            continue
        feeders_by_grid[grid] = {entry.name for entry in manifest.feeders}
    name_counts, value_counts = Counter(each.name for each in tokens), Counter(each.token for each in tokens)
    problems = []
    for token in tokens:
        own_problems = _list_feeder_problems(token, feeders_by_grid) if token.feeders else []
        if token.name.lower() in SCOPE_PRINCIPALS:
            own_problems.append("this is the name of one of the cluster's own three tokens")
        if name_counts[token.name] > 1 or value_counts[token.token] > 1:
            own_problems.append("another token of this request has the same name or value")
        problems += [f"token {token.name!r}: {text}" for text in own_problems]
    return list(dict.fromkeys(problems))


def _list_feeder_problems(token: NewToken, feeders_by_grid: dict[str, set[str]]) -> list[str]:
    problems = [
        f"a token that is limited to feeders can read and contribute, but not {action}"
        for action in token.actions
        if action not in ("read", "contribute")
    ]
    if not token.grids:
        return [*problems, "a token that is limited to feeders needs a grid"]
    if unknown := [grid for grid in token.grids if grid not in feeders_by_grid]:
        return [*problems, f"no grid is named {unknown[0]!r}"]
    return problems + [
        f"grid {' or '.join(map(repr, token.grids))} has no feeder {feeder!r}"
        for feeder in token.feeders
        if not any(feeder.lower() in feeders_by_grid[grid] for grid in token.grids)
    ]
