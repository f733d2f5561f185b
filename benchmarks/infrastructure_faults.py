"""Inject random host, process and disk faults into etcd and storage under load, and check every acknowledged write.

Run as ``python -m benchmarks.infrastructure_faults [--seed N] [--rounds N] [--replicas 5]``. Each round overlaps
several faults, so that they interrupt each other's recovery, and damages at most one host's disk.
"""

import asyncio
import itertools
import os
import random
import statistics
import tempfile
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path

import click
import psutil

from tdopf.cluster.config.schema import Role
from tdopf.cluster.etcd.messages import Compare, EtcdUnavailableError, Put
from tdopf.cluster.storage.messages import StorageUnavailableError
from testbed.cluster import INFRASTRUCTURE_ROLES, wait_until
from testbed.deployment import start_deployment


class Writer:
    def __init__(self):
        self.acknowledged = {}
        self.mark = 0

    async def run(self, context):
        last_revision = 0
        for index in itertools.count(1):
            with suppress(EtcdUnavailableError, StorageUnavailableError):
                key, ref = f"soak/{index}", await context.blobs.put(os.urandom(10_000))
                result = await context.etcd.transact([Compare.create_revision(key, 0)], [Put(key, ref.digest.encode())])
                assert result.revision > last_revision, f"revision {result.revision} follows {last_revision}"
                self.acknowledged[key], last_revision = ref, result.revision
                await context.blobs.advance_mark("soak", index)
                self.mark = index
            await asyncio.sleep(0.03)

    async def check_writes(self, context):
        acknowledged, mark = dict(self.acknowledged), self.mark
        stored = {item.key: item.value.decode() for item in (await context.etcd.get_prefix("soak/", timeout=60)).items}
        lost_keys = [key for key, ref in acknowledged.items() if stored.get(key) != ref.digest]
        assert not lost_keys, f"etcd lost {lost_keys}"
        assert (await context.blobs.read_marks()).get("soak", 0) >= mark
        await context.blobs.get_many(acknowledged.values())


class FaultInjector:
    def __init__(self, deployment, seed):
        self._deployment = deployment
        self._random = random.Random(seed)
        self._hosts = [host.name for host in deployment.config.hosts]
        self.counts = Counter()

    def run_round(self):
        """Inject one burst of faults, and return the seconds from the last one until every node is ready."""
        host = self._random.choice(self._hosts)
        names = [node.name for node in self._deployment.config.get_host_nodes(host)]
        copies = {name: self._deployment.get_host(host).copy_disk(name) for name in names}

        def restore_old_disk():
            self.restart_hosts(
                host, lambda: [self._deployment.get_host(host).restore_disk(*item) for item in copies.items()]
            )

        def erase_disk():
            self.restart_hosts(host, lambda: [self._deployment.get_host(host).erase_disk(name) for name in names])

        faults = self._random.choices([self.kill_nodes, self.pause_host, self.restart_hosts], k=3)
        faults.insert(self._random.randrange(4), self._random.choice([restore_old_disk, erase_disk]))
        for fault in faults:
            time.sleep(self._random.uniform(0, 1.5))
            self.counts[fault.__name__] += 1
            fault()
        start = time.monotonic()
        wait_until(lambda: self._deployment.get_status().ready, timeout=120)
        return time.monotonic() - start

    def wait_for_replication(self, refs):
        for node in self._deployment.config.get_nodes(Role.STORAGE):
            host = self._deployment.get_host(node.host)
            for ref in refs:
                wait_until(host.get_blob_copy(node.name, ref).exists)

    def kill_nodes(self):
        for host in self._sample_hosts():
            for process in self._deployment.get_host(host).list_processes()[1:]:
                if self._random.random() < 0.7:
                    with suppress(psutil.NoSuchProcess):
                        process.kill()

    def pause_host(self):
        processes = self._deployment.get_host(self._random.choice(self._hosts)).list_processes()
        for operation, delay in ((psutil.Process.suspend, self._random.uniform(0.2, 4)), (psutil.Process.resume, 0)):
            for process in processes:
                with suppress(psutil.NoSuchProcess):
                    operation(process)
            time.sleep(delay)

    def restart_hosts(self, damaged_host=None, damage_disk=lambda: None):
        hosts = sorted({*self._sample_hosts(), damaged_host} - {None})
        for host in hosts:
            self._deployment.get_host(host).kill_all()
            time.sleep(self._random.uniform(0, 1))
        damage_disk()
        for host in self._random.sample(hosts, len(hosts)):
            self._deployment.start_host(host)

    def _sample_hosts(self):
        return self._random.sample(self._hosts, self._random.randint(1, len(self._hosts)))


async def run_rounds(deployment, context, seed, round_count):
    writer, injector, recovery_seconds = Writer(), FaultInjector(deployment, seed), []
    async with asyncio.TaskGroup() as tasks:
        writing = tasks.create_task(writer.run(context))
        for index in range(round_count):
            recovery_seconds.append(await asyncio.to_thread(injector.run_round))
            await writer.check_writes(context)
            await asyncio.to_thread(injector.wait_for_replication, list(writer.acknowledged.values()))
            print(f"round {index}: ready after {recovery_seconds[-1]:.1f} s", flush=True)
        writing.cancel()
    print(f"faults: {dict(injector.counts)}; {len(writer.acknowledged)} acknowledged writes, none lost")
    print(f"all nodes ready: p50 {statistics.median(recovery_seconds):.1f} s, max {max(recovery_seconds):.1f} s")


@click.command()
@click.option("--seed", default=1)
@click.option("--rounds", "round_count", default=20)
@click.option("--replicas", "replica_count", type=click.Choice([3, 5]), default=3)
def main(seed, round_count, replica_count):
    directory = Path(tempfile.mkdtemp(prefix="tdopf-faults-"))
    print(f"logs: {directory}", flush=True)
    hosts = "abcde"[:replica_count]
    with start_deployment(directory, hosts, 0, INFRASTRUCTURE_ROLES, replica_count=replica_count) as deployment:
        deployment.run(lambda context: run_rounds(deployment, context, seed, round_count))


if __name__ == "__main__":
    main()
