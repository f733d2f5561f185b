"""violations.parquet: the limits that an infeasible case exceeds."""

from collections.abc import Mapping

from tdopf.formats.result.encoding import encode_feeder_rows, encode_table, pack_columns
from tdopf.formats.result.files import decode_table
from tdopf.model.result import LIMITS_SCHEMA
from tdopf.model.violations import ViolatedLimits

VIOLATIONS_FORMAT_VERSION = 1


def count_violations(violations: Mapping[str, ViolatedLimits]) -> int:
    return sum(len(limits.value) for limits in violations.values())


def encode_violations(violations: Mapping[str, ViolatedLimits]) -> bytes:
    """Encode the limits of each feeder, in order. The transmission network has the empty name."""
    columns = ({name: getattr(limits, name) for name in LIMITS_SCHEMA} for limits in violations.values())
    rows = [pack_columns(each, LIMITS_SCHEMA) for each in columns]
    table = decode_table(encode_feeder_rows(list(violations), rows, LIMITS_SCHEMA))
    return encode_table(table.replace_schema_metadata({"format_version": str(VIOLATIONS_FORMAT_VERSION)}))
