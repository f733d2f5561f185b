"""Counters on the storage nodes, which show without an etcd quorum that a copy of a record is current.

A counter is stored as the incarnation in the marks of a name that no grid can have. Their value is 0, so earlier
releases ignore them.
"""

from tdopf.cluster.catalog.marks import Mark, merge_stored_marks
from tdopf.cluster.runtime.context import ClusterContext
from tdopf.cluster.storage.client import BlobClient
from tdopf.cluster.storage.messages import StorageUnavailableError


def format_token_counter(scope: str) -> str:
    """Return the name of the counter that holds the newest generation of a token scope."""
    return f"#token:{scope}"


async def advance_counter(blobs: BlobClient, name: str, value: int) -> None:
    await blobs.advance_mark(Mark(value).format_stored_name(name), 0)


async def read_current_marks(context: ClusterContext) -> dict[str, Mark]:
    """Return the marks of a majority of every group. A write needs only one group's majority, which may be any.

    Gateways of directory version 3 advance no counter, so the marks prove nothing until every host is upgraded.
    """
    if not context.directory.are_hosts_upgraded():
        raise StorageUnavailableError("the counters on the storage nodes are incomplete until every host is upgraded")
    return merge_stored_marks({}, await context.blobs.read_marks_of_every_group())
