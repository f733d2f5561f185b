"""The violations.parquet of a degraded result: that of an infeasible case, with the emergency limits and the prices."""

from collections.abc import Mapping

import numpy as np

from tdopf.formats.result.decoding import decode_named_table, decode_rows_by_feeder
from tdopf.formats.result.encoding import encode_columns
from tdopf.formats.result.files import VIOLATIONS_FILE
from tdopf.formats.result.violations import VIOLATIONS_FORMAT_VERSION
from tdopf.model.arrays import encode_names
from tdopf.model.errors import InputError
from tdopf.model.result import EXCESS_SCHEMA, Columns, create_empty_columns, select_rows
from tdopf.model.result_tables import VIOLATIONS

_METADATA = {b"format_version": str(VIOLATIONS_FORMAT_VERSION).encode()}


def encode_excesses(excesses: Mapping[str, Columns]) -> bytes:
    """Encode every feeder's rows: first those beyond an emergency limit, then by their excess over their bound.

    The transmission network has the empty name. Rows without price columns get null prices.
    """
    excesses = excesses or {"": create_empty_columns(EXCESS_SCHEMA)}
    columns = {name: np.concatenate([rows[name] for rows in excesses.values()]) for name in EXCESS_SCHEMA}
    for name in VIOLATIONS.price_schema:
        columns[name] = np.concatenate([rows.get(name, np.nan * rows["value"]) for rows in excesses.values()])
    columns["feeder"] = encode_names(list(excesses)).repeat([len(rows["value"]) for rows in excesses.values()])
    order = np.lexsort((-abs(columns["value"] / columns["bound"] - 1), ~columns["exceeds_emergency"]))
    return encode_columns(VIOLATIONS, select_rows(columns, order), _METADATA)


def decode_excesses(files: Mapping[str, bytes]) -> dict[str, Columns]:
    """Return the rows of each feeder that has any."""
    if VIOLATIONS_FILE not in files:
        return {}
    metadata = decode_named_table(files, VIOLATIONS_FILE, ["feeder", *EXCESS_SCHEMA]).schema.metadata
    if not _METADATA.items() <= (metadata or {}).items():
        raise InputError(f"{VIOLATIONS_FILE}: expected format_version {VIOLATIONS_FORMAT_VERSION} in its metadata")
    return decode_rows_by_feeder(files, VIOLATIONS)
