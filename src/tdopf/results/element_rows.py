"""The table and the row in which a result has the values of a named element."""

import numpy as np

from tdopf.formats.forecast.names import create_alias_resolver
from tdopf.model.errors import InputError
from tdopf.model.grid import GridHeader
from tdopf.model.identifiers import normalize_name
from tdopf.model.result import list_transmission_keys
from tdopf.model.result_tables import BOUNDARIES, BUSES, DC_LINES, GENERATORS, INTERFACES, RESERVE_ZONES, ResultTable

_TABLES = {each.element_kind: each for each in (BUSES, GENERATORS, DC_LINES, RESERVE_ZONES, INTERFACES)}
_TABLES["feeder"] = BOUNDARIES


def select_element_table(element: str) -> ResultTable:
    if (table := _TABLES.get(normalize_name(element).partition(".")[0])) is None:
        raise InputError(
            f"element {element!r} is invalid: expected CLASS.NAME, with a class among {', '.join(_TABLES)}"
        )
    return table


def find_element_row(header: GridHeader, element: str) -> int | None:
    """Return the element's index in its table, or None if the model lacks it. It is named as in a forecast."""
    if (keys := list_transmission_keys(header).get(select_element_table(element))) is None:
        return None
    key = create_alias_resolver(header)(normalize_name(element)).partition(".")[2]
    return next(iter(np.flatnonzero(keys.astype(bytes) == key.encode(errors="replace")).tolist()), None)
