"""What health reports about the models that another build of tdopf imported."""

from collections.abc import Sequence

from tdopf.cluster.catalog.records import GridRecord
from tdopf.cluster.catalog.reimports import MAX_PROBLEM_LENGTH, read_reimports
from tdopf.cluster.etcd.client import EtcdClient
from tdopf.formats.grid.model_blobs import FIRST_BUNDLE_VERSION, MODEL_FORMAT_VERSION


async def check_models(etcd: EtcdClient, grids: Sequence[GridRecord]) -> tuple[list[str], list[str]]:
    """Return the problems and the warnings."""
    problems, warnings, claims = [], [], await read_reimports(etcd, grids)
    for grid in grids:
        if (claim := claims.get(grid.name)) and claim.problem:
            is_blocked = claim.is_refused and grid.model.blob_format_version < MODEL_FORMAT_VERSION
            problems.append(
                f"grid {grid.name} keeps model version {grid.model.number}, which an earlier tdopf version may have "
                f"misread, because this one cannot import it again: {claim.problem[:MAX_PROBLEM_LENGTH]}. "
                f"{'Its forecasts are refused. ' * is_blocked}Correct the grid, and add it again with `tdopf grid add`"
            )
        elif claim:
            warnings.append(f"grid {grid.name} is being imported again, after an upgrade of tdopf")
        elif grid.model.blob_format_version < FIRST_BUNDLE_VERSION:
            warnings.append(
                f"grid {grid.name} was imported by an earlier tdopf version, which may have misread its model, "
                "and its forecasts are refused once every host is upgraded: add it again with `tdopf grid add`"
            )
    return problems, warnings
