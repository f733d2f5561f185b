"""Receives a grid bundle, and runs its import in a child process so that the gateway keeps serving."""

import asyncio
import os
import shutil
import sys
import tempfile
from collections.abc import AsyncGenerator, AsyncIterator
from contextlib import ExitStack, aclosing, asynccontextmanager, suppress
from pathlib import Path

import msgspec
from aiohttp import web
from blake3 import blake3
from msgspec.structs import replace

from tdopf.api.types import ErrorReply, GridImport, ImportProgress
from tdopf.cluster.catalog.monitoring import get_health
from tdopf.cluster.etcd.messages import EtcdError
from tdopf.cluster.runtime.process import kill_if_paused
from tdopf.cluster.runtime.upgrade import confirm_upgrade
from tdopf.formats.grid.model_blobs import MODEL_FORMAT_VERSION
from tdopf.service import import_process
from tdopf.service.errors import HttpError
from tdopf.service.import_process import StoredModel
from tdopf.service.limits import iterate_body
from tdopf.service.state import Gateway
from tdopf.service.views import describe_grid
from tdopf.service.write_fence import record_write

# Progress is repeated at this interval, so that a client can tell a slow import from a gateway that has stopped.
_HEARTBEAT_SECONDS = 1.0
_RETAIN_TIMEOUT_SECONDS = 2.0
# A small grid is loaded before its first forecast can arrive.
_MIN_AWAITED_FEEDER_COUNT, _MAX_LOADING_HEARTBEAT_COUNT = 100, 60
_LOADING_POLL_SECONDS = 0.1
_MAX_EVENT_BYTES = 256 << 20


@asynccontextmanager
async def create_bundle_path(gateway: Gateway) -> AsyncIterator[Path]:
    """Yield a path in an empty directory, which is deleted when the context exits."""
    bundle_path = Path(tempfile.mkdtemp(dir=gateway.upload_directory), "bundle")
    try:
        yield bundle_path
    finally:
        await asyncio.to_thread(shutil.rmtree, bundle_path.parent, ignore_errors=True)


@asynccontextmanager
async def receive_bundle(gateway: Gateway, request: web.Request) -> AsyncIterator[Path]:
    """Yield the path of the request body, from ``create_bundle_path``."""
    async with create_bundle_path(gateway) as bundle_path:
        with ExitStack() as reservations:
            with bundle_path.open("wb") as file:
                async for chunk in iterate_body(request, "max_bundle_bytes", gateway.settings.max_bundle_bytes):
                    reservations.enter_context(gateway.bundle_bytes.reserve(len(chunk)))
                    await asyncio.to_thread(file.write, chunk)
            yield bundle_path


async def import_grid(gateway: Gateway, grid: str, bundle_path: Path) -> AsyncGenerator[ImportProgress | GridImport]:
    """Yield progress, then the outcome. Closing the generator stops an unfinished import, which changes nothing."""
    yield ImportProgress(0, None)
    # From 4, a model format has the number of the directory version that introduced it.
    if not await confirm_upgrade(gateway.context, version=MODEL_FORMAT_VERSION):
        raise HttpError(409, f"grid {grid!r} cannot be added until every host is upgraded: some may not read its model")
    bundle_digest = await asyncio.to_thread(lambda: blake3().update_mmap(bundle_path).digest())
    if model := await _find_imported_model(gateway, grid, bundle_digest):
        yield await _register_model(gateway, replace(model, imported_feeder_count=0))
        return
    async with aclosing(run_import_process(gateway, grid, bundle_path)) as events:
        async for event in events:
            if isinstance(event, ImportProgress):
                yield event
    assert isinstance(event, StoredModel)
    gateway.last_imports[grid] = (bundle_digest, event)
    outcome, feeder_count = await _register_model(gateway, event), len(event.manifest.feeders)
    if feeder_count >= _MIN_AWAITED_FEEDER_COUNT:
        for _ in range(_MAX_LOADING_HEARTBEAT_COUNT):
            try:
                await asyncio.wait_for(_wait_until_loaded(gateway, grid, outcome.grid.model.number), _HEARTBEAT_SECONDS)
                break
            except TimeoutError:
                yield ImportProgress(feeder_count, feeder_count)
    yield outcome


async def run_import_process(
    gateway: Gateway, grid: str, bundle_path: Path
) -> AsyncGenerator[ImportProgress | StoredModel]:
    """Yield progress, then the model, which is not registered yet."""
    arguments = (gateway.context.directory.path, grid, bundle_path)
    process = await asyncio.create_subprocess_exec(
        *(sys.executable, "-P", "-m", import_process.__name__, *arguments),
        stdin=asyncio.subprocess.DEVNULL,
        stdout=asyncio.subprocess.PIPE,
        env=os.environ | {"TMPDIR": str(bundle_path.parent)},  # Deleted even if the process is killed.
        limit=_MAX_EVENT_BYTES,
    )
    watchdog = asyncio.create_task(kill_if_paused(process.pid))
    try:
        event: import_process.Event = ImportProgress(0, None)
        while isinstance(event, ImportProgress):
            yield event
            with suppress(TimeoutError):
                async with asyncio.timeout(_HEARTBEAT_SECONDS):
                    event = await _read_event(process)
    finally:
        watchdog.cancel()
        with suppress(ProcessLookupError):
            process.kill()
        await process.communicate()
    if isinstance(event, ErrorReply):
        raise HttpError(event.status_code, event.error, event.problems)
    yield event


async def _wait_until_loaded(gateway: Gateway, grid: str, model_number: int) -> None:
    """Return once the workers can solve a forecast of that model version, or if etcd cannot tell."""
    with suppress(EtcdError):
        while True:
            health = await get_health(gateway.context.etcd, grid)
            if health and ((health.loaded_model_number or 0) >= model_number or not health.worker_count):
                return
            await asyncio.sleep(_LOADING_POLL_SECONDS)


async def _find_imported_model(gateway: Gateway, grid: str, bundle_digest: bytes) -> StoredModel | None:
    """Return the model of an identical earlier bundle, if all of its blobs are still on a majority."""
    last_digest, model = gateway.last_imports.get(grid, (None, None))
    if model is None or last_digest != bundle_digest:
        return None
    with suppress(TimeoutError):  # The import process can wait for slow storage nodes, because it has a heartbeat.
        async with asyncio.timeout(_RETAIN_TIMEOUT_SECONDS):
            return None if await gateway.context.blobs.retain(model.manifest.list_blobs()) else model
    return None


async def _read_event(process: asyncio.subprocess.Process) -> import_process.Event:
    assert process.stdout
    line = await process.stdout.readline()
    if not line.endswith(b"\n"):
        status = await process.wait()  # After a signal, such as the OOM killer's, another gateway may succeed.
        message = f"the import process exited with status {status}; see the gateway's log"
        raise HttpError(503 if status < 0 else 500, message)
    return msgspec.json.decode(line, type=import_process.Event)


async def _register_model(gateway: Gateway, model: StoredModel) -> GridImport:
    await record_write(gateway.context.etcd)
    record = await gateway.catalog.register_model(model.manifest)
    study_counts = await gateway.catalog.studies.count_studies([record.name])
    return GridImport(describe_grid(record, study_counts), model.imported_feeder_count, model.warnings)
