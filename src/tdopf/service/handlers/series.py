"""One element's values over a range of forecast times."""

import asyncio
from typing import Annotated, Any

import pyarrow as pa
import pyarrow.parquet as pq
from msgspec import Meta

from tdopf.api.tables import ColumnInfo, Series
from tdopf.cluster.catalog.errors import NotFoundError
from tdopf.cluster.catalog.records import CaseRecord
from tdopf.model.errors import InputError
from tdopf.model.forecast_time import format_time, parse_time
from tdopf.model.result_tables import NAME_COLUMNS
from tdopf.results.element_rows import find_element_row, select_element_table
from tdopf.service.handlers.parameters import GridName
from tdopf.service.permissions import Access
from tdopf.service.routing import RouteTable
from tdopf.service.state import Gateway

ROUTES = RouteTable("Results")

MAX_CASE_COUNT = 2100  # A week of five-minute intervals, with corrections.
_CASES_PER_FETCH = 32
_CASE_COLUMNS = (
    ColumnInfo("forecast_time", "", "The time of the interval."),
    ColumnInfo("case_id", "", "Its last published revision."),
    ColumnInfo("model_number", "", "The model version in which the element's name was resolved."),
)

_Element = Annotated[
    str, Meta(max_length=300, description="bus.N, gen.NAME, dcline.N, reserve.ZONE, interface.NAME or feeder.NAME.")
]
_Time = Annotated[str, Meta(description="A forecast time (RFC 3339), which the range includes.")]


@ROUTES.add("GET", "/v1/grids/{grid}/series", Access.READ)
async def get_series(gateway: Gateway, grid: GridName, element: _Element, start: _Time, end: _Time) -> Series:
    """Get one element's row of each published forecast from `start` to `end`, oldest first.

    A time has no row if its result has expired, or if its model version lacks the element.
    """
    table, first, last = select_element_table(element), parse_time(start), parse_time(end)
    if first > last:
        raise InputError(f"parameter start={start!r} is after end={end!r}")
    cases = await gateway.catalog.list_published_cases(grid, first, last, MAX_CASE_COUNT)
    row_indices = {}
    for model in dict.fromkeys(case.model for case in cases):
        header = (await gateway.inputs.load_model(grid, model)).header
        row_indices[model] = await gateway.compute_view(find_element_row, header, element)
    if cases and not (cases := [case for case in cases if row_indices[case.model] is not None]):
        raise NotFoundError(f"no model version of grid {grid!r} from {start} to {end} has the element {element!r}")

    def decode_rows(batch: list[CaseRecord], files: list[bytes]) -> list[dict[str, Any]]:
        return [
            {
                "forecast_time": format_time(case.forecast_time),
                "case_id": case.case_id,
                "model_number": case.model.number,
            }
            | pq.ParquetFile(pa.BufferReader(data))
            .read(use_threads=False)
            .slice(row_indices[case.model], 1)
            .to_pylist()[0]
            for case, data in zip(batch, files, strict=True)
        ]

    rows = []
    async with gateway.reserve_comparison():
        for offset in range(0, len(cases), _CASES_PER_FETCH):
            batch = cases[offset : offset + _CASES_PER_FETCH]
            files = await asyncio.gather(*(gateway.catalog.read_result_file(case, table.file_name) for case in batch))
            rows += await gateway.compute_view(decode_rows, batch, files)
    declared = (*table.columns, *(each for each in NAME_COLUMNS if any(each.name in row for row in rows)))
    columns = (*_CASE_COLUMNS, *(ColumnInfo(each.name, each.unit, each.description) for each in declared))
    empty_row = dict.fromkeys(column.name for column in columns)  # An earlier result lacks some columns.
    return Series(element, table.name, columns, tuple(empty_row | row for row in rows))
