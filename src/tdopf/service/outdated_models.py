"""The refusal of new cases on a stored model that an earlier importer misread."""

from tdopf.cluster.catalog.errors import ConflictError
from tdopf.cluster.catalog.records import GridRecord
from tdopf.formats.grid.model_blobs import MODEL_FORMAT_VERSION
from tdopf.service.state import Gateway


async def check_model_is_current(gateway: Gateway, grid: GridRecord) -> None:
    """Raise ``ConflictError`` for a misread model, unless a host of an earlier release still prevents ``grid add``."""
    version = grid.model.blob_format_version
    # Directory version 4 refused the models before version 4, and the upgrade from it must not admit them again.
    if version >= MODEL_FORMAT_VERSION or not gateway.context.directory.have_hosts_reached(4 if version < 4 else 5):
        return
    if problem := await gateway.inputs.find_misreading(grid):
        raise ConflictError(
            f"grid {grid.name!r} was imported by an earlier tdopf version, so its model {problem}: "
            "add it again with `tdopf grid add`"
        )
