"""The checks of limit rows: each distinct one runs once, and a contribution's are not repeated at the submission."""

import asyncio
import random
from types import SimpleNamespace

import pytest

from tdopf.cluster.inputs.limit_checker import LimitChecker
from tdopf.cluster.protocol.validation import ContributedChecks
from tdopf.cluster.storage.digest import compute_blob_ref
from tdopf.formats.forecast.contributions import (
    add_check_keys,
    build_contributor_index,
    merge_contributions,
    split_contribution,
)
from tdopf.formats.forecast.limit_rows import check_limit_rows, list_limit_checks
from tdopf.formats.forecast.reader import parse_forecast
from tdopf.formats.grid.model_blobs import encode_feeder
from tdopf.model.element_index import build_feeder_index, index_grid
from tdopf.model.errors import InputError
from tests.support.switching_grid import read_switching_grid

HEADER = "offset_minutes,feeder,element,in_service,rating_scale,voltage_min_pu,voltage_max_pu,ampacity_scale\n"
ADVISORY_ROWS = "".join(f"{offset},,bus.2,,,0.9,,\n" for offset in range(1, 25))
OWN_ROWS = ",f,line.tie,true,,,,\n,f,line.west,,1.1,,,\n,f,bus.a,,,1.0,,\n"


@pytest.fixture(scope="module")
def grid(tmp_path_factory):
    return read_switching_grid(tmp_path_factory.mktemp("grid"))


def list_checks(grid, table):
    return list_limit_checks(parse_forecast(table, index_grid(grid)))


def check_merged_table(grid, region_rows, timeout_seconds=1e9):
    """Return how often the feeder's circuit was fetched."""
    own_index = build_contributor_index(grid.header, {"f": build_feeder_index(grid.feeders[0])})
    own_table, data, fetches = (HEADER + OWN_ROWS).encode(), encode_feeder(grid.feeders[0]), []
    (rows,) = split_contribution(own_table, own_index, "rows")
    rows = add_check_keys(rows, list_limit_checks(parse_forecast(own_table, own_index))[0])
    merged = merge_contributions((HEADER + ADVISORY_ROWS + region_rows).encode(), [rows], index_grid(grid), "region")

    async def get_many(refs):
        fetches.extend(refs)
        return [data]

    checker, contributed = (
        LimitChecker(SimpleNamespace(get_many=get_many)),
        ContributedChecks(merged.check_keys, timeout_seconds),
    )
    for _ in range(2):
        checks = list_checks(grid, merged.table)
        asyncio.run(checker.run_checks(grid.header, [compute_blob_ref(data)], checks, "region", contributed))
    return len(fetches)


def test_inherited_rows_and_other_ratings_need_no_further_check(grid):
    ratings = "".join(f"{offset},f,line.west,,{1 + offset / 100},,,\n" for offset in range(1, 25))
    assert len(list_checks(grid, (HEADER + OWN_ROWS + ADVISORY_ROWS + ratings).encode())[0]) == 3


def test_contribution_is_checked_again_only_beside_rows_that_interact_with_it(grid):
    assert check_merged_table(grid, "", timeout_seconds=0) == 0
    assert check_merged_table(grid, "7,f,line.sectionalizer,false,,,,\n") == 1
    with pytest.raises(InputError, match=r"feeder 'f': the check .* did not end in time"):
        check_merged_table(grid, "7,f,line.sectionalizer,false,,,,\n", timeout_seconds=0)
    with pytest.raises(InputError, match=r"voltage_min_pu 1 is not below voltage_max_pu 0\.99"):
        check_merged_table(grid, "7,*,limits,,,,0.99,\n")
    with pytest.raises(InputError, match="rating_scale has no effect"):
        check_merged_table(grid, "7,*,limits,,,,,0\n")


@pytest.mark.parametrize("seed", range(30))
def test_distinct_checks_find_the_problems_of_all_intervals(grid, seed):
    generator = random.Random(seed)
    choices = [
        *(f"line.{name},{state},,,," for name in ("tie", "p1", "spare", "absent") for state in ("true", "false")),
        *(f"line.{name},,1.2,,," for name in ("west", "*", "unknown")),
        *(f"bus.{name},,,{limit},," for name, limit in (("a", 1.0), ("lv", 1.06), ("absent", 0.9))),
        *("limits,,,,0.99,", "limits,,,,1.1,", "limits,,,,,0", "limits,,,,,2"),
    ]
    rows = {(offset, row.partition(",")[0]): row for offset in (0, 5, 10) for row in generator.sample(choices, 2)}
    table = (HEADER + "".join(f"{offset},f,{row}\n" for (offset, _), row in rows.items())).encode()
    forecast, feeder, settings = parse_forecast(table, index_grid(grid)), grid.feeders[0], grid.header.settings
    expected = check_limit_rows(feeder, [each.feeders[0] for each in (forecast, *forecast.advisory)], settings)
    actual = check_limit_rows(feeder, list_limit_checks(forecast).get(0, {}).values(), settings)
    assert {text.partition("(")[2] for text in actual} == {text.partition("(")[2] for text in expected}
