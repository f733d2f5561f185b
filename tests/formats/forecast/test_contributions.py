"""The rule by which contributed rows are merged into a forecast."""

import io

import pyarrow.parquet as pq
import pytest

from tdopf.cluster.inputs.parser_process import compute_memory_limit
from tdopf.formats.forecast.contributions import build_contributor_index, merge_contributions, split_contribution
from tdopf.formats.forecast.reader import parse_forecast
from tdopf.formats.grid.directory import read_grid_directory
from tdopf.formats.tables.parquet_input import read_parquet_shape
from tdopf.model.element_index import build_feeder_index, index_grid
from tdopf.model.errors import InputError
from testbed.service import write_grid


@pytest.fixture(scope="module")
def grid(tmp_path_factory):
    return read_grid_directory(write_grid(tmp_path_factory.mktemp("grid"), "grid"))


def split_rows(grid, text, names=("radial", "regulators")):
    indexes = {feeder.name: build_feeder_index(feeder) for feeder in grid.feeders if feeder.name in names}
    index = build_contributor_index(grid.header, indexes)
    rows = split_contribution(text.encode(), index, "rows")
    parse_forecast(text.encode(), index, "rows")
    return rows


def merge_rows(grid, region, *contributions):
    rows = [each for text in contributions for each in split_rows(grid, text)]
    merged = merge_contributions(region.encode(), rows, index_grid(grid), "region").table
    parse_forecast(merged, index_grid(grid))
    records = pq.read_table(io.BytesIO(merged)).to_pylist()
    return [{name: value for name, value in record.items() if value not in (None, "")} for record in records]


@pytest.mark.parametrize(
    ("region", "own", "expected"),
    [
        ({"scale": 2}, {"p_mw": 1}, {"p_mw": 1}),
        ({"p_mw": 2, "q_mvar": 1}, {"p_mw": 1}, {"p_mw": 1, "q_mvar": 1}),
        ({"p_mw": 2, "q_mvar": 1}, {"scale": 3}, {"scale": 3}),
    ],
)
def test_row_replaces_the_cells_of_the_same_names_in_any_spelling(grid, region, own, expected):
    def format_table(names, cells):
        return f"feeder,element,{','.join(cells)}\n{names},{','.join(map(str, cells.values()))}\n"

    merged = merge_rows(grid, format_table("radial,load.a", region), format_table(" Radial ,LOAD.A", own))
    assert merged == [{"feeder": "radial", "element": "load.a"} | expected]


def test_other_rows_follow_the_regions_and_other_columns_keep_their_values(grid):
    region = "feeder,element,scale,voltage_min_pu\n,bus.*,0.9,\n*,load.a,1.1,\nradial,limits,,0.9\n"
    radial = "feeder;element;scale;voltage_max_pu\nradial;load.a;0,5;\nradial;limits;;1,08\n"
    assert merge_rows(grid, region, radial, "feeder,element,in_service\nregulators,feeder,no\n") == [
        {"element": "bus.*", "scale": 0.9},
        {"feeder": "*", "element": "load.a", "scale": 1.1},
        {"feeder": "radial", "element": "limits", "voltage_min_pu": 0.9, "voltage_max_pu": 1.08},
        {"feeder": "radial", "element": "load.a", "scale": 0.5},
        {"feeder": "regulators", "element": "feeder", "in_service": False},
    ]


def test_rows_that_only_the_circuit_resolves_are_matched_by_name(grid):
    region, own = (
        f"feeder,element,rating_scale\nradial,{name},{value}\n" for name, value in (("line.*", 2), ("LINE.*", 3))
    )
    assert merge_rows(grid, region, own) == [{"feeder": "radial", "element": "line.*", "rating_scale": 3}]


def test_rows_apply_only_at_the_regions_offsets(grid):
    header = "feeder,element,offset_minutes,scale\n"
    own = header + "radial,load.a,,2\nradial,load.a,7,3\nradial,load.a,15,4\n"
    merged = merge_rows(grid, header + "radial,load.a,15,1\n", own)
    assert [(row["offset_minutes"], row["scale"]) for row in merged] == [(15, 4), (0, 2)]
    for region in ("element,scale\nbus.*,1\n", "element,scale\n"):
        assert merge_rows(grid, region, own)[-1] == {"feeder": "radial", "element": "load.a", "scale": 2}


@pytest.mark.parametrize(
    ("row", "message"),
    [
        (",bus.1,2", "data row 2 (element 'bus.1'): feeder must be a feeder's name"),
        ("*,load.*,2", "data row 2 (feeder '*', element 'load.*'): feeder must be a feeder's name"),
        ("regulators,load.*,2", "(feeder 'regulators', element 'load.*'): the token permits no such feeder"),
        ("absent,load.*,2", "(feeder 'absent', element 'load.*'): the token permits no such feeder"),
        ("radial,load.absent,2", "data row 2 (feeder 'radial', element 'load.absent'): unknown element"),
        ("radial,load.*,-2", "data row 2 (feeder 'radial', element 'load.*'): scale"),
        ("radial,load.a,2", "duplicate of data row 1"),
    ],
)
def test_bad_row_is_refused_by_name(grid, row, message):
    with pytest.raises(InputError) as raised:
        split_rows(grid, f"feeder,element,scale\nradial,load.a,1\n{row}\n", ["radial"])
    assert message in str(raised.value)


def test_memory_limit_covers_the_columns_that_a_contribution_adds(grid):
    region = "offset_minutes,feeder,element,scale\n" + "".join(f"{k},radial,load.a,1\n" for k in range(97))
    rows = split_rows(grid, "feeder,element,voltage_min_pu,voltage_max_pu,ampacity_scale\nradial,limits,0.9,1.1,2\n")
    index = index_grid(grid)
    table = merge_contributions(region.encode(), rows, index, "region").table
    assert read_parquet_shape(table) == (98, 7)
    limits = [compute_memory_limit(len(table), index, row_count, 7) for row_count in (0, 98, 10**6, 10**7)]
    assert limits[0] + 98 * 7 * 8 < limits[1] < limits[2] == limits[3]


def test_feeders_with_the_most_limit_rows_are_omitted_beyond_the_limit(grid, monkeypatch):
    region = "offset_minutes,element,scale\n" + "".join(f"{k},bus.*,1\n" for k in range(10))
    rows = split_rows(
        grid,
        "offset_minutes,feeder,element,rating_scale\n0,radial,line.a,1\n5,radial,line.a,2\n5,radial,line.b,2\n"
        "0,regulators,line.a,1\n",
    )
    for limit, expected in ((25, ()), (24, ("radial",)), (9, ("regulators", "radial"))):
        monkeypatch.setattr("tdopf.formats.forecast.contributions.MAX_LIMIT_ROW_COUNT", limit)
        merged = merge_contributions(region.encode(), rows, index_grid(grid), "region")
        assert (merged.oversized_feeders, merged.ignored_row_counts) == (expected, {})
        assert set(pq.read_table(io.BytesIO(merged.table))["feeder"].to_pylist()).isdisjoint(expected)
