"""What a feeder's live state adds to a forecast's latency, and the time of one element's values over a day.

    python -m benchmarks.live_state switching
    python -m benchmarks.live_state series --work-dir DIRECTORY

`switching` alternates plain forecasts with ones that open a line of one feeder, and that measure every head power.
`series` publishes --results forecasts first, unless the cluster in --work-dir has them.
"""

import argparse
import io
import time
from collections import defaultdict
from pathlib import Path

import pandas as pd

from benchmarks import cluster_job
from benchmarks.cluster_job import GridJob
from benchmarks.measurement import print_report, summarize_values
from tdopf.formats.grid.definition import read_grid_definition
from tdopf.formats.opendss.importer import import_circuit
from tdopf.model.forecast_time import format_time


def append_rows(table: bytes, rows: pd.DataFrame) -> bytes:
    frame = pd.concat([pd.read_parquet(io.BytesIO(table)), rows])
    return frame.astype({"feeder": "category", "element": "category"}).to_parquet(index=False)


def measure_switching(job: GridJob, directory: Path, options: argparse.Namespace) -> dict[str, list[float]]:
    """Each repetition opens the last line of another feeder, so no process has compiled that circuit."""
    definitions, seconds = read_grid_definition(directory).feeders, defaultdict(list)
    for _ in range(2):
        job.measure_forecast()
    for definition in definitions[: options.repeats]:
        line = import_circuit(definition.model_path).circuit.lines.name[-1].decode()
        switch = pd.DataFrame({"feeder": [definition.parameters.name], "element": line, "in_service": False})
        for name in ("plain", "one switch", "every head measured"):
            heads = job.client.get_result(job.name).read_table("boundaries")
            measured = heads[["feeder"]].assign(element="feeder", measured_p_mw=heads.p_mw)
            rows = {"plain": switch[:0], "one switch": switch}.get(name, measured)
            forecast_time, table = job.take_forecast()
            seconds[name].append(job.measure_submission(forecast_time, append_rows(table, rows)).latency_seconds)
    return seconds


def measure_series(job: GridJob, options: argparse.Namespace) -> dict[str, list[float]]:
    for _ in range(options.results - len(job.client.list_cases(job.name, limit=options.results))):
        job.time_forecast(*job.take_forecast())
    cases, seconds = job.client.list_cases(job.name, limit=options.results), defaultdict(list)
    start, end = (format_time(case.forecast_time) for case in (cases[-1], cases[0]))
    result = job.client.get_result(job.name)
    tables = {"bus": result.read_table("buses"), "gen": result.read_table("generators")}
    tables["feeder"] = result.read_table("boundaries")
    for repetition in range(options.repeats):
        for kind, table in tables.items():
            started = time.perf_counter()
            series = job.client.get_series(job.name, f"{kind}.{table[kind].iloc[-1 - repetition]}", start, end)
            seconds[kind].append(time.perf_counter() - started)
            assert len(series.rows) == sum(case.status == "published" for case in cases)
    return seconds


def main() -> None:
    parser = cluster_job.create_parser(__doc__)
    parser.add_argument("measurement", choices=("switching", "series"))
    parser.add_argument("--results", type=int, default=288)
    parser.add_argument("--repeats", type=int, default=5)
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    with cluster_job.open_work_directory(options) as work_directory:
        directory = cluster_job.prepare_grid(options, work_directory, options.seed)
        with cluster_job.open_cluster(options, work_directory / "cluster") as cluster:
            job = GridJob(cluster, directory)
            job.add_grid()
            is_series = options.measurement == "series"
            seconds = measure_series(job, options) if is_series else measure_switching(job, directory, options)
    print_report({name: summarize_values(values) for name, values in seconds.items()}, seconds, options.json)


if __name__ == "__main__":
    main()
