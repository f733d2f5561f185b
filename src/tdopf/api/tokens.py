"""The JSON types of named tokens, and of the log of changes."""

from datetime import datetime
from typing import Annotated, Literal

from msgspec import Meta, Struct

from tdopf.api.types import TokenValue

Action = Literal["read", "contribute", "study", "submit", "admin"]
TokenName = Annotated[str, Meta(pattern=r"^[A-Za-z0-9][A-Za-z0-9._@-]{0,63}$(?!\n)")]


class TokenGrant(Struct, frozen=True, forbid_unknown_fields=True):
    """What a named token permits. Without `grids` it applies to every grid, and without `feeders` to all of each."""

    name: TokenName
    actions: Annotated[tuple[Action, ...], Meta(min_length=1)]
    grids: tuple[str, ...] = ()
    feeders: tuple[str, ...] = ()


class NewToken(TokenGrant, frozen=True, kw_only=True):
    """The client chooses the token, so that the request can be repeated. The cluster stores only its digest."""

    token: TokenValue


class TokenInfo(TokenGrant, frozen=True, kw_only=True, forbid_unknown_fields=False):
    created_at: datetime
    created_by: Annotated[str, Meta(description="The name of the token that created this one.")]


class TokenCreation(Struct, frozen=True, forbid_unknown_fields=True):
    tokens: Annotated[tuple[NewToken, ...], Meta(min_length=1)]


class TokenRevocation(Struct, frozen=True, forbid_unknown_fields=True):
    names: Annotated[tuple[str, ...], Meta(min_length=1)]


class Change(Struct, frozen=True):
    """An administrative write, a withdrawal or the cancellation of a batch."""

    change_id: str
    made_at: datetime
    made_by: Annotated[str, Meta(description="The name of the token.")]
    action: Annotated[str, Meta(description="The operationId of the request.")]
    grid: str | None
    details: str
