import csv

import pytest

from benchmarks.pglib import solve_case
from testbed.public_data import PUBLIC_DATA_DIRECTORY, requires_public_data


@requires_public_data
@pytest.mark.parametrize(
    "name", ["case14_ieee", "case300_ieee__api", "case500_goc__sad", "case1888_rte", "case2742_goc", "case3120sp_k"]
)
def test_objective_matches_published_optimum(name):
    with (PUBLIC_DATA_DIRECTORY / "pglib-baseline.csv").open(newline="") as file:
        (row,) = (row for row in csv.DictReader(file) if row["case"] == f"pglib_opf_{name}")

    result = solve_case(row)

    assert result.is_matched, result.description
    assert result.iteration_count <= 40
