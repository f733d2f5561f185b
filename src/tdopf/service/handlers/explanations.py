"""Branch flows, price components and comparisons, which are computed on request."""

import asyncio
from typing import Annotated

import msgspec
import numpy as np
import pyarrow as pa

from tdopf.api.explanation import BranchFlow, BranchFlows, BusPrice, BusPrices, Comparison
from tdopf.cluster.catalog.errors import GridDeletedError
from tdopf.cluster.catalog.records import CaseRecord
from tdopf.formats.result.files import BRANCHES_FILE, PRICES_FILE, decode_table
from tdopf.formats.tables.arrow_arrays import convert_to_arrow, convert_to_numpy
from tdopf.results.comparison import COMPARED_FILES, compare_results
from tdopf.service.handlers.parameters import CaseName, GridName
from tdopf.service.permissions import Access
from tdopf.service.routing import RouteTable
from tdopf.service.state import Gateway

ROUTES = RouteTable("Results")

RowLimit = Annotated[int, msgspec.Meta(ge=0, le=10000, description="The largest count of rows in each list.")]

_PATH = "/v1/grids/{grid}/results/{time}"


@ROUTES.add("GET", f"{_PATH}/branches", Access.READ, other_statuses=(410,))
async def list_branch_flows(gateway: Gateway, grid: GridName, time: CaseName, limit: RowLimit = 20) -> BranchFlows:
    """List the flows of the most loaded transmission branches.

    `branches.parquet` has all of them.
    """
    data = await gateway.derived_files.read_file(await gateway.find_result(grid, time), BRANCHES_FILE)
    return await gateway.compute_view(_select_branches, data, limit)


@ROUTES.add("GET", f"{_PATH}/prices", Access.READ, other_statuses=(410,))
async def list_bus_prices(gateway: Gateway, grid: GridName, time: CaseName, limit: RowLimit = 20) -> BusPrices:
    """List the price components of the most congested buses.

    `prices.parquet` has all of them.
    """
    data = await gateway.derived_files.read_file(await gateway.find_result(grid, time), PRICES_FILE)
    return await gateway.compute_view(_select_prices, data, limit)


@ROUTES.add("GET", f"{_PATH}/comparison/{{base}}", Access.READ, other_statuses=(410,))
async def get_comparison(
    gateway: Gateway, grid: GridName, time: CaseName, base: CaseName, limit: RowLimit = 5
) -> Comparison:
    """Get what changed from the result `base` to this one."""

    async def read_files(case: CaseRecord) -> dict[str, bytes]:
        stored = (await gateway.catalog.read_result_manifest(case)).files
        names = [name for name in COMPARED_FILES if name in stored]
        contents = await asyncio.gather(*(gateway.results.read_small_file(case, name) for name in names))
        branches = await gateway.derived_files.read_file(case, BRANCHES_FILE)
        return dict(zip(names, contents, strict=True)) | {BRANCHES_FILE: branches}

    async with gateway.reserve_comparison():
        cases = [await gateway.find_result(grid, name) for name in (base, time)]
        # These reads also work without a quorum, where no GridId can be resolved. The first one is repeated instead.
        if (await gateway.find_case(grid, cases[0].case_id)).accepted_at != cases[0].accepted_at:
            raise GridDeletedError(f"grid {grid!r} was deleted during this comparison")
        files = [await read_files(case) for case in cases]
        return msgspec.convert(await gateway.compute_view(compare_results, files[0], files[1], limit), Comparison)


def _select_largest(table: pa.Table, column: str, limit: int) -> list[dict[str, object]]:
    """Return the rows with the largest magnitude of ``column``; null is last."""
    rows = np.argsort(-abs(convert_to_numpy(table[column], float)), kind="stable")[:limit]
    return table.take(convert_to_arrow(rows, int)).to_pylist()


def _select_branches(data: bytes, limit: int) -> BranchFlows:
    table = decode_table(data)
    branches = msgspec.convert(_select_largest(table, "loading", limit), tuple[BranchFlow, ...])
    return BranchFlows(len(table), float(convert_to_numpy(table["loss_mw"], float).sum()), branches)


def _select_prices(data: bytes, limit: int) -> BusPrices:
    table = decode_table(data)
    buses = msgspec.convert(_select_largest(table, "congestion_per_mwh", limit), tuple[BusPrice, ...])
    return BusPrices(len(table), buses)
