"""How much two study grids of the same size, solving without a pause, and 200 readers slow the priority grid.

    python -m benchmarks.study_load

Periods with and without the load alternate, and solve the same two forecast tables.
"""

import itertools
import sys
import time
from collections.abc import Iterator
from contextlib import ExitStack
from functools import partial

from benchmarks import cluster_job
from benchmarks.background_readers import run_readers
from benchmarks.cluster_job import GridJob, Sample, summarize_values
from tests.support.solving_cluster import copy_grid, wait_until_replicated

# Long enough for the study grids to be computing at full speed when the next priority forecast arrives.
_GAP_SECONDS = 3.0


def time_next_table(job: GridJob, table_indices: Iterator[int]) -> Sample:
    return job.time_forecast(*job.take_forecast(next(table_indices)))


def main() -> None:
    parser = cluster_job.create_parser(__doc__)
    parser.add_argument("--repeats", type=int, default=3, help="each gives four samples with the load and four without")
    parser.add_argument("--readers", type=int, default=200, help="each reads `latest` once a second")
    parser.add_argument("--equal-priority", action="store_true", help="give the study grids priority too")
    options = parser.parse_args()

    samples: dict[str, list[Sample]] = {"priority grid alone": [], "priority grid under load": [], "study grids": []}
    report = {}
    with ExitStack() as stack:
        work_directory = stack.enter_context(cluster_job.open_work_directory(options))
        directories = [cluster_job.prepare_grid(options, work_directory, 1)]
        for name in ("study-a", "study-b"):
            directories.append(work_directory / name)
            copy_grid(directories[0], directories[-1], name)
        cluster = stack.enter_context(cluster_job.open_cluster(options, work_directory / "study-load"))
        priority_job, *study_jobs = jobs = [GridJob(cluster, directory) for directory in directories]
        for job in jobs:
            job.add_grid()
            job.client.update_policy(job.name, is_priority=job is priority_job or options.equal_priority)
            for table_index in (0, 1):
                job.measure_forecast(table_index)

        def time_priority_grid() -> Iterator[Sample]:
            for table_index in (0, 1, 0, 1):
                time.sleep(_GAP_SECONDS)
                yield priority_job.time_forecast(*priority_job.take_forecast(table_index))

        for repeat in range(options.repeats):
            samples["priority grid alone"] += time_priority_grid()
            with ExitStack() as load:
                report[f"reads of latest {repeat}, ms"] = load.enter_context(run_readers(priority_job, options.readers))
                solvers = [partial(time_next_table, job, itertools.cycle((0, 1))) for job in study_jobs]
                study_samples = [load.enter_context(cluster_job.repeat_in_background(solve)) for solve in solvers]
                samples["priority grid under load"] += time_priority_grid()
            samples["study grids"] += itertools.chain(*study_samples)
            for job in jobs:
                wait_until_replicated(cluster, job.name)

    report |= {f"{name}, s": summarize_values(s.latency_seconds for s in group) for name, group in samples.items()}
    ratio = report["priority grid under load, s"]["p50"] / report["priority grid alone, s"]["p50"]
    cluster_job.print_report(report | {"slowdown of the median, %": 100 * (ratio - 1)}, samples, options.json)
    sys.exit(any(sample.status != "published" for sample in itertools.chain(*samples.values())))


if __name__ == "__main__":
    main()
