"""Time to explain each kind of infeasible grid, against a cold solve of the same grid without the defect.

    python -m benchmarks.infeasible [--grid DIRECTORY] [--defects feeder_voltage ...]

The exit status is 1 if a reason does not name its defect, or takes more than twice as long as the cold solve.
"""

import shutil
import sys
import tempfile
from pathlib import Path

from benchmarks import local_job
from benchmarks.local_job import Sample
from tdopf.formats.grid.definition import read_grid_definition
from tdopf.formats.grid.directory import stream_feeder_blobs
from tdopf.formats.grid.model_blobs import decode_feeder
from tdopf.local.solve import LocalSolver
from tdopf.model.grid import Feeder, Grid
from testbed.infeasible_grids import DEFECTS, inject_defect, list_missing_phrases

TIME_RATIO_MAX = 2.0


class ChangingGrid:
    """Imports only the feeders that have changed since the previous solve."""

    def __init__(self, directory: Path, process_count: int | None) -> None:
        self._directory, self._process_count = directory, process_count
        self._digests: dict[str, str] = {}
        self._feeders: dict[str, Feeder] = {}

    def time_cold_solve(self, label: str) -> Sample:
        definition, process_count = read_grid_definition(self._directory), self._process_count
        for blob in stream_feeder_blobs(definition, known_source_digests=self._digests, process_count=process_count):
            if blob.data is not None:
                self._digests[blob.name], self._feeders[blob.name] = blob.source_digest, decode_feeder(blob.data)
        with LocalSolver(Grid(definition.header, tuple(self._feeders.values())), process_count) as solver:
            return local_job.time_solve(label, solver, None)[0]


def main() -> None:
    parser = local_job.create_parser(__doc__)
    local_job.add_grid_arguments(parser)
    parser.add_argument("--defects", nargs="+", choices=DEFECTS, default=DEFECTS)
    options = parser.parse_args()

    sizes, verdicts = {"bus_count": options.buses, "feeder_count": options.feeders}, []
    with local_job.open_grid_directory(options.grid, options, **sizes) as source, tempfile.TemporaryDirectory() as name:
        directory = shutil.copytree(source, Path(name, "grid"), ignore=shutil.ignore_patterns("forecasts"))
        grid = ChangingGrid(directory, options.processes)
        feasible = grid.time_cold_solve("feasible")
        for defect in options.defects:
            feeder_names = inject_defect(directory, defect)
            sample = grid.time_cold_solve(defect)
            missing_phrases = list_missing_phrases(sample.reason, defect, feeder_names)
            verdicts.append((defect, sample.elapsed_seconds / feasible.elapsed_seconds, missing_phrases))
            for file_name in ("feeders.csv", "transmission.m"):
                shutil.copy(source / file_name, directory)
    for defect, ratio, missing in verdicts:
        print(f"{defect:28} {ratio:5.2f} x cold solve, {f'reason lacks {missing}' if missing else 'correct reason'}")
    sys.exit(bool(feasible.reason) or any(missing or ratio > TIME_RATIO_MAX for _, ratio, missing in verdicts))


if __name__ == "__main__":
    main()
