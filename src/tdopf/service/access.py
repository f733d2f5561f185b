"""Bearer tokens and the requests that each one permits."""

import hmac
from enum import IntEnum

from tdopf.cluster.config.directory import Tokens
from tdopf.service.errors import HttpError


class Access(IntEnum):
    """Each level includes the lower ones."""

    PUBLIC = 0
    READ = 1
    SUBMIT = 2
    ADMIN = 3


def authorize_request(tokens: Tokens, authorization: str, required: Access) -> Access:
    """Return the level of the token in the ``authorization`` header, if it is at least ``required``."""
    scheme, _, token = authorization.partition(" ")
    if scheme.lower() != "bearer":
        raise HttpError(401, "the header 'Authorization: Bearer TOKEN' is required")
    presented = token.strip().encode(errors="surrogateescape")
    for level, expected in ((Access.ADMIN, tokens.admin), (Access.SUBMIT, tokens.submit), (Access.READ, tokens.read)):
        if presented and hmac.compare_digest(presented, expected.encode()):
            if level < required:
                raise HttpError(
                    403, f"this request needs the {required.name.lower()} token, not the {level.name.lower()} token"
                )
            return level
    raise HttpError(401, "the token is not valid for this cluster")
