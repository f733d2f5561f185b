"""Measure the cluster's infrastructure without a solve: RPC fan-out, blob transfer, etcd failover and idle cost.

Run as ``python -m benchmarks.infrastructure [--workers N]``.
"""

import asyncio
import multiprocessing
import os
import statistics
import tempfile
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import click

from tdopf.cluster.config.schema import Role
from tdopf.cluster.etcd.messages import EtcdUnavailableError
from tdopf.cluster.runtime.status import GET_STATUS
from testbed.cluster import INFRASTRUCTURE_ROLES, RunningCluster, find_etcd_leader, start_cluster

FORECAST_BYTES = 30_000_000
RESULT_BYTES = 80_000_000
RESULT_PART_COUNT = 32
WRITER_PROCESS_COUNT = 8
REPEAT_COUNT = 7


def print_durations(label, seconds):
    median, maximum = 1000 * statistics.median(seconds), 1000 * max(seconds)
    print(f"{label:<52} p50 {median:8.2f} ms   max {maximum:8.2f} ms   n={len(seconds)}", flush=True)


async def time_operation(operation, repeat_count):
    durations = []
    for index in range(repeat_count):
        start = time.perf_counter()
        await operation(index)
        durations.append(time.perf_counter() - start)
    return durations


async def measure_requests(context):
    addresses = [
        node.address for node in context.config.get_nodes(Role.WORKER) or context.config.get_nodes(Role.STORAGE)
    ]

    def fan_out(_):
        return asyncio.gather(*(context.rpc.call(address, GET_STATUS, None, timeout=60) for address in addresses))

    print_durations(f"connect to {len(addresses)} nodes", await time_operation(fan_out, 1))
    print_durations(f"fan-out to {len(addresses)} nodes", await time_operation(fan_out, 200))
    print_durations("etcd write", await time_operation(lambda _: context.etcd.put("benchmark", bytes(1000)), 200))
    print_durations("etcd linearizable read", await time_operation(lambda _: context.etcd.get("benchmark"), 200))
    print_durations("majority read of the marks", await time_operation(lambda _: context.blobs.read_marks(), 200))


async def measure_forecast_transfer(context):
    put_seconds, get_seconds = [], []
    for _ in range(REPEAT_COUNT):
        data = os.urandom(FORECAST_BYTES)
        start = time.perf_counter()
        ref = await context.blobs.put(data)
        put_seconds.append(time.perf_counter() - start)
        await asyncio.sleep(0.2)
        start = time.perf_counter()
        received = await context.blobs.get(ref)
        get_seconds.append(time.perf_counter() - start)
        assert received == data
    print_durations("30 MB put, majority fsynced", put_seconds)
    print_durations("30 MB get, verified", get_seconds)
    print_durations(
        "30 kB range, verified", await time_operation(lambda i: context.blobs.get_range(ref, i, 30_000), 200)
    )


def write_result_parts(cluster_path, start_times):
    """Write this process's share of a result at each of ``start_times``; return the durations."""

    async def write_parts(context):
        await context.blobs.put(b"connect")
        durations = []
        for start_time in start_times:
            part_count = RESULT_PART_COUNT // WRITER_PROCESS_COUNT
            parts = [os.urandom(RESULT_BYTES // RESULT_PART_COUNT) for _ in range(part_count)]
            await asyncio.sleep(start_time - time.monotonic())
            await context.blobs.put_many(parts)
            durations.append(time.monotonic() - start_time)
        return durations

    return RunningCluster(cluster_path).run(write_parts)


def measure_result_transfer(cluster):
    start_times = [time.monotonic() + 4 + index for index in range(REPEAT_COUNT)]
    with ProcessPoolExecutor(WRITER_PROCESS_COUNT, multiprocessing.get_context("spawn")) as executor:
        writers = [executor.submit(write_result_parts, cluster.path, start_times) for _ in range(WRITER_PROCESS_COUNT)]
        durations = [max(repeat) for repeat in zip(*(writer.result() for writer in writers), strict=True)]
    print_durations("80 MB in 32 parts, majority fsynced", durations)


def measure_refill(cluster):
    cluster.stop_node("storage-0")
    cluster.erase_disk("storage-0")
    start, node = time.perf_counter(), cluster.config.get_node("storage-0")
    cluster.start_node(node.name)
    while not ((status := cluster.run(lambda each: each.get_node_statuses([node]))[node.name]) and status.is_ready):
        time.sleep(0.1)
    print_durations(f"refill of an empty node, {status.details['blob_count']} blobs", [time.perf_counter() - start])


async def measure_longest_stall(operation, is_finished):
    longest, last_success = 0.0, time.perf_counter()
    while not is_finished.is_set():
        try:
            await operation()
        except EtcdUnavailableError:
            continue
        longest, last_success = max(longest, time.perf_counter() - last_success), time.perf_counter()
        await asyncio.sleep(0.01)
    return longest


async def measure_failover(cluster, context, pause):
    stalls = []
    for _ in range(REPEAT_COUNT):
        leader, is_finished = await find_etcd_leader(context), asyncio.Event()
        operations = (lambda: context.etcd.get("benchmark"), lambda: context.etcd.put("benchmark", b""))
        clients = asyncio.gather(*(measure_longest_stall(operation, is_finished) for operation in operations))
        await asyncio.to_thread(cluster.pause_node if pause else cluster.kill_node, leader)
        await asyncio.sleep(8)
        await asyncio.to_thread(cluster.resume_node, leader)
        await asyncio.to_thread(cluster.wait_until_ready, leader)
        is_finished.set()
        stalls.append(await clients)
    for kind, durations in zip(("read", "write"), zip(*stalls, strict=True), strict=True):
        print_durations(f"longest {kind} stall, etcd leader {'paused' if pause else 'killed'}", durations)


def measure_idle_cost(cluster, seconds=30):
    roles = {node.pid: node.role for node in cluster.get_status().nodes}
    initial_times = {process: sum(process.cpu_times()[:2]) for process in cluster.list_processes()}
    time.sleep(seconds)
    core_seconds, memory_bytes = Counter(), Counter()
    for process, initial_time in initial_times.items():
        role = roles.get(process.pid, "supervisor and fork server")
        core_seconds[role] += (sum(process.cpu_times()[:2]) - initial_time) * 300 / seconds
        memory_bytes[role] += process.memory_full_info().pss
    for role, value in core_seconds.items():
        print(f"idle {role:<28} {value:5.1f} core-seconds per 5 minutes, {memory_bytes[role] / 2**20:7.0f} MiB")


@click.command()
@click.option("--workers", "worker_count", default=32, help="0 starts only etcd and storage.")
@click.option("--failover/--no-failover", default=True, help="Also kill and pause the etcd leader (two minutes).")
def main(worker_count, failover):
    roles = tuple(Role) if worker_count else INFRASTRUCTURE_ROLES
    start = time.perf_counter()
    with tempfile.TemporaryDirectory() as name, start_cluster(Path(name), worker_count, roles=roles) as cluster:
        print_durations("cluster start", [time.perf_counter() - start])
        measure_idle_cost(cluster)
        cluster.run(measure_requests)
        cluster.run(measure_forecast_transfer)
        measure_result_transfer(cluster)
        models = [os.urandom(200_000) for _ in range(2400)]
        durations = cluster.run(lambda context: time_operation(lambda _: context.blobs.put_many(models), 1))
        print_durations("2,400 blobs of 200 kB, majority fsynced", durations)
        measure_refill(cluster)
        if failover:
            cluster.run(lambda context: measure_failover(cluster, context, pause=False))
            cluster.run(lambda context: measure_failover(cluster, context, pause=True))
        start = time.perf_counter()
        cluster.restart()
        print_durations("cluster stop and start", [time.perf_counter() - start])


if __name__ == "__main__":
    main()
