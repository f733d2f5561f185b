"""The forms in which the client takes a table or the name of a case."""

import os
from datetime import datetime
from pathlib import Path
from typing import TYPE_CHECKING, TypeAlias

from tdopf.api.errors import InvalidRequestError
from tdopf.model.errors import InputError
from tdopf.model.forecast_time import parse_revision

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


def is_bare_time(case_name: str) -> bool:
    """Return whether ``case_name`` is a forecast time without a revision."""
    try:
        return parse_revision(case_name)[1] is None
    except InputError:
        return False


def format_exact_case_id(case_id: str) -> str:
    """Return a name of the case ``case_id`` that follows no correction."""
    return f"{case_id}-r0" if is_bare_time(case_id) else case_id


def format_case_name(case_id: CaseId) -> str:
    return case_id.isoformat() if isinstance(case_id, datetime) else case_id
