"""Comparisons, price components and exports of solved transmission networks."""

import numpy as np
import pytest

from tdopf.formats.grid.directory import read_grid_directory
from tdopf.formats.matpower.script import evaluate_case
from tdopf.formats.result.files import decode_table
from tdopf.local.export import export_matpower
from tdopf.local.solve import solve_grid
from tdopf.results.comparison import compare_results
from tdopf.results.derived_files import derive_file
from testbed.grids import RAW_TRANSMISSION, write_grid_directory
from tests.formats.powsybl.test_powsybl import write_grid
from tests.support.cgmes_files import CgmesModel

BUSES = [
    "1 3 0 0 0 0 1 1 0 115 1 1.05 0.95",
    "2 2 0 0 0 0 1 1 0 115 1 1.05 0.95",
    "3 1 200 20 0 0 1 1 0 115 1 1.05 0.95",
]
TABLES = {
    "bus": BUSES,
    "gen": ["1 0 0 90 -90 1 100 1 400 0", "2 0 0 90 -90 1 100 1 400 0", "2 0 0 9 -9 1 100 1 20 0"],
    "gencost": ["2 0 0 2 10 0", "2 0 0 2 40 0", "2 0 0 2 20 0"],
    "branch": ["1 3 0.01 0.05 0 90 0 0 0 0 1 0 0", "2 3 0.02 0.05 0 0 0 0 0 0 1 0 0"],
    "dcline": ["1 3 1 0 0 0 0 1 1 0 20 -5 5 -5 5 0 0"],
}


def solve_case(directory, tables):
    text = "".join(f"mpc.{name} = [{';'.join(rows)}];\n" for name, rows in tables.items() if rows)
    text = text.replace("['", "{'").replace("']", "'}")
    (directory / "case.m").write_text(f"mpc.version = '2';\nmpc.baseMVA = 100;\n{text}")
    return solve_directory(write_grid_directory(directory, "case.m"))


def solve_directory(directory):
    grid = read_grid_directory(directory, process_count=1)
    files = solve_grid(grid, None, process_count=1)
    names = ("branches.parquet", "prices.parquet")
    return files | {name: derive_file(name, grid.header, grid.header.transmission, files) for name in names}


def test_inserted_rows_change_no_other_row(tmp_path):
    inserted = {
        "gen": "2 0 0 1 -1 1 100 0 5 0",
        "gencost": "2 0 0 2 99 0",
        "branch": "1 3 0.03 0.09 0 0 0 0 0 0 0 0 0",
        "dcline": "2 3 0 0 0 0 0 1 1 0 20 -5 5 -5 5 0 0",
    }
    base = solve_case(tmp_path, TABLES)
    other = solve_case(tmp_path, TABLES | {name: [row, *TABLES[name]] for name, row in inserted.items()})
    assert {"gen.3", "branch.1", "dcline.1"} <= set(decode_table(base["limits.parquet"])["element"].to_pylist())
    for comparison in (compare_results(base, other, 9), compare_results(other, base, 9)):
        assert not any(column["changed_count"] for column in comparison["columns"])
        assert comparison["added_limits"]["total_count"] == comparison["removed_limits"]["total_count"] == 0
        assert comparison["unmatched_row_counts"] == {"generators": 1, "branches": 1, "dc_lines": 1}


@pytest.mark.parametrize("has_branch_table", [True, False])
def test_inserted_bus_changes_no_bus_with_an_assigned_number(tmp_path, has_branch_table):
    model, results = CgmesModel(), []
    model.add_equipment("EnergyConsumer", "REMOTE", ["D"], {}, {"p": 60, "q": 20})
    for name, node in (("L2", "D"), ("STUB", "AA")):
        model.add_line(name, "B", node)
        (tmp_path / "model.zip").write_bytes(model.build_archive())
        results.append(solve_directory(write_grid(tmp_path, "model.zip")))
        if not has_branch_table:
            del results[-1]["branches.parquet"]
    for comparison in (compare_results(*results, 9), compare_results(*reversed(results), 9)):
        assert not any(column["changed_count"] for column in comparison["columns"])
        assert comparison["added_limits"]["total_count"] == comparison["removed_limits"]["total_count"] == 0
        assert comparison["unmatched_row_counts"] == {"buses": 1} | ({"branches": 1} if has_branch_table else {})


def test_own_bus_numbers_of_any_size_match_by_number(tmp_path):
    buses = ["1000001" + BUSES[0][1:], "1000002" + BUSES[1][1:], BUSES[2]]
    tables = {"bus": buses, "gencost": TABLES["gencost"][:2], "gen_name": ["'north'", "'south'"]}
    tables["branch"] = [f"100000{row}" for row in TABLES["branch"]]
    base, other = (
        solve_case(tmp_path, tables | {"gen": [f"{bus} 0 0 90 -90 1 100 1 400 0" for bus in numbers]})
        for numbers in ((1000001, 1000002), (1000002, 1000001))
    )
    check_buses_match_by_number(base, other)


def test_listed_bus_numbers_of_any_size_match_by_number(tmp_path):
    results = []
    (tmp_path / "numbers.csv").write_text("id,bus\nA,2000001\nB,2000002\nC,2000003\nD,2000004\n")
    for nodes in ("CD", "DC"):
        model = CgmesModel()
        model.add_equipment("EnergyConsumer", "REMOTE", ["D"], {}, {"p": 60, "q": 20})
        for name, node in zip(("L2", "L3", "STUB"), (*nodes, "E"), strict=True):
            model.add_line(name, "B", node)
        (tmp_path / "model.zip").write_bytes(model.build_archive())
        directory = write_grid(tmp_path, "model.zip", bus_numbers="numbers.csv")
        results.append(solve_directory(directory))
    check_buses_match_by_number(*results)


def check_buses_match_by_number(base, other):
    comparison = compare_results(base, other, 9)
    before, after = (decode_table(files["buses.parquet"]).to_pylist() for files in (base, other))
    pairs = [(old["bus"], new["price_per_mwh"] - old["price_per_mwh"]) for old, new in zip(before, after, strict=True)]
    (prices,) = (
        column for column in comparison["columns"] if column["column"] == "price_per_mwh" and column["table"] == "buses"
    )
    assert "buses" not in comparison["unmatched_row_counts"]
    expected = {f"bus.{bus}": change for bus, change in pairs if abs(change) >= 0.01}
    assert {row["element"]: row["change"] for row in prices["largest"]} == expected


def test_branch_limits_match_without_the_branch_table(tmp_path):
    inserted = TABLES | {"branch": ["1 3 0.03 0.09 0 0 0 0 0 0 0 0 0", *TABLES["branch"]]}
    base, other = (solve_case(tmp_path, tables) for tables in (TABLES, inserted))
    del base["branches.parquet"]
    comparison = compare_results(base, other, 9)
    assert comparison["added_limits"]["total_count"] == comparison["removed_limits"]["total_count"] == 0


def test_edited_rows_are_still_compared(tmp_path):
    tables = TABLES | {"gen": [TABLES["gen"][index] for index in (0, 1, 1)]}
    edited = tables | {"gencost": ["2 0 0 2 10 0", "2 0 0 2 20 0", "2 0 0 2 30 0"], "dcline": []}
    comparison = compare_results(solve_case(tmp_path, tables), solve_case(tmp_path, edited), 9)
    assert comparison["unmatched_row_counts"] == {"dc_lines": 1}
    assert [row["element"] for row in comparison["columns"][0]["largest"][:2]] == ["gen.2", "gen.3"]


def test_price_components_ignore_the_reference_without_a_regulated_bus(tmp_path):
    generators = ["1 0 0 14 14 1 100 1 100 0", "2 0 0 90 14 1 100 1 400 0"]
    branches = ["1 3 0.01 0.05 0.1 0 0 0 0 0 1 0 0", "2 3 0.02 0.05 0.1 0 0 0 0 0 1 0 0"]
    tables = {"gen": generators, "gencost": TABLES["gencost"][:2], "branch": branches}
    buses = [row.replace("200 20", "200 37.5") for row in BUSES]
    results = [
        solve_case(tmp_path, tables | {"bus": [f"1 {first}{buses[0][3:]}", f"2 {second}{buses[1][3:]}", buses[2]]})
        for first, second in ((3, 2), (2, 3))
    ]
    assert decode_table(results[0]["generators.parquet"])["q_mvar"].to_pylist() == pytest.approx([14, 14], abs=1e-4)
    expected, actual = (decode_table(files["prices.parquet"])["loss_factor"].to_pylist() for files in results)
    assert actual == pytest.approx(expected, abs=1e-7)


def test_export_with_branch_shunts_balances_at_each_bus(tmp_path):
    (tmp_path / "costs.csv").write_text("generator,cost_per_mwh\n*,20\n")
    write_grid_directory(tmp_path, RAW_TRANSMISSION, generator_costs="costs.csv")
    grid = read_grid_directory(tmp_path, process_count=1)
    assert grid.header.transmission.branches.end_shunt_pu is not None
    text = export_matpower(grid.header, grid.header.transmission, solve_grid(grid, None, process_count=1))
    case = evaluate_case(text, "export.m")
    bus, gen, branch, line = (case.get(name, np.zeros((0, 17))).T for name in ("bus", "gen", "branch", "dcline"))
    terms = [
        (bus[0], bus[2] + 1j * bus[3] + (bus[4] - 1j * bus[5]) * bus[7] ** 2),
        (gen[0], -gen[1] - 1j * gen[2]),
        (branch[0], branch[13] + 1j * branch[14]),
        (branch[1], branch[15] + 1j * branch[16]),
        (line[0], line[3] - 1j * line[5]),
        (line[1], -line[4] - 1j * line[6]),
    ]
    assert max(abs(sum(mva[numbers == number].sum() for numbers, mva in terms)) for number in bus[0]) < 1e-3
