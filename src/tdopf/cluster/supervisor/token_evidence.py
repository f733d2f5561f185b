"""Finds the tokens whose revocation etcd may have lost, by the counters on the storage nodes."""

import asyncio
import time
from collections.abc import Mapping

from tdopf.cluster.catalog import keys
from tdopf.cluster.catalog.checked_reads import read_checked_prefix
from tdopf.cluster.catalog.evidence import (
    NAMED_SCOPE,
    get_token_generations,
    read_current_marks,
    read_min_token_generations,
)
from tdopf.cluster.catalog.tokens import decode_rotations, resolve_rotations
from tdopf.cluster.runtime.context import ClusterContext
from tdopf.cluster.runtime.token_replacement import is_token_replacement_pending
from tdopf.cluster.storage.messages import QUERY_TIMEOUT_SECONDS, StorageUnavailableError

_STORAGE_START_TIMEOUT_SECONDS = 5.0
_POLL_SECONDS = 0.25


async def read_newest_generations(context: ClusterContext) -> dict[str, int]:
    """Return each scope's newest generation, if that is certain.

    Call this before a recovery: with an etcd quorum, storage nodes that have lost marks count as verified again.
    """
    deadline = time.monotonic() + _STORAGE_START_TIMEOUT_SECONDS
    while not await is_token_replacement_pending(context):
        try:
            return {NAMED_SCOPE: 0} | get_token_generations(await read_current_marks(context))
        except StorageUnavailableError:
            if time.monotonic() > deadline:
                break
        await asyncio.sleep(_POLL_SECONDS)
    return {}


async def list_outdated_scopes(context: ClusterContext, min_generations: Mapping[str, float]) -> list[str]:
    """Return the scopes whose generation in etcd is below ``min_generations`` or a storage node's counter."""
    counters = await read_min_token_generations(context.blobs, QUERY_TIMEOUT_SECONDS) or {}
    items = await read_checked_prefix(context.etcd, keys.TOKENS)
    return [
        scope
        for scope, rotation in (resolve_rotations(context.tokens, {}) | decode_rotations(items)).items()
        if rotation.generation < max(min_generations.get(scope, 0), counters.get(scope, 0))
    ]
