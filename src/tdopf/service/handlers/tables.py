"""The rows of any result table, as JSON."""

from typing import Annotated

import msgspec
import pyarrow as pa
import pyarrow.parquet as pq

from tdopf.api.tables import ColumnInfo, TableRows
from tdopf.cluster.catalog.errors import NotFoundError
from tdopf.formats.result.files import decode_table
from tdopf.model.errors import InputError
from tdopf.model.result_tables import FEEDER_COLUMN, NAME_COLUMNS, RESULT_TABLES, TABLES_BY_NAME, ResultTable
from tdopf.service.handlers.explanations import RowLimit
from tdopf.service.handlers.parameters import CaseName, GridName
from tdopf.service.handlers.results import open_result_file
from tdopf.service.permissions import Access
from tdopf.service.routing import RouteTable
from tdopf.service.state import Gateway

ROUTES = RouteTable("Results")


def _describe_table(table: ResultTable) -> str:
    columns = [f"`{each.name}`{each.unit and f' ({each.unit})'}: {each.description}" for each in table.columns]
    condition = table.condition and f" Only if: {table.condition}"
    return "\n  - ".join([f"- `{table.name}`: {table.description}{condition}", *columns])


_TableName = Annotated[
    str,
    msgspec.Meta(
        description="\n".join(map(_describe_table, RESULT_TABLES)), extra_json_schema={"enum": list(TABLES_BY_NAME)}
    ),
]
_FeederFilter = Annotated[str, msgspec.Meta(min_length=1, description="Only the rows of this feeder.")]


@ROUTES.add("GET", "/v1/grids/{grid}/results/{time}/tables/{name}", Access.READ, other_statuses=(410,))
async def list_table_rows(
    gateway: Gateway,
    grid: GridName,
    time: CaseName,
    name: _TableName,
    feeder: _FeederFilter | None = None,
    limit: RowLimit = 1000,
) -> TableRows:
    """List the first rows of a result table, with the unit and the meaning of each column.

    `NAME.parquet` and `NAME.csv` have all of them.
    """
    if (table := TABLES_BY_NAME.get(name)) is None:
        raise NotFoundError(f"there is no table {name!r}; expected one of {', '.join(TABLES_BY_NAME)}")
    case = await gateway.find_result(grid, time)
    if feeder:
        if all(column.name != FEEDER_COLUMN.name for column in table.columns):
            raise InputError(f"parameter feeder={feeder!r} is invalid: the table {name} has no such column")
        await gateway.inputs.find_feeder_index(case, feeder)
    async with open_result_file(gateway, case, table.file_name) as data:
        return await gateway.compute_view(_select_rows, table, data, feeder, limit)


def _select_rows(table: ResultTable, data: bytes, feeder: str | None, limit: int) -> TableRows:
    source = pq.ParquetFile(pa.BufferReader(data), pre_buffer=False)
    if feeder:
        selected = decode_table(data, feeder)
        total_count, rows = len(selected), selected[:limit].to_pylist()
    else:
        total_count, rows = source.metadata.num_rows, []
        batches = source.iter_batches(max(limit, 1), use_threads=False)
        while len(rows) < min(limit, total_count):
            rows += next(batches).to_pylist()
    declared = {
        column.name: ColumnInfo(column.name, column.unit, column.description)
        for column in (*table.columns, *NAME_COLUMNS)
    }
    columns = tuple(declared.get(name) or ColumnInfo(name) for name in source.schema_arrow.names)
    return TableRows(table.name, table.description, columns, total_count, tuple(rows[:limit]))
