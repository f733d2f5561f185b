"""The violations.parquet of a degraded result: that of an infeasible case, with two more columns."""

from collections import defaultdict
from collections.abc import Mapping, Sequence

import msgspec
import pyarrow as pa

from tdopf.formats.result.encoding import encode_table
from tdopf.formats.result.files import VIOLATIONS_FILE, decode_table
from tdopf.formats.result.violations import VIOLATIONS_FORMAT_VERSION
from tdopf.model.emergency_limits import ExceededLimit
from tdopf.model.errors import InputError

_METADATA = {b"format_version": str(VIOLATIONS_FORMAT_VERSION).encode()}


def encode_excesses(excesses: Mapping[str, Sequence[ExceededLimit]]) -> bytes:
    """Encode every feeder's rows: first those beyond an emergency limit, then by their excess over their bound."""
    rows = [{"feeder": feeder, **msgspec.to_builtins(row)} for feeder, own in excesses.items() for row in own]
    rows.sort(key=lambda row: (not row["exceeds_emergency"], -abs(row["value"] / row["bound"] - 1)))
    return encode_table(pa.Table.from_pylist(rows, metadata=_METADATA))


def decode_excesses(files: Mapping[str, bytes]) -> dict[str, list[ExceededLimit]]:
    """Return the rows of each feeder that has any."""
    if VIOLATIONS_FILE not in files:
        return {}
    excesses = defaultdict(list)
    try:
        table = decode_table(files[VIOLATIONS_FILE])
        if not _METADATA.items() <= (table.schema.metadata or {}).items():
            raise ValueError(f"expected format_version {VIOLATIONS_FORMAT_VERSION} in its metadata")
        for row in table.to_pylist():
            excesses[msgspec.convert(row.get("feeder"), str)].append(msgspec.convert(row, ExceededLimit))
    except (ValueError, OSError, pa.ArrowException, msgspec.ValidationError) as error:
        raise InputError(f"{VIOLATIONS_FILE}: {error}") from error
    return dict(excesses)
