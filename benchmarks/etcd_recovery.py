"""Measure how long etcd takes to serve again: while a host is down, and after many cases.

Run as ``python -m benchmarks.etcd_recovery hosts`` or ``python -m benchmarks.etcd_recovery cases [--cases N]``.
"""

import asyncio
import os
import random
import tempfile
import time
from datetime import UTC, datetime, timedelta
from pathlib import Path

import click
from msgspec import json

from benchmarks.infrastructure import print_durations, time_operation
from tdopf.cluster.catalog import keys
from tdopf.cluster.catalog.catalog import Catalog
from tdopf.cluster.catalog.manifests import ModelManifest
from tdopf.cluster.catalog.records import CaseRecord
from tdopf.cluster.collection.collector import collect_garbage
from tdopf.cluster.etcd.messages import Put
from tdopf.cluster.storage.digest import BlobRef
from tdopf.model.case_status import CaseKind, CaseStatus
from tdopf.model.forecast_time import format_time
from testbed.cluster import INFRASTRUCTURE_ROLES, start_cluster
from testbed.deployment import start_deployment

GRID = "grid"
BATCH_SIZE = 1000


def time_until_writable(cluster, cause_fault):
    cause_fault()
    start = time.perf_counter()
    cluster.run(lambda context: context.etcd.put("key", b"value", timeout=600))
    return time.perf_counter() - start


@click.group()
def main():
    pass


@main.command("hosts")
@click.option("--trials", "trial_count", default=10)
def measure_host_failures(trial_count):
    with tempfile.TemporaryDirectory() as name, start_deployment(Path(name), "abc", roles=["etcd"]) as cluster:
        time.sleep(2)
        cluster.get_host("a").kill_all()
        durations = []
        for trial in range(trial_count):
            time.sleep(2)
            durations.append(
                time_until_writable(cluster, lambda index=1 + trial % 2: cluster.kill_node(f"etcd-{index}"))
            )
        print_durations("1 of 3 hosts dead, a second member killed", durations)

    with tempfile.TemporaryDirectory() as name, start_deployment(Path(name), "abcde", roles=["etcd"]) as cluster:
        durations = []
        for trial in range(trial_count):
            missing_host = "abcde"[trial % 5]

            def restart_other_hosts(missing_host=missing_host):
                for host in "abcde":
                    cluster.get_host(host).kill_all()
                for host in "abcde".replace(missing_host, ""):
                    cluster.start_host(host)

            durations.append(time_until_writable(cluster, restart_other_hosts))
            cluster.start_host(missing_host)
            cluster.wait_until_ready()
        print_durations("all 5 hosts killed, 4 started", durations)


def get_forecast_time(index):
    return datetime(1900, 1, 1, tzinfo=UTC) + timedelta(minutes=5 * index)


def create_expired_case(index, model):
    """Return the record of a published case whose files are past their retention period."""
    forecast, initial_state, result, tables = (BlobRef(os.urandom(32).hex(), 1 << 20) for _ in range(4))
    forecast_time, now = get_forecast_time(index), time.time()
    return CaseRecord(
        *(GRID, format_time(forecast_time), CaseKind.FORECAST, forecast_time, forecast, model, now, now, 90.0),
        status=CaseStatus.PUBLISHED,
        initial_state=initial_state,
        result=result,
        tables=tables,
        objective=random.random(),
        finished_at=now,
        finished_before=now,
        nodes_expired=True,
        result_expired=True,
    )


async def add_cases(context, indices):
    catalog, blob = Catalog(context.etcd, context.blobs), await context.blobs.put(b"model")
    model = (await catalog.register_model(ModelManifest(GRID, "digest", blob, blob, 1, ()))).model
    for offset in range(0, len(indices), BATCH_SIZE):
        cases = [create_expired_case(index, model) for index in indices[offset : offset + BATCH_SIZE]]
        puts = [Put(keys.format_list_key(case), json.encode(case)) for case in cases]
        await context.etcd.transact([], puts, timeout=600)


async def compact_history(context):
    """Do now what etcd does after ``history_retention``."""
    body = {"revision": await context.etcd.put("key", b"value"), "physical": True}
    await context.etcd.endpoints.post_to_member(context.config.get_node("etcd-0").address, "kv/compaction", body)
    await asyncio.sleep(10)


async def measure_reads(context, case_count):
    catalog = Catalog(context.etcd, context.blobs)
    case_ids = [format_time(get_forecast_time(random.randrange(case_count))) for _ in range(200)]
    durations = await time_operation(lambda index: catalog.get_case(GRID, case_ids[index]), len(case_ids))
    print_durations("read a random case", durations)
    print(f"keys in etcd: {len((await context.etcd.get_prefix(keys.ROOT)).items)}")


def measure_restart(cluster, label):
    cluster.stop_node("etcd-0")  # It falls behind, so it rejoins with a copy of the whole database.
    cluster.run(lambda context: context.etcd.put("key", b"value", timeout=600))
    cluster.kill_all()
    start = time.perf_counter()
    cluster.start()
    print_durations(f"restart of all nodes, {label}", [time.perf_counter() - start])
    for node in cluster.get_status().nodes[::3]:
        print(node.name, node.details, flush=True)


@main.command("cases")
@click.option("--cases", "case_count", default=2_000_000)
def measure_many_cases(case_count):
    """Fill etcd as directory version 1 did, and restart before and after the records have been archived."""
    settings = {"etcd": {"snapshot_count": 100}}  # Each log entry here holds 1,000 records.
    with (
        tempfile.TemporaryDirectory() as name,
        start_cluster(Path(name), roles=INFRASTRUCTURE_ROLES, settings=settings) as cluster,
    ):
        cluster.run(lambda context: add_cases(context, range(case_count)))
        measure_restart(cluster, "records in etcd")
        start = time.perf_counter()
        cluster.run(lambda context: collect_garbage(context, 5.0))
        print_durations("first collection", [time.perf_counter() - start])
        cluster.run(lambda context: measure_reads(context, case_count))
        cluster.run(compact_history)
        measure_restart(cluster, "records archived")


if __name__ == "__main__":
    main()
