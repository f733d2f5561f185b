"""A comparison matches the branch identifiers that 09ab128 stored with a leading blank."""

from dataclasses import replace

from tdopf.formats.grid.directory import read_grid_directory
from tdopf.local.solve import solve_grid
from tdopf.results.comparison import compare_results
from tdopf.results.derived_files import derive_file
from tests.support.raw_files import format_raw_text


def test_padded_identifiers_match(tmp_path):
    (tmp_path / "case.raw").write_text(format_raw_text())
    (tmp_path / "costs.csv").write_text("generator,cost_per_mwh\n*,10\n")
    (tmp_path / "grid.toml").write_text('name = "g"\ntransmission = "case.raw"\ngenerator_costs = "costs.csv"\n')
    grid = read_grid_directory(tmp_path, process_count=1)
    stored_header, results = replace(grid.header, branch_names=("l-1-2- 1", "l-1-3- 1", "l-2-3- 1")), []
    for model_digest, header in (("stored", stored_header), ("current", grid.header)):
        files = solve_grid(replace(grid, header=header), None, model_digest=model_digest, process_count=1)
        branches = derive_file("branches.parquet", header, header.transmission, files)
        results.append({**files, "branches.parquet": branches})
    assert not compare_results(*results, row_limit=10)["unmatched_row_counts"]
