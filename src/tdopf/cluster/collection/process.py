"""The process that runs one collection, so that its CPU time and memory are not a coordinator's.

Its arguments are the data directory, the coordinator's name and pid, and the grace period in seconds. It writes a
``CollectionReport`` to standard output, or the reason for its failure.
"""

import asyncio
import os
import sys
from pathlib import Path

from msgspec import json

from tdopf.cluster.catalog.errors import CatalogError
from tdopf.cluster.collection.collector import collect_garbage
from tdopf.cluster.collection.report import CollectionReport
from tdopf.cluster.config.directory import ClusterDirectory
from tdopf.cluster.etcd.messages import EtcdError
from tdopf.cluster.runtime.clock_exchange import fetch_clock_state
from tdopf.cluster.runtime.context import NodeContext
from tdopf.cluster.runtime.logs import configure_logging
from tdopf.cluster.storage.messages import StorageError
from tdopf.prctl import exit_with_parent, set_process_name

_NICENESS = 10


async def _run_collection(directory: ClusterDirectory, node_name: str, grace_seconds: float) -> CollectionReport | str:
    async with NodeContext(directory, node_name) as context:
        await fetch_clock_state(context)
        try:
            return await collect_garbage(context, grace_seconds)
        except (CatalogError, EtcdError, StorageError) as error:
            return str(error)


def main() -> None:
    directory, node_name, parent_pid, grace_seconds = sys.argv[1:]
    exit_with_parent(int(parent_pid))
    set_process_name("collector")
    configure_logging("collector")
    os.nice(_NICENESS)
    outcome = asyncio.run(_run_collection(ClusterDirectory(Path(directory)), node_name, float(grace_seconds)))
    sys.stdout.buffer.write(json.encode(outcome))


if __name__ == "__main__":
    main()
