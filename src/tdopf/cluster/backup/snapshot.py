"""The stored form of the catalog at one etcd revision, and the blobs that it needs."""

from msgspec import Struct, field

from tdopf.cluster.catalog.changes import ChangeRecord
from tdopf.cluster.catalog.grid_snapshot import GridSnapshot
from tdopf.cluster.catalog.named_tokens import NamedTokens
from tdopf.cluster.catalog.references import ReadBlob, ReferenceWalker
from tdopf.cluster.runtime.clock_history import ClockHistory
from tdopf.cluster.storage.digest import BlobRef


class Snapshot(Struct, frozen=True, tag_field="format", tag="backup/1"):
    directory_format_version: int  # Of the cluster, which determines the formats of the records and blobs.
    created_at: str
    grids: tuple[GridSnapshot, ...]
    lost_blobs: frozenset[BlobRef] = frozenset()  # No reachable storage node had an intact copy of these.
    omitted_grids: dict[str, str] = {}  # By name: why the cluster refused to read the grid.
    token_revocations: dict[str, float] = {}  # The result of ``read_revocations``.
    clock_history: ClockHistory | None = None  # Of a cluster's only host. No majority has confirmed its times.
    named_tokens: NamedTokens = field(default_factory=NamedTokens)  # With the earlier snapshots' revocations.
    changes: tuple[ChangeRecord, ...] = ()


async def list_blobs(
    grids: tuple[GridSnapshot, ...], read_blob: ReadBlob, *, lists_node_voltages: bool = True
) -> set[BlobRef]:
    """Return the blobs that ``grids`` need. A manifest that cannot be found is listed without its contents."""
    walker = ReferenceWalker(read_blob, lists_node_voltages=lists_node_voltages)
    return {ref for grid in grids async for batch in walker.iterate_batches(grid) for ref in batch}
