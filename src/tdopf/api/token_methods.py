"""The methods of ``Client`` that manage tokens."""

import secrets
from collections.abc import Iterable, Sequence

import msgspec

from tdopf.api import types
from tdopf.api.errors import InvalidRequestError, UnavailableError
from tdopf.api.gateways import GatewayPool, format_path
from tdopf.api.preconditions import Precondition, Repetition
from tdopf.api.tokens import Action, Change, NewToken, TokenCreation, TokenGrant, TokenInfo, TokenRevocation

_JSON_HEADERS = {"Content-Type": types.JSON_MEDIA_TYPE}


class TokenMethods:
    _gateways: GatewayPool

    def rotate_token(
        self,
        scope: types.TokenScope,
        token: str | None = None,
        *,
        overlap_seconds: float = types.DEFAULT_OVERLAP_SECONDS,
    ) -> str:
        """Return the new token: ``token`` or a random one. Earlier ones expire within ``overlap_seconds``."""
        token = token or _generate_token(scope)
        body = msgspec.json.encode(types.TokenUpdate(token, overlap_seconds))
        path = format_path("tokens", scope)
        try:
            self._gateways.request_no_content(
                "PUT",
                path,
                precondition=Precondition(path, Repetition.NEVER, requires_etag=True),
                headers=_JSON_HEADERS,
                body=body,
                next_token=token if scope == "admin" and token.isascii() and token.isprintable() else None,
            )
        except UnavailableError as error:
            message = f"{error}. The rotation may have taken effect: if so, the {scope} token is now {token}"
            raise UnavailableError(message, error.status_code) from error
        return token

    def create_token(
        self, name: str, actions: Sequence[Action], *, grids: Sequence[str] = (), feeders: Sequence[str] = ()
    ) -> str:
        """Return a new token that permits ``actions``; if given, only on ``grids``, and there only on ``feeders``."""
        grant = TokenGrant(name, _to_tuple(actions), _to_tuple(grids), _to_tuple(feeders))  # type: ignore[arg-type]
        return self.create_tokens([grant])[name]

    def create_tokens(self, grants: Iterable[TokenGrant]) -> dict[str, str]:
        """Create all of the tokens or none, and return them by name. The cluster cannot show them again."""
        tokens = [
            each if isinstance(each, NewToken) else NewToken(*msgspec.structs.astuple(each), token=_generate_token())
            for each in grants
        ]
        if not tokens:
            raise InvalidRequestError("grants is empty")
        body = msgspec.json.encode(TokenCreation(tuple(tokens)))
        try:
            self._gateways.request_no_content("POST", format_path("named-tokens"), headers=_JSON_HEADERS, body=body)
        except UnavailableError as error:
            message = f"{error}. The tokens may exist: if they are listed, revoke them and create them again"
            raise UnavailableError(message, error.status_code) from error
        return {each.name: each.token for each in tokens}

    def list_tokens(self) -> list[TokenInfo]:
        """Return the valid named tokens, by name."""
        return self._gateways.request_json("GET", format_path("named-tokens"), list[TokenInfo])

    def revoke_tokens(self, *names: str) -> None:
        """Return once no gateway accepts any of these named tokens."""
        self._gateways.request_no_content(
            "POST",
            format_path("named-tokens", "revocations"),
            precondition=Precondition(format_path("named-tokens", "etag"), Repetition.ALWAYS, requires_etag=True),
            headers=_JSON_HEADERS,
            body=msgspec.json.encode(TokenRevocation(names)),
        )

    def list_changes(self, *, before: str | None = None, limit: int | None = None) -> list[Change]:
        """Return who changed what, newest first. ``before`` is the last ``change_id`` of the previous page."""
        query = {"before": before, "limit": limit}
        return self._gateways.request_json("GET", format_path("changes"), list[Change], query=query)


def _generate_token(prefix: str = "named") -> str:
    return f"{prefix}-{secrets.token_hex(24)}"


def _to_tuple(names: Sequence[str]) -> tuple[str, ...]:
    return (names,) if isinstance(names, str) else tuple(names)
