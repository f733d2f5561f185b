"""Observes and reconfigures the coordinators of a ``RunningCluster``."""

import dataclasses
import hashlib
import shutil
import time
import tomllib
from contextlib import contextmanager, suppress
from functools import partial

import psutil
import tomli_w
from msgspec.structs import replace

from tdopf.cluster.catalog.catalog import Catalog
from tdopf.cluster.catalog.monitoring import get_health
from tdopf.cluster.config.layout import merge_settings
from tdopf.cluster.supervisor.status import get_process_states
from tdopf.cluster.transport.tasks import map_concurrently
from tdopf.formats.grid.model_blobs import compute_model_digest, decode_header, encode_header
from tdopf.results.warm_starts import COLD_START
from testbed.cluster import wait_until, wait_until_async

_CONFIG_RELOAD_SECONDS = 1.2


def copy_grid(source, destination, name):
    shutil.copytree(source, destination, ignore=shutil.ignore_patterns("forecasts"), dirs_exist_ok=True)
    path = destination / "grid.toml"
    path.write_text(tomli_w.dumps(tomllib.loads(path.read_text()) | {"name": name}))


def register_grid_copies(cluster, source_name, names):
    """Add copies of a grid without importing its feeders again."""

    async def register_copy(context, catalog, manifest, header, name):
        header_data = encode_header(dataclasses.replace(header, name=name))
        digest = compute_model_digest(
            hashlib.sha256(header_data).hexdigest(), (entry.digest for entry in manifest.feeders)
        )
        header_ref = await context.blobs.put(header_data)
        await catalog.register_model(replace(manifest, grid=name, header=header_ref, model_digest=digest))

    async def register_copies(context):
        catalog = Catalog(context.etcd, context.blobs)
        manifest = await catalog.read_model_manifest((await catalog.get_grid(source_name)).model)
        header = decode_header(await context.blobs.get(manifest.header))
        await map_concurrently(partial(register_copy, context, catalog, manifest, header), names, 16)

    cluster.run(register_copies)


def get_leader(cluster, grid_name):
    return wait_until(lambda: cluster.run(lambda context: get_health(context.etcd, grid_name))).leader


def wait_until_replicated(cluster, grid_name, timeout=300.0):
    """Return the grid's health once all workers are up and hold its newest model and warm starts."""

    async def wait_for_health(context):
        grid = await Catalog(context.etcd, context.blobs).get_grid(grid_name)
        expected = (grid.model.number, grid.latest.solve_id if grid.latest else COLD_START)

        async def get_settled_health():
            health = await get_health(context.etcd, grid_name)
            is_current = health and (health.loaded_model_number, health.published_id) == expected
            return health if is_current and health.is_settled and not health.unreachable_workers else None

        return await wait_until_async(get_settled_health, timeout)

    return cluster.run(wait_for_health)


@contextmanager
def update_settings(cluster, **settings):
    """Apply coordinator ``settings`` to the running cluster, and restore the former ones on exit."""

    def write_settings(new_settings):
        config = cluster.config
        cluster.directory.write_config(replace(config, settings=new_settings, revision=config.revision + 1))
        time.sleep(_CONFIG_RELOAD_SECONDS)

    original = cluster.config.settings
    write_settings(merge_settings(cluster.config, {"coordinator": settings}).settings)
    try:
        yield
    finally:
        write_settings(original)


def find_processes(cluster, node_names):
    states = cluster.run(get_process_states)
    return [psutil.Process(states[name].pid or cluster.get_pid(name)) for name in node_names]


@contextmanager
def suspend_processes(processes):
    try:
        for process in processes:
            process.suspend()
        yield
    finally:
        for process in processes:
            with suppress(psutil.NoSuchProcess):
                process.resume()


def suspend_nodes(cluster, node_names):
    return suspend_processes(find_processes(cluster, node_names))
