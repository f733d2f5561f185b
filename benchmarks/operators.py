"""One distribution operator per feeder: each contributes rows with its own token, and long-polls for its setpoints.

    python -m benchmarks.operators
    python -m benchmarks.operators --rows 10

Every second forecast has contributions. They repeat the region's own rows, so the solver does the same work with and
without them. The run fails unless every contribution is merged, and every operator gets its own feeder's setpoints.
"""

import asyncio
import io
import multiprocessing
import random
import time
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack
from typing import NamedTuple

import aiohttp
import pyarrow as pa
from pyarrow import csv, parquet

from benchmarks import cluster_job
from benchmarks.cluster_job import GridJob
from benchmarks.measurement import print_report, summarize_values
from tdopf.api.tokens import TokenGrant
from testbed.solving_cluster import wait_until_replicated

_PROCESS_COUNT = 4
_PROBE_SECONDS = 5.0  # As in Client.wait_for_feeder_setpoints.
_CONNECTION_SECONDS = 4.0  # For every operator to start its long poll.
_TIMEOUT = aiohttp.ClientTimeout(300)


class Operator(NamedTuple):
    feeder: str
    gateway_url: str
    grid: str
    token: str

    def open_session(self) -> aiohttp.ClientSession:
        headers = {"Authorization": f"Bearer {self.token}"}
        return aiohttp.ClientSession(self.gateway_url, headers=headers, timeout=_TIMEOUT, raise_for_status=True)


def contribute_tables(operators: list[Operator], tables: dict[str, bytes], forecast_time: str) -> None:
    async def contribute_table(operator: Operator) -> None:
        async with operator.open_session() as session:
            path = f"/v1/grids/{operator.grid}/contributions/{forecast_time}"
            await (await session.put(path, data=tables[operator.feeder])).read()

    async def contribute_all() -> None:
        await asyncio.gather(*map(contribute_table, operators))

    asyncio.run(contribute_all())


def wait_for_setpoints(operators: list[Operator], forecast_time: str) -> list[float]:
    """Return the Unix time at which each operator had the setpoints for ``forecast_time``."""

    async def probe_gateway(session: aiohttp.ClientSession) -> None:
        await asyncio.sleep(random.uniform(0, _PROBE_SECONDS))
        while True:
            (await session.head("/readyz?wait=0.25", raise_for_status=False)).release()
            await asyncio.sleep(_PROBE_SECONDS)

    async def poll_feeder(operator: Operator) -> float:
        path, headers = f"/v1/grids/{operator.grid}/latest/feeders/{operator.feeder}?wait=120", dict[str, str]()
        async with operator.open_session() as session:
            probes = asyncio.create_task(probe_gateway(session))
            while True:
                async with session.get(path, headers=headers) as response:
                    body, received_at = await response.read(), time.time()
                    headers = {"If-None-Match": response.headers["ETag"]}
                if f'"case_id":"{forecast_time}"'.encode() in body:
                    assert f'"feeder":"{operator.feeder}"'.encode() in body and b'"stale":false' in body
                    # Its next poll competes with the replies to the others.
                    (await session.get(path.replace("wait=120", "wait=2"), headers=headers)).release()
                    probes.cancel()
                    return received_at

    async def poll_all() -> list[float]:
        return await asyncio.gather(*map(poll_feeder, operators))

    return asyncio.run(poll_all())


def split_table(data: bytes, row_count: int | None) -> dict[str, bytes]:
    """Return each feeder's first ``row_count`` rows as CSV."""
    table = parquet.read_table(io.BytesIO(data), columns=["feeder", "element", "scale"])
    runs = pa.compute.run_end_encode(table["feeder"].combine_chunks())
    tables, ends = {}, runs.run_ends.to_pylist()
    for feeder, start, end in zip(runs.values.to_pylist(), [0, *ends], ends, strict=False):
        if feeder:
            csv.write_csv(table[start:end][:row_count], output := io.BytesIO())
            tables[feeder] = output.getvalue()
    return tables


def measure_interval(
    job: GridJob, pool: ProcessPoolExecutor, operators: list[Operator], row_count: int | None, values: dict[str, list]
) -> None:
    """``row_count`` is that of each contribution: 0 for none, and None for all of the feeder's rows."""
    forecast_time, table = job.take_forecast()
    groups = [operators[index::_PROCESS_COUNT] for index in range(_PROCESS_COUNT)]
    condition = "without contributions" if row_count == 0 else "with contributions"
    if row_count != 0:
        tables, started = split_table(table, row_count), time.perf_counter()
        uploads = [
            pool.submit(contribute_tables, group, {each.feeder: tables[each.feeder] for each in group}, forecast_time)
            for group in groups
        ]
        for upload in uploads:
            upload.result()
        values["all contributions at once, s"].append(time.perf_counter() - started)
    polls = [pool.submit(wait_for_setpoints, group, forecast_time) for group in groups]
    time.sleep(_CONNECTION_SECONDS)
    sample, case = job.time_forecast(forecast_time, table), job.client.get_case(job.name, forecast_time)
    assert case.status == "published" and case.contribution_count == (0 if row_count == 0 else len(operators))
    published_at = case.received_at.timestamp() + case.latency_seconds
    delays = [received_at - published_at for poll in polls for received_at in poll.result()]
    values[f"submission {condition}, s"].append(sample.phase_seconds["ingest"])
    values[f"publication {condition}, s"].append(case.latency_seconds)
    values["setpoints after the publication, s"] += delays
    wait_until_replicated(job.cluster, job.name)


def main() -> None:
    parser = cluster_job.create_parser(__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--pairs", type=int, default=4, help="count of forecasts in each condition")
    parser.add_argument("--rows", type=int, help="in each contribution; default: every load and PV system")
    options = parser.parse_args()
    values: dict[str, list[float]] = defaultdict(list)
    with ExitStack() as stack:
        work_directory = stack.enter_context(cluster_job.open_work_directory(options))
        directory = cluster_job.prepare_grid(options, work_directory, options.seed)
        job = GridJob(cluster := stack.enter_context(cluster_job.open_new_cluster(options, work_directory)), directory)
        job.add_grid()
        cold = job.measure_forecast()
        job.measure_forecast()
        feeders = [each.name for each in job.client.get_result(job.name, cold.case_id).list_feeders()]
        started = time.perf_counter()
        tokens = job.client.create_tokens(
            TokenGrant(feeder, ("read", "contribute"), (job.name,), (feeder,)) for feeder in feeders
        )
        values["creation of all tokens, s"].append(time.perf_counter() - started)
        operators = [
            Operator(feeder, cluster.urls[index % len(cluster.urls)], job.name, tokens[feeder])
            for index, feeder in enumerate(feeders)
        ]
        pool = stack.enter_context(ProcessPoolExecutor(_PROCESS_COUNT, multiprocessing.get_context("spawn")))
        for index in range(2 * options.pairs):
            measure_interval(job, pool, operators, options.rows if index % 2 else 0, values)
        started = time.perf_counter()
        job.client.revoke_tokens(feeders[0])
        values["revocation of one token, s"].append(time.perf_counter() - started)
    print_report({name: summarize_values(group) for name, group in values.items()}, values, options.json)


if __name__ == "__main__":
    main()
