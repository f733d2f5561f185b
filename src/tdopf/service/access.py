"""Bearer tokens and the requests that each one permits."""

import asyncio
import hmac
from contextlib import suppress
from enum import IntEnum

from msgspec import json

from tdopf.cluster.catalog import keys
from tdopf.cluster.catalog.tokens import (
    Rotations,
    compute_token_digest,
    decode_rotations,
    resolve_rotations,
    rotate_token,
)
from tdopf.cluster.etcd.messages import Compare, EtcdError, Put
from tdopf.cluster.runtime.clock import CLUSTER_CLOCK
from tdopf.cluster.runtime.context import NodeContext
from tdopf.filesystem.durability import write_durably
from tdopf.service.errors import HttpError

_REFRESH_TIMEOUT_SECONDS = 1.0


class Access(IntEnum):
    """Each level includes the lower ones."""

    PUBLIC = 0
    READ = 1
    SUBMIT = 2
    ADMIN = 3


class AccessControl:
    """Follows the rotations in etcd, and keeps a copy on disk for a start while etcd has no quorum."""

    def __init__(self, context: NodeContext) -> None:
        self._etcd = context.etcd
        self._file_tokens = context.tokens
        self._copy_path = context.data_directory / "token-rotations.json"
        self._stored = json.decode(self._copy_path.read_bytes(), type=Rotations) if self._copy_path.exists() else {}
        self._rotations = resolve_rotations(self._file_tokens, self._stored)

    async def follow_rotations(self) -> None:
        async for snapshot in self._etcd.watch_prefix(keys.TOKENS):
            self._adopt_rotations(decode_rotations(snapshot.values()))
            with suppress(OSError):  # A full disk must not stop the gateway.
                if self._stored:
                    await asyncio.to_thread(write_durably, self._copy_path, json.encode(self._stored))

    async def refresh_rotations(self) -> None:
        with suppress(EtcdError, TimeoutError):
            async with asyncio.timeout(_REFRESH_TIMEOUT_SECONDS):
                items = await asyncio.gather(*(self._etcd.get(keys.TOKENS + scope) for scope in self._rotations))
            self._adopt_rotations(decode_rotations(filter(None, items)))

    async def authorize_request(self, authorization: str, required: Access) -> Access:
        """Return the level of the token in the ``authorization`` header, if it is at least ``required``."""
        scheme, _, token = authorization.partition(" ")
        if scheme.lower() != "bearer":
            raise HttpError(401, "the header 'Authorization: Bearer TOKEN' is required")
        if not (level := self._find_level(token.strip())):
            await self.refresh_rotations()  # Another gateway may have just accepted the token.
            level = self._find_level(token.strip())
        if not level:
            raise HttpError(401, "the token is not valid for this cluster")
        if level < required:
            raise HttpError(
                403, f"this request needs the {required.name.lower()} token, not the {level.name.lower()} token"
            )
        return level

    async def rotate_token(self, scope: str, token: str, overlap_seconds: float) -> None:
        key = keys.TOKENS + scope
        while True:
            item = await self._etcd.get(key)
            self._adopt_rotations(decode_rotations([item] if item else []))
            if self._find_level(token) not in (Access.PUBLIC, Access[scope.upper()]):
                raise HttpError(409, f"the new {scope} token is already the token of another scope")
            rotation = rotate_token(self._rotations[scope], token, overlap_seconds, CLUSTER_CLOCK.get_time())
            is_unchanged = Compare.mod_revision(key, item.mod_revision if item else 0)
            if (await self._etcd.transact([is_unchanged], [Put(key, json.encode(rotation))])).succeeded:
                self._adopt_rotations({scope: rotation})
                return

    def _adopt_rotations(self, rotations: Rotations) -> None:
        self._stored = self._stored | {
            scope: rotation
            for scope, rotation in rotations.items()
            if rotation.generation > self._rotations[scope].generation
        }
        self._rotations = resolve_rotations(self._file_tokens, self._stored)

    def _find_level(self, token: str) -> Access:
        presented = token.encode(errors="surrogateescape")
        for level in (Access.ADMIN, Access.SUBMIT, Access.READ):
            rotation = self._rotations[level.name.lower()]
            if presented and hmac.compare_digest(presented, rotation.token.encode()):
                return level
            if rotation.expiry_times and CLUSTER_CLOCK.get_time() < rotation.expiry_times.get(
                compute_token_digest(token), 0
            ):
                return level
        return Access.PUBLIC
