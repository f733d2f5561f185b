"""The throughput of a batch, and its effect on forecasts, on the cluster that TDOPF_URL and TDOPF_TOKEN name.

    python -m benchmarks.batch GRID_DIR --studies 500 --forecasts 6

GRID_DIR is from `tdopf generate`. The studies cycle through the complete tables of the next --tables intervals. The
forecasts alternate between two tables, first alone and then beside a second batch, which is cancelled afterwards.
"""

import argparse
import multiprocessing
import sys
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

from benchmarks.cluster_job import GridJob, Sample
from benchmarks.measurement import print_report, summarize_values
from benchmarks.remote_job import is_replicated
from tdopf.api.errors import ConflictError
from tdopf.client import Client
from tdopf.synthetic.forecasts import ForecastSchedule, ForecastSeries
from testbed.cluster import wait_until

_SAMPLED_STUDY_COUNT = 50


def make_unique(table: bytes) -> bytes:
    """Insert unused bytes before the footer of a Parquet ``table``, so that no cache or stored blob serves it."""
    footer_start = len(table) - 8 - int.from_bytes(table[-8:-4], "little")
    return table[:footer_start] + uuid.uuid4().bytes + table[footer_start:]


def repeat_tables(tables: list[bytes], count: int) -> list[bytes]:
    return [make_unique(tables[index % len(tables)]) for index in range(count)]


def measure_batch(job: GridJob, tables: list[bytes], stores_nodes: bool) -> dict[str, object]:
    started_at = time.time()
    batch = job.client.submit_batch(job.name, tables, stores_nodes=stores_nodes)
    uploaded_at = time.time()
    batch = job.client.wait_for_batch(batch)
    finished_at = time.time()
    print(
        f"batch {batch.batch_id} ran from {started_at:.1f} to {finished_at:.1f}", batch.status_counts, file=sys.stderr
    )
    rows = [row for row in job.client.get_batch_summary(job.name, batch.batch_id) if row.status == "published"]
    sampled = [
        job.client.get_result(job.name, row.case_id).info for row in rows[:: len(rows) // _SAMPLED_STUDY_COUNT + 1]
    ]
    report: dict[str, object] = {
        "unpublished studies": len(tables) - len(rows),
        "upload, s": uploaded_at - started_at,
        "batch, s": finished_at - started_at,
        "studies per second": len(rows) / (finished_at - started_at),
        "study iterations": summarize_values(row.master_iterations for row in rows),
    }
    for name in sampled[0].phase_seconds if sampled else ():
        report[f"study phase: {name}, s"] = summarize_values(info.phase_seconds[name] for info in sampled)
    for name in ("restarts", "cold_feeders", "hedged_requests"):
        report[f"study {name}"] = summarize_values(info.counters[name] for info in sampled)
    return report


def measure_forecasts(job: GridJob, count: int, gap_seconds: float) -> list[Sample]:
    samples = []
    for index in range(count):
        forecast_time, table = job.take_forecast((index + 1) % 2)
        time.sleep(gap_seconds)
        samples.append(job.time_forecast(forecast_time, make_unique(table)))
    return samples


def upload_until_cancelled(grid: str, tables: list[bytes], batch_id: str) -> None:
    with Client() as client, suppress(ConflictError):
        client.submit_batch(grid, tables, batch_id=batch_id)


def measure_loaded_forecasts(job: GridJob, tables: list[bytes], count: int, gap_seconds: float) -> list[Sample]:
    """The upload has a process of its own, so that it does not hold the GIL of the forecasts' client."""
    batch_id = uuid.uuid4().hex
    upload = multiprocessing.get_context("fork").Process(
        target=upload_until_cancelled, args=(job.name, tables, batch_id)
    )
    upload.start()
    samples = measure_forecasts(job, count, gap_seconds)
    status = job.client.cancel_batch(job.name, batch_id).status
    upload.join()
    if status != "cancelled":
        sys.exit("the batch ended before the last forecast: raise --background-studies")
    return samples


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("grid_directory", type=Path)
    parser.add_argument("--studies", type=int, default=500)
    parser.add_argument("--background-studies", type=int, default=300, help="in the batch beside the forecasts")
    parser.add_argument("--tables", type=int, default=12)
    parser.add_argument("--store-nodes", action="store_true")
    parser.add_argument("--forecasts", type=int, default=6, help="alone, and as many beside a batch")
    parser.add_argument("--gap", type=float, default=5.0, help="seconds between forecasts")
    parser.add_argument("--json", type=Path, metavar="FILE", help="also write the report and every sample to FILE")
    options = parser.parse_args()

    job, series = GridJob(None, options.grid_directory), ForecastSeries(options.grid_directory, ForecastSchedule())
    with ThreadPoolExecutor(1) as executor:
        encoded_tables = executor.map(series.encode_forecast, range(1, options.tables + 1))
        job.add_grid()
        tables = list(encoded_tables)
    for content_index in (1, 0):
        job.time_forecast(*job.take_forecast(content_index))
        wait_until(lambda: is_replicated(job), timeout=300)
    samples = {"alone": measure_forecasts(job, options.forecasts, options.gap)}
    report = measure_batch(job, repeat_tables(tables, options.studies), options.store_nodes)
    if options.forecasts:
        tables = repeat_tables(tables, options.background_studies)
        samples["beside a batch"] = measure_loaded_forecasts(job, tables, options.forecasts, options.gap)
        for name, group in samples.items():
            report[f"forecast {name}, s"] = summarize_values(sample.latency_seconds for sample in group)
            published = [sample.phase_seconds for sample in group if sample.phase_seconds]
            for phase in published[0] if published else ():
                report[f"forecast {name}: {phase}, s"] = summarize_values(seconds[phase] for seconds in published)
    print_report(report, samples, options.json)
    sys.exit(bool(report["unpublished studies"]))


if __name__ == "__main__":
    main()
