"""The entry point of a gateway node."""

import asyncio
import gc
import logging
import shutil
import sys
from contextlib import suppress
from functools import partial
from typing import Any

from aiohttp import web

from tdopf.cluster.catalog.priority import classify_forecasts, enter_work_class, needs_preloading
from tdopf.cluster.catalog.records import ModelVersion
from tdopf.cluster.runtime.context import NodeContext
from tdopf.cpu import GC_ALLOCATION_THRESHOLD
from tdopf.formats.forecast.reader import load_forecast_kernels
from tdopf.model.errors import InputError
from tdopf.service.application import ConnectionHandler, create_application
from tdopf.service.errors import UNAVAILABLE_ERRORS
from tdopf.service.reimport import reimport_outdated_models
from tdopf.service.state import Gateway

logger = logging.getLogger(__name__)

# While a thread runs Python code, the event loop waits this long for the GIL after each system call (default: 5 ms).
_GIL_SWITCH_SECONDS = 0.0002
_START_TIMEOUT_SECONDS = 4.0  # A gateway also starts without etcd or the storage nodes.
_TOKENS_TIMEOUT_SECONDS = 1.0


def preload() -> None:
    load_forecast_kernels()


async def run_gateway(context: NodeContext) -> None:
    """Serve the HTTP API until cancelled: over plain HTTP on loopback, over HTTPS elsewhere."""
    sys.setswitchinterval(_GIL_SWITCH_SECONDS)
    gc.set_threshold(GC_ALLOCATION_THRESHOLD)  # A full collection pauses a gateway with thousands of connections.
    gateway = Gateway(context)
    shutil.rmtree(gateway.upload_directory, ignore_errors=True)
    gateway.upload_directory.mkdir(parents=True, exist_ok=True)
    runner = web.AppRunner(create_application(gateway), shutdown_timeout=0.5)
    await runner.setup()
    server = None
    try:
        with suppress(TimeoutError, *UNAVAILABLE_ERRORS):
            await asyncio.wait_for(gateway.access.refresh_rotations(), _TOKENS_TIMEOUT_SECONDS)
        await _prepare_for_forecasts(gateway)
        assert runner.server
        loop, tls_context = asyncio.get_running_loop(), context.create_https_context()
        options: dict[str, Any] = {"loop": loop, "access_log": None, "auto_decompress": False}
        create_handler = partial(ConnectionHandler, runner.server, **options)
        server = await loop.create_server(
            create_handler, context.listen_host, context.node.port, ssl=tls_context, backlog=1024
        )
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(gateway.catalog.follow_grids())
            tasks.create_task(gateway.catalog.follow_studies())
            tasks.create_task(gateway.parsers.monitor_launcher())
            tasks.create_task(gateway.access.follow_rotations())
            tasks.create_task(_prefetch_models(gateway))
            tasks.create_task(reimport_outdated_models(gateway))
    finally:
        if server:
            server.close()
        await runner.cleanup()
        await gateway.contributions.close()
        gateway.parsers.close()


async def _prepare_for_forecasts(gateway: Gateway) -> None:
    """Prepare for the largest priority grid before listening, so that until then clients use another gateway.

    A parser process is several times slower on its first table, which has to touch all of its memory.
    """
    with suppress(TimeoutError, InputError, *UNAVAILABLE_ERRORS):
        async with asyncio.timeout(_START_TIMEOUT_SECONDS):
            grids = [grid for grid in await gateway.catalog.store.read_all_grids() if needs_preloading(grid)]
            if not grids:
                return
            grid = max(grids, key=lambda grid: grid.model.node_count)
            await gateway.inputs.load_model(grid.name, grid.model)
            if grid.latest:
                table = await gateway.context.blobs.get(grid.latest.case.forecast)
                with enter_work_class(classify_forecasts(grid)):
                    await gateway.inputs.validate_table(grid, table, "forecast")


async def _prefetch_models(gateway: Gateway) -> None:
    """Load the name index of each new model version, so that its first submission does not wait for it."""
    attempted: set[tuple[str, ModelVersion]] = set()
    async for grids in gateway.catalog.watch_grids():
        current = {(grid.name, grid.model) for grid in grids.values()}
        for name, model in current - attempted:
            try:
                await gateway.inputs.load_model(name, model)
            except Exception as error:
                logger.warning("cannot prefetch a model", extra={"grid": name, "error": repr(error)})
        attempted = current
