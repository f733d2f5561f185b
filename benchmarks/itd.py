"""Solve the seven PowerModelsITD cases and compare their objectives with the published ones."""

import json
import sys
import tempfile
from pathlib import Path

from tdopf.formats.grid.directory import read_grid_directory
from tdopf.formats.result.files import SUMMARY_FILE
from tdopf.local.solve import solve_grid
from tdopf.solver.interface import SolveError
from testbed.grids import read_itd_cases, write_itd_grid
from testbed.public_data import PUBLIC_DATA_DIRECTORY


def main() -> None:
    cases = read_itd_cases()
    if not cases:
        sys.exit(f"the public data directory {PUBLIC_DATA_DIRECTORY} is absent")
    matched_count = 0
    print(f"{'case':<28}{'published $/h':>14}{'tdopf $/h':>14}{'difference':>12}{'tolerance':>11}{'iterations':>12}")
    for case in cases:
        with tempfile.TemporaryDirectory() as directory:
            grid = read_grid_directory(write_itd_grid(case, Path(directory)))
        try:
            summary = json.loads(solve_grid(grid, None, model_digest="", forecast_digest="")[SUMMARY_FILE])
        except SolveError as error:
            print(f"{case.name:<28}failed: {error}")
            continue
        difference = summary["objective"] - case.objective
        matched_count += abs(difference) <= case.tolerance
        print(
            f"{case.name:<28}{case.objective:14.4f}{summary['objective']:14.4f}{difference:+12.4f}"
            f"{case.tolerance:11.2f}{summary['master_iterations']:12}"
        )
    print(f"{matched_count} of {len(cases)} cases are within their tolerance")
    sys.exit(matched_count != len(cases))


if __name__ == "__main__":
    main()
