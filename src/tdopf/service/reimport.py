"""Imports each grid's stored bundle again after an upgrade, so that the fixes of the importer reach its model."""

import asyncio
import logging
from contextlib import aclosing, suppress

from tdopf.api.types import ErrorReply
from tdopf.cluster.catalog import reimports
from tdopf.cluster.catalog.manifests import ModelManifest
from tdopf.cluster.catalog.records import GridId, GridRecord, ModelVersion
from tdopf.cluster.config.schema import Role
from tdopf.cluster.inputs.loader import InputLoader
from tdopf.cluster.runtime.clock import CLUSTER_CLOCK
from tdopf.cluster.runtime.context import ClusterContext
from tdopf.cluster.runtime.upgrade import confirm_upgrade
from tdopf.cluster.storage.digest import BlobRef
from tdopf.cluster.storage.messages import BlobNotFoundError
from tdopf.cluster.transport.tasks import BackgroundTasks, cancel_tasks, run_until_first_completes
from tdopf.cluster.transport.versions import BUILD_ID
from tdopf.formats.grid.model_blobs import MODEL_FORMAT_VERSION
from tdopf.model.errors import InputError
from tdopf.service.errors import UNAVAILABLE_ERRORS, HttpError, describe_error
from tdopf.service.grid_upload import create_bundle_path, run_import_process
from tdopf.service.import_process import StoredModel
from tdopf.service.state import Gateway

logger = logging.getLogger(__name__)

_REFUSAL_STATUS, _UNAVAILABLE_STATUS = 422, 503
_LEASE_SECONDS = 15
_CLAIM_RETRY_SECONDS = 10.0
_FAILURE_RETRY_SECONDS = 60.0
_MAX_RETRY_SECONDS = 3600.0  # A refusal can be transient too, such as a timeout of the OpenDSS engine.
_MAX_SWITCH_DELAY_SECONDS = 900.0  # Well within the grace period of the new model's blobs.
_SWITCH_POLL_SECONDS = 0.2


def can_switch_model(grid: GridRecord, now: float) -> bool:
    """Return whether no forecast is pending or due, so that the workers have time to load a new model."""
    if grid.pending:
        return False
    received = [case.received_at for case in (grid.latest and grid.latest.case, grid.last_failure) if case]
    return not received or not 0.5 <= (now - max(received)) / grid.policy.interval_seconds <= 1.5


async def reimport_outdated_models(gateway: Gateway) -> None:
    """Run until cancelled, with one task for each grid's current model."""
    tasks: dict[tuple[GridId, BlobRef], asyncio.Future[None]] = {}
    background, import_lock = BackgroundTasks(), asyncio.Lock()
    try:
        async for grids in gateway.catalog.watch_grids():
            current = {(grid.id, grid.model.manifest): grid for grid in grids.values()}
            await cancel_tasks([tasks.pop(key) for key in tasks.keys() - current.keys()])
            for key in current.keys() - tasks.keys():
                tasks[key] = background.start(_update_model(gateway, current[key], import_lock))
    finally:
        await background.cancel_all()


async def _update_model(gateway: Gateway, grid: GridRecord, import_lock: asyncio.Lock) -> None:
    """Return at once if the model of ``grid`` cannot or need not be imported again; otherwise run until cancelled."""
    context, has_own_attempt = gateway.context, False
    while True:
        with suppress(*UNAVAILABLE_ERRORS):
            manifest = await gateway.catalog.read_model_manifest(grid.model)
            if not manifest.needs_reimport(BUILD_ID):
                return
            claim = (await reimports.read_claims(context.etcd, [grid])).get(grid.name)
            if not claim and await is_build_uniform(context):
                await _run_under_claim(gateway, grid, manifest, import_lock)
            elif claim and claim.problem and not has_own_attempt and await is_build_uniform(context):
                # The cause may be on the claimant's host, such as a full disk or a missing library.
                reply = await _attempt_reimport(gateway, grid, manifest, import_lock)
                has_own_attempt = not reply or reply.status_code != _UNAVAILABLE_STATUS
                await asyncio.sleep(_FAILURE_RETRY_SECONDS)
        await asyncio.sleep(_CLAIM_RETRY_SECONDS)


async def is_build_uniform(context: ClusterContext) -> bool:
    """Until it is, the gateways of two builds would replace each other's models."""
    nodes = [node for role in (Role.COORDINATOR, Role.WORKER) for node in context.config.get_nodes(role)]
    builds = {status.build for status in (await context.get_node_statuses(nodes)).values() if status}
    return builds == {BUILD_ID} and await confirm_upgrade(context)


async def _attempt_reimport(
    gateway: Gateway, grid: GridRecord, manifest: ModelManifest, lock: asyncio.Lock
) -> ErrorReply | None:
    """Return the error, or None once the model is replaced."""
    try:
        async with lock:
            model = await _import_stored_bundle(gateway, grid, manifest)
        await _switch_model(gateway, grid, model)
    except Exception as error:
        reply = describe_error(error)
        logger.warning("cannot import a model again", extra={"grid": grid.name, "error": reply.error})
        return reply
    return None


async def _run_under_claim(gateway: Gateway, grid: GridRecord, manifest: ModelManifest, lock: asyncio.Lock) -> None:
    """Return if another gateway has the claim, or once the model is replaced or the claim is lost."""
    etcd = gateway.context.etcd

    async def retry_until_replaced(lease: int) -> None:
        delay_seconds = _FAILURE_RETRY_SECONDS
        while reply := await _attempt_reimport(gateway, grid, manifest, lock):
            await reimports.report_problem(etcd, grid, lease, reply.error, reply.status_code == _REFUSAL_STATUS)
            if reply.status_code == _UNAVAILABLE_STATUS:
                await asyncio.sleep(_FAILURE_RETRY_SECONDS)
            else:
                await asyncio.sleep(delay_seconds)
                delay_seconds = min(2 * delay_seconds, _MAX_RETRY_SECONDS)

    async with etcd.open_lease(_LEASE_SECONDS) as lease:
        if await reimports.claim_reimport(etcd, grid, lease):
            await run_until_first_completes(retry_until_replaced(lease), etcd.hold_lease(lease, _LEASE_SECONDS))


async def _import_stored_bundle(gateway: Gateway, grid: GridRecord, manifest: ModelManifest) -> ModelVersion:
    async with create_bundle_path(gateway) as bundle_path:
        with bundle_path.open("wb") as file:
            for ref in manifest.bundle:
                await asyncio.to_thread(file.write, await gateway.context.blobs.get(ref))
        async with aclosing(run_import_process(gateway, grid.name, bundle_path)) as events:
            (stored,) = [event async for event in events if isinstance(event, StoredModel)]
    if stored.manifest.build != BUILD_ID:
        raise HttpError(503, f"tdopf was reinstalled on the host of {gateway.context.node.name}: restart that host")
    return await gateway.catalog.store_manifest(stored.manifest)


async def _switch_model(gateway: Gateway, grid: GridRecord, model: ModelVersion) -> None:
    catalog = gateway.catalog
    # A model of an earlier format may be misread, so it is replaced even if the new one refuses the latest forecast.
    if model.model_digest != grid.model.model_digest and grid.model.blob_format_version == MODEL_FORMAT_VERSION:
        await _validate_latest_forecast(gateway, await catalog.get_grid(grid.id), model)
    with suppress(TimeoutError):  # Forecasts may follow each other without a break.
        async with asyncio.timeout(min(2 * grid.policy.interval_seconds, _MAX_SWITCH_DELAY_SECONDS)):
            while not can_switch_model(catalog.watched_grids.get(grid.name, grid), CLUSTER_CLOCK.get_time()):
                await asyncio.sleep(_SWITCH_POLL_SECONDS)
    await catalog.replace_model(grid.id, grid.model.manifest, model)


async def _validate_latest_forecast(gateway: Gateway, grid: GridRecord, model: ModelVersion) -> None:
    """The next forecast is likely to name the same elements, so ``model`` must not refuse them."""
    if not grid.latest or (case := grid.latest.case).model.model_digest != grid.model.model_digest:
        return
    loader = InputLoader(gateway.catalog, gateway.context.blobs, gateway.parsers)
    try:
        with suppress(BlobNotFoundError):
            await loader.validate_stored_table(model, case.forecast, case.table_version)
    except InputError as error:
        raise InputError(f"the new model would refuse the forecast for {case.case_id}: {error}") from error
