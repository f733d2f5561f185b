"""The latency of the main job on a running cluster, which TDOPF_URL, TDOPF_TOKEN and TDOPF_CA_FILE name.

    python -m benchmarks.remote_job GRID_DIR --forecasts 5

GRID_DIR is from `tdopf generate`. Each run continues after the grid's newest forecast, so runs that alternate with
`tdopf cluster scale` measure scaling. The exit status is 1 unless every forecast is published.
"""

import argparse
import sys
import time
from pathlib import Path

from benchmarks.cluster_job import GridJob
from benchmarks.measurement import print_report, summarize_values
from testbed.cluster import wait_until


def is_replicated(job: GridJob) -> bool:
    health = job.client.get_health().grids.get(job.name)
    return bool(health and health.loaded_model_number and health.is_settled)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("grid_directory", type=Path)
    parser.add_argument("--forecasts", type=int, default=5)
    parser.add_argument("--tables", type=int, nargs="+", metavar="INDEX", help="submit these forecasts' tables instead")
    parser.add_argument(
        "--period", type=float, metavar="SECONDS", help="submit at multiples of this Unix time, for scheduled faults"
    )
    parser.add_argument("--json", type=Path, metavar="FILE", help="also write the report and every sample to FILE")
    options = parser.parse_args()

    job = GridJob(None, options.grid_directory)
    job.add_grid()
    samples, submission_times = [], []
    for content_index in options.tables or [None] * options.forecasts:
        forecast = job.take_forecast(content_index)
        wait_until(lambda: is_replicated(job), timeout=300)
        if options.period:
            time.sleep(-time.time() % options.period)
        submission_times.append(time.time())
        samples.append(job.time_forecast(*forecast))

    published = [sample for sample in samples if sample.status == "published"]
    report = {
        "latency, s": summarize_values(sample.latency_seconds for sample in samples),
        "master iterations": summarize_values(sample.master_iterations for sample in samples),
        "gather rounds": summarize_values(sample.gather_rounds for sample in samples),
    }
    for phase in published[0].phase_seconds if published else ():
        report[f"phase: {phase}, s"] = summarize_values(sample.phase_seconds[phase] for sample in published)
    records = [vars(sample) | {"submitted_at": at} for sample, at in zip(samples, submission_times, strict=True)]
    print_report(report, records, options.json)
    sys.exit(len(published) < len(samples))


if __name__ == "__main__":
    main()
