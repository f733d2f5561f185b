"""Counters on the storage nodes, which show without an etcd quorum that a copy of a record is current.

A counter is stored as the incarnation in the marks of a name that no grid can have. Their value is 0, so earlier
releases ignore them.
"""

import asyncio
from collections.abc import Mapping
from contextlib import suppress

from tdopf.cluster.catalog.marks import Mark, merge_stored_marks
from tdopf.cluster.config.directory import Tokens
from tdopf.cluster.runtime.context import ClusterContext
from tdopf.cluster.storage.client import BlobClient
from tdopf.cluster.storage.messages import READ_VERIFIED_MARKS, StorageUnavailableError

NAMED_SCOPE = "named"  # All named tokens share one generation.


def format_token_counter(scope: str) -> str:
    """Return the name of the counter that holds the newest generation of a token scope."""
    return f"#token:{scope}"


def get_token_generations(marks: Mapping[str, Mark]) -> dict[str, int]:
    """Return the generation of each scope that has a counter in ``marks``."""
    names = {scope: format_token_counter(scope) for scope in (*Tokens.__struct_fields__, NAMED_SCOPE)}
    return {scope: marks[name].incarnation for scope, name in names.items() if name in marks}


async def read_min_token_generations(blobs: BlobClient, timeout: float) -> dict[str, int] | None:
    """Return generations that etcd has committed, though perhaps not the newest; None without a storage majority."""
    with suppress(StorageUnavailableError, TimeoutError):
        async with asyncio.timeout(timeout):
            return get_token_generations(merge_stored_marks({}, await blobs.read_marks()))
    return None


async def advance_counter(blobs: BlobClient, name: str, value: int) -> None:
    await blobs.advance_mark(Mark(value).format_stored_name(name), 0)


async def read_current_marks(context: ClusterContext) -> dict[str, Mark]:
    """Return the marks of a majority of every group. A write needs only one group's majority, which may be any.

    Gateways of directory version 3 advance no counter, so the marks prove nothing until every host is upgraded.
    """
    if not context.directory.have_hosts_reached(4):
        raise StorageUnavailableError("the counters on the storage nodes are incomplete until every host is upgraded")
    return merge_stored_marks({}, await context.blobs.read_marks_of_every_group(READ_VERIFIED_MARKS))
