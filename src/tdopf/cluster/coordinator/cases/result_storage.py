"""Stores the part of a result that the coordinator assembles, and lays out its files over the blobs."""

from tdopf.cluster.catalog.manifests import Extent, StoredFile
from tdopf.cluster.coordinator.rounds.feeder_pool import FinalizedBatch
from tdopf.cluster.storage.client import BlobClient
from tdopf.cluster.storage.digest import BlobRef
from tdopf.formats.result.files import INITIAL_STATE_FILE
from tdopf.results.pipeline import AssembledResult


async def store_files(
    blobs: BlobClient, result: AssembledResult, initial_state: BlobRef | None
) -> tuple[dict[str, StoredFile], BlobRef]:
    """Return the layout of each file except nodes.parquet, and that one's footer, once all are on a majority."""
    files, unstored = {}, result.files.copy()
    if initial_state:
        files[INITIAL_STATE_FILE] = StoredFile((initial_state,), (Extent(0, 0, initial_state.size),))
        del unstored[INITIAL_STATE_FILE]
    tables, footer = await blobs.put_many([b"".join(unstored.values()), result.node_footer])
    offset = 0
    for name, data in unstored.items():
        files[name] = StoredFile((tables,), (Extent(0, offset, len(data)),))
        offset += len(data)
    return files, footer


def lay_out_nodes(result: AssembledResult, batches: list[FinalizedBatch], footer: BlobRef) -> StoredFile:
    """Return the layout of nodes.parquet, which is empty unless ``batches`` have stored their node parts."""
    node_blobs = [batch.feeders.node_parts for batch in batches if batch.feeders.node_parts]
    if len(node_blobs) < len(batches):
        return StoredFile((), ())
    parts: dict[int, Extent] = {}
    for blob_index, batch in enumerate(batches):
        offset = 0
        for feeder_index in batch.feeder_indices:
            parts[feeder_index] = Extent(blob_index, offset, result.node_part_sizes[feeder_index])
            offset += result.node_part_sizes[feeder_index]
    return StoredFile(
        (*node_blobs, footer),
        (*(parts[index] for index in range(len(result.node_part_sizes))), Extent(len(batches), 0, footer.size)),
    )
