"""The forms in which the client takes a table or the name of a case."""

import os
from datetime import datetime
from pathlib import Path
from typing import TYPE_CHECKING, TypeAlias

from tdopf.api.errors import InvalidRequestError

if TYPE_CHECKING:
    import pandas

ForecastTable: TypeAlias = "bytes | str | os.PathLike[str] | pandas.DataFrame"
CaseId = str | datetime


def get_file_name(table: ForecastTable) -> str | None:
    return os.fsencode(Path(table).name).decode(errors="replace") if isinstance(table, str | os.PathLike) else None


def read_table(table: ForecastTable) -> bytes:
    if isinstance(table, str | os.PathLike):
        return Path(table).read_bytes()
    if isinstance(table, bytes):
        return table
    index_columns = [name for name in table.index.names if name is not None and name not in table.columns]
    try:
        return (table.reset_index(index_columns) if index_columns else table).to_parquet(index=False)
    except (ValueError, TypeError) as error:
        raise InvalidRequestError(
            f"the data frame is not a valid table; use None for an empty cell: {error}"
        ) from error


def format_case_name(case_id: CaseId) -> str:
    return case_id.isoformat() if isinstance(case_id, datetime) else case_id
