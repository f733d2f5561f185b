"""The refusal of new cases on a stored model that an earlier importer may have misread."""

from tdopf.cluster.catalog.errors import ConflictError
from tdopf.cluster.catalog.records import GridRecord
from tdopf.cluster.catalog.reimports import MAX_PROBLEM_LENGTH, read_reimports
from tdopf.formats.grid.model_blobs import FIRST_BUNDLE_VERSION, MODEL_FORMAT_VERSION
from tdopf.service.state import Gateway


async def _find_model_problem(gateway: Gateway, grid: GridRecord) -> str | None:
    version, have_hosts_reached = grid.model.blob_format_version, gateway.context.directory.have_hosts_reached
    if version >= MODEL_FORMAT_VERSION:
        return None
    if version >= FIRST_BUNDLE_VERSION:
        claim = (await read_reimports(gateway.context.etcd, [grid])).get(grid.name)
        if claim and claim.problem and claim.is_refused:
            return f"may be misread, and this version refuses its files ({claim.problem[:MAX_PROBLEM_LENGTH]})"
        return None
    if have_hosts_reached(MODEL_FORMAT_VERSION):
        return "may be misread, and the cluster lacks its files"
    # Until then grid add is refused. The upgrade must not admit the models that directory version 4 refused.
    return await gateway.inputs.find_misreading(grid) if version < 4 and have_hosts_reached(4) else None


async def check_model_is_current(gateway: Gateway, grid: GridRecord) -> None:
    """Raise ``ConflictError`` for a model that may be misread, and that the cluster cannot import again."""
    if problem := await _find_model_problem(gateway, grid):
        raise ConflictError(
            f"grid {grid.name!r} was imported by an earlier tdopf version, so its model {problem}: "
            "add it again with `tdopf grid add`"
        )
