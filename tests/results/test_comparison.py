"""The comparison of results whose rows or columns differ."""

import pyarrow as pa
import pytest

from tdopf.formats.result.encoding import encode_table
from tdopf.model.errors import InputError
from tdopf.results.comparison import compare_results

SUMMARY = (
    b'{"format_version": 1, "objective": 10, "kkt_residual": 0, "model_digest": "%s", '
    b'"max_boundary_mismatch_pu": 0, "max_limit_violation_pu": 0, "max_voltage_error_pu": 0}'
)


def encode_result(model_digest, ders, limits):
    limit_rows = [{"feeder": feeder, "element": "bus.1", "limit": limit} for feeder, limit in limits]
    tables = {"ders.parquet": pa.table(ders), "limits.parquet": pa.Table.from_pylist(limit_rows)}
    return {"summary.json": SUMMARY % model_digest} | {name: encode_table(table) for name, table in tables.items()}


BASE = encode_result(
    b"a",
    {"feeder": ["f", "f", "g", "g"], "element": ["x", "y", "x", "y"], "p_kw": [1.0, 2, 3, 4]},
    [(None, "voltage_min"), ("f", "voltage_min")],
)
OTHER = encode_result(
    b"b",
    {
        "feeder": ["g", "h", "f", "f"],
        "element": ["x", "x", "y", "x"],
        "p_kw": [4.0, 9, 2.01, -4],
        "price_per_mwh": [1.0] * 4,
    },
    [("g", "voltage_min"), (None, "voltage_min")],
)


def test_rows_of_different_models_are_matched_by_name():
    comparison = compare_results(BASE, OTHER, 1)
    (column,) = comparison["columns"]
    assert (column["row_count"], column["changed_count"], column["total_change"]) == (3, 2, pytest.approx(-3.99))
    assert column["largest"] == [{"feeder": "f", "element": "x", "base_value": 1, "value": -4, "change": -5}]
    assert (comparison["is_same_model"], comparison["unmatched_row_counts"]) == (False, {"ders": 2})
    assert [row["feeder"] for row in comparison["added_limits"]["limits"]] == ["g"]
    assert [row["feeder"] for row in comparison["removed_limits"]["limits"]] == ["f"]


@pytest.mark.parametrize("data", [b"", b"not Parquet", encode_table(pa.table({"feeder": ["f"]}))])
def test_damaged_file_is_named(data):
    with pytest.raises(InputError, match=r"ders\.parquet: not a valid result file"):
        compare_results(BASE, OTHER | {"ders.parquet": data}, 1)
