"""Write, delete and compact without a pause, and check that each storage group keeps what it has acknowledged.

Run ``python -m benchmarks.storage_durability DATA_DIRECTORY`` against a cluster that has only storage nodes, while
something else cuts their power and restarts them. Give each group one node, so that repair cannot hide a loss.
"""

import asyncio
import os
import random
import sys
import time
from collections import Counter
from pathlib import Path

import click

from tdopf.cluster.config.schema import Role
from tdopf.cluster.storage.digest import compute_blob_ref
from tdopf.cluster.storage.lookup import BlobLookup
from tdopf.cluster.storage.messages import BlobNotFoundError, StorageUnavailableError
from tdopf.cluster.storage.reader import BlobReader
from tdopf.cluster.storage.replica_group import ReplicaGroup
from tdopf.cluster.storage.sweep import DigestSet
from tdopf.cluster.supervisor.local_cluster import run_with_context
from tdopf.cluster.transport.tasks import map_concurrently

BLOB_SIZE_WEIGHTS = {100: 300, 5000: 300, 60_000: 380, 600_000: 18, 6_000_000: 2}
WRITERS_PER_GROUP = 3
READERS_PER_GROUP = 32
SWEEP_PERIOD_SECONDS = 1.0
DELETED_FRACTION = 0.3  # Of the saved blobs, in each sweep.


class GroupLoad:
    def __init__(self, context, number):
        self.number = number
        self.group = ReplicaGroup(lambda: context.config, number, context.rpc)
        self.reader, self.addresses = BlobReader(context.rpc), context.config.get_storage_addresses(number)
        self.saved, self.pending = set(), set()
        self.counts = Counter(lost=0)

    async def write_blobs(self, deadline):
        while time.monotonic() < deadline:
            (size,) = random.choices(list(BLOB_SIZE_WEIGHTS), list(BLOB_SIZE_WEIGHTS.values()))
            data = os.urandom(size)
            self.pending.add(ref := compute_blob_ref(data))
            try:
                await self.group.put(data)
                self.saved.add(ref)
                self.counts.update(acknowledged=1, acknowledged_bytes=size)
            except StorageUnavailableError:
                self.counts["failed"] += 1
                await asyncio.sleep(0.2)
            self.pending.remove(ref)

    async def release_blobs(self, fraction):
        """Read a sample of the saved blobs back, and leave them to the next sweep."""
        refs = random.sample(list(self.saved), int(fraction * len(self.saved)))
        await map_concurrently(self._release_blob, refs, READERS_PER_GROUP)

    async def _release_blob(self, ref):
        try:
            await self.reader.read_range(BlobLookup(self.addresses), ref, 0, ref.size)
            self.counts["verified"] += 1
        except BlobNotFoundError:
            self.counts["lost"] += 1
        except StorageUnavailableError:
            return
        self.saved.remove(ref)


async def sweep_periodically(context, loads, deadline):
    while time.monotonic() < deadline:
        await asyncio.sleep(SWEEP_PERIOD_SECONDS)
        await asyncio.gather(*(load.release_blobs(DELETED_FRACTION) for load in loads))
        sweep, live_digests = await context.blobs.begin_sweep(grace_seconds=0.0), DigestSet()
        for load in loads:
            live_digests.add_blobs(load.saved | load.pending)
        print(f"a sweep deleted {await sweep.delete_unreferenced(live_digests)} blobs", flush=True)


async def count_lost_blobs(context, seconds):
    if context.config.get_nodes(Role.ETCD):
        raise click.ClickException("this deletes every blob, so it refuses a cluster that has etcd members")
    loads = [GroupLoad(context, number) for number in context.config.storage_groups]
    deadline = time.monotonic() + seconds
    writers = [load.write_blobs(deadline) for load in loads for _ in range(WRITERS_PER_GROUP)]
    await asyncio.gather(sweep_periodically(context, loads, deadline), *writers)
    for load in loads:
        while load.saved:
            await load.release_blobs(1.0)
        print(f"group {load.number}: {dict(load.counts)}", flush=True)
    return sum(load.counts["lost"] for load in loads)


@click.command()
@click.argument("data_directory", type=Path)
@click.option("--seconds", default=300.0)
def main(data_directory, seconds):
    sys.exit(run_with_context(data_directory, lambda context: count_lost_blobs(context, seconds)) > 0)


if __name__ == "__main__":
    main()
