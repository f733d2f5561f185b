"""The JSON types of the rows of any result table."""

from typing import Annotated, Any

from msgspec import Meta, Struct

from tdopf.api.freshness import FreshnessFields


class ColumnInfo(Struct, frozen=True):
    name: str
    unit: Annotated[str, Meta(description="Empty if the column has none, or if each row states its own.")] = ""
    description: str = ""


class TableRows(FreshnessFields, frozen=True):
    """The first rows of a result table, each with a value for every one of ``columns``."""

    name: str
    description: str
    columns: tuple[ColumnInfo, ...]
    total_count: int
    rows: tuple[dict[str, Any], ...]


class Series(Struct, frozen=True):
    """One element's row of ``table`` in each result of a range of times, with a value for every one of ``columns``."""

    element: str
    table: str
    columns: tuple[ColumnInfo, ...]
    rows: tuple[dict[str, Any], ...]
