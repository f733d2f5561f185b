"""The tokens that ``cluster status`` prints: only those that a majority shows to be current."""

import asyncio
import math
import time
from contextlib import suppress
from functools import partial

from tdopf.cluster.catalog import keys
from tdopf.cluster.catalog.checked_reads import read_checked_prefix
from tdopf.cluster.catalog.errors import DamagedRecordError
from tdopf.cluster.catalog.evidence import get_token_generations, read_current_marks, read_min_token_generations
from tdopf.cluster.catalog.tokens import (
    Rotations,
    decode_rotations,
    read_replica_rotations,
    resolve_rotations,
    save_missing_tokens,
)
from tdopf.cluster.config.directory import Tokens
from tdopf.cluster.config.schema import Role
from tdopf.cluster.etcd.messages import EtcdError
from tdopf.cluster.runtime.context import ClusterContext
from tdopf.cluster.runtime.token_replacement import is_etcd_awaiting_token_replacement, is_token_replacement_pending
from tdopf.cluster.storage.messages import StorageUnavailableError
from tdopf.cluster.transport.tasks import AttemptsFailedError, run_hedged

_SCOPES = Tokens.__struct_fields__
_ERRORS = (EtcdError, DamagedRecordError, StorageUnavailableError, TimeoutError)
_HEDGE_SECONDS = 1.0
_READ_TIMEOUT_SECONDS = 3.0
_POLL_SECONDS = 0.1


async def read_current_tokens(context: ClusterContext, etcd_timeout: float = _HEDGE_SECONDS) -> Tokens | None:
    """Return None unless the evidence on which a gateway accepts a token confirms all three."""
    with suppress(AttemptsFailedError, EtcdError):
        attempts = [partial(_read_from_etcd, context, etcd_timeout), partial(_read_from_replicas, context)]
        rotations, is_pending = await asyncio.gather(
            run_hedged(attempts, _HEDGE_SECONDS, _ERRORS), is_token_replacement_pending(context)
        )
        if rotations and not (is_pending and await is_etcd_awaiting_token_replacement(context)):
            save_missing_tokens(context.directory, rotations)
            return Tokens(**{scope: rotations[scope].token for scope in _SCOPES})
    return None


async def _read_from_etcd(context: ClusterContext, timeout: float) -> Rotations | None:
    """Return None if no gateway has stored the first tokens, or if etcd has lost a rotation."""
    counters = await read_min_token_generations(context.blobs, _HEDGE_SECONDS) or {}
    end_time = time.monotonic() + (
        max(timeout, _READ_TIMEOUT_SECONDS) if context.config.get_nodes(Role.GATEWAY) else 0.0
    )
    while True:
        items = await read_checked_prefix(context.etcd, keys.TOKENS, timeout=timeout)
        rotations = decode_rotations(items)
        if len(context.config.hosts) == 1 and all(getattr(context.tokens, scope) for scope in _SCOPES):
            rotations = resolve_rotations(context.tokens, rotations)  # The gateways start from this very file.
        if len(rotations) == len(_SCOPES):
            return rotations if all(rotations[each].generation >= counters.get(each, 0) for each in _SCOPES) else None
        if time.monotonic() >= end_time:
            return None
        await asyncio.sleep(_POLL_SECONDS)


async def _read_from_replicas(context: ClusterContext) -> Rotations | None:
    async with asyncio.timeout(_READ_TIMEOUT_SECONDS):
        generations = get_token_generations(await read_current_marks(context))
    records = [record for replica in await read_replica_rotations(context) for record in replica.items()]
    rotations = dict(sorted(records, key=lambda record: record[1].generation))
    if all(scope in rotations and rotations[scope].generation >= generations.get(scope, math.inf) for scope in _SCOPES):
        return rotations
    raise StorageUnavailableError("no reachable etcd member has the newest token rotations")
