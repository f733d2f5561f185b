"""Batches of studies: their creation, upload, progress, cancellation and summary."""

import io
import time
from contextlib import suppress
from datetime import UTC, datetime
from statistics import median_low
from typing import Annotated

import msgspec
import pyarrow as pa
import pyarrow.parquet as pq
from aiohttp import web
from msgspec import Meta
from msgspec.structs import replace

from tdopf.api.batches import Batch, BatchRequest, BatchStatus, StudySummary
from tdopf.api.types import CSV_MEDIA_TYPE, Case
from tdopf.cluster.catalog.batches import count_final_statuses
from tdopf.cluster.catalog.errors import ConflictError, NotFoundError
from tdopf.cluster.catalog.priority import MAX_PAUSE_SECONDS
from tdopf.cluster.catalog.records import BatchRecord, GridId, GridRecord
from tdopf.cluster.config.schema import Role, compute_majority
from tdopf.cluster.runtime.clock import CLUSTER_CLOCK
from tdopf.cluster.transport.tasks import map_concurrently
from tdopf.formats.forecast.versions import TABLE_VERSION, UPGRADE_CONDITION
from tdopf.formats.result.csv_output import encode_csv_chunks
from tdopf.formats.result.files import NODES_FILE
from tdopf.model.case_status import CaseStatus
from tdopf.model.errors import InputError
from tdopf.service.handlers.cases import TABLE_MEDIA_TYPES, receive_table
from tdopf.service.handlers.parameters import GridName, Wait
from tdopf.service.outdated_models import check_model_is_current
from tdopf.service.permissions import PRINCIPAL, Access
from tdopf.service.responses import send_file
from tdopf.service.routing import RouteTable
from tdopf.service.state import Gateway
from tdopf.service.views import describe_case

ROUTES = RouteTable("Batches")

_BATCH_PATH = "/v1/grids/{grid}/batches/{batch}"
_MAX_FREE_SPACE_FRACTION = 0.5  # A full disk would stop the forecasts too.
_CONCURRENT_READ_COUNT = 3

BatchId = Annotated[
    str, Meta(pattern=r"^[A-Za-z0-9_-]{1,64}$(?!\n)", description="Chosen by the client: letters, digits, - and _.")
]
StudyIndex = Annotated[int, Meta(ge=0, description="From 0, below the batch's study_count.")]
Label = Annotated[str, Meta(max_length=255, description="The study's name in the summary.")]


@ROUTES.add("PUT", _BATCH_PATH, Access.SUBMIT, actions=("study",), status=202, other_statuses=(409,))
async def create_batch(gateway: Gateway, grid: GridName, batch: BatchId, body: BatchRequest) -> Batch:
    """Create a batch on the grid's current model version.

    The same request again gives the same batch. One that would take half of the free disk space gives 409, as does
    the ID of an earlier batch whose studies remain.
    """
    record, now = await gateway.catalog.get_grid(grid), await CLUSTER_CLOCK.confirm_time()
    try:
        await gateway.catalog.batches.get_batch(record.id, batch)
    except NotFoundError:
        await check_model_is_current(gateway, record)
        await _check_disk_space(gateway, record, body)
    created = BatchRecord(batch, body.study_count, record.model, now, body.deadline_seconds, body.stores_nodes)
    await gateway.catalog.batches.create_batch(record.id, created)
    return await _describe_batch(gateway, record.id, await gateway.catalog.batches.get_batch(record.id, batch))


@ROUTES.add(
    "PUT",
    _BATCH_PATH + "/studies/{index}",
    Access.SUBMIT,
    actions=("study",),
    status=202,
    other_statuses=(409, 413),
    request_media_types=TABLE_MEDIA_TYPES,
)
async def submit_batch_study(
    gateway: Gateway, request: web.Request, grid: GridName, batch: BatchId, index: StudyIndex, label: Label = ""
) -> Case:
    """Submit one table of a batch.

    Replies once the table is on a majority of the storage nodes. It is validated when its study starts, and an invalid
    one fails that study. A full queue gives 429. Other bytes for the same `index` give 409.
    """
    grid_id, record = await _find_batch(gateway, grid, batch)
    if index >= record.study_count:
        raise InputError(f"index {index} is not below study_count = {record.study_count} of batch {batch}")
    if (record := await gateway.catalog.batches.apply_deadline(grid_id, record)).is_closed:
        state = "cancelled" if record.is_cancelled else "past its deadline"
        raise ConflictError(f"batch {batch} of grid {grid!r} is {state}")
    await gateway.catalog.studies.check_capacity(grid, is_batch=True)
    pause_end = time.monotonic() + MAX_PAUSE_SECONDS  # For all pauses together, which the client's timeout must cover.
    await gateway.priority.pause_batch()
    async with receive_table(gateway, request) as table:
        if gateway.catalog.get_table_version() < TABLE_VERSION:
            await _refuse_later_table_version(gateway, grid_id, record, table, label or f"table {index}")
        await gateway.priority.wait_for_forecasts(pause_end - time.monotonic())
        forecast = await gateway.table_writer.write_table(table, pause_end - time.monotonic())
    case = await gateway.catalog.batches.accept_study(grid_id, record, index, label, forecast, PRINCIPAL.get().name)
    return describe_case(case)


async def _refuse_later_table_version(
    gateway: Gateway, grid_id: GridId, batch: BatchRecord, table: bytes, source: str
) -> None:
    """The stored version's rules would ignore a newer column. Any other problem fails the study, as usual."""
    grid = replace(await gateway.catalog.get_grid(grid_id), model=batch.model)
    try:
        await gateway.inputs.validate_table(grid, table, source)
    except InputError as error:
        if any(problem.endswith(UPGRADE_CONDITION) for problem in error.problems):
            raise


@ROUTES.add("GET", _BATCH_PATH, Access.READ)
async def get_batch(gateway: Gateway, request: web.Request, grid: GridName, batch: BatchId, wait: Wait = 0.0) -> Batch:
    """Get the progress of a batch.

    With `wait`, the request is held until the batch has ended.
    """

    async def read_batch() -> Batch:
        return await _describe_batch(gateway, *await _find_batch(gateway, grid, batch))

    return await gateway.long_polls.poll_until(request, grid, read_batch, lambda each: each.status != "running", wait)


@ROUTES.add("GET", "/v1/grids/{grid}/batches", Access.READ)
async def list_batches(gateway: Gateway, grid: GridName) -> list[Batch]:
    """List a grid's batches, newest first."""
    grid_id = (await gateway.catalog.get_grid(grid)).id

    async def describe_unless_evicted(record: BatchRecord) -> Batch | None:
        with suppress(NotFoundError):
            return await _describe_batch(gateway, grid_id, record)
        return None

    records = await gateway.catalog.batches.list_batches(grid_id)
    batches = await map_concurrently(describe_unless_evicted, records, _CONCURRENT_READ_COUNT)
    await gateway.catalog.store.check_exists(grid_id)
    return list(filter(None, batches))


@ROUTES.add("DELETE", _BATCH_PATH, Access.SUBMIT, actions=("study",))
async def cancel_batch(gateway: Gateway, grid: GridName, batch: BatchId) -> Batch:
    """Cancel a running batch: withdraw its pending studies, and refuse further ones."""
    grid_id, record = await _find_batch(gateway, grid, batch)
    if (await _describe_batch(gateway, grid_id, record)).status == "running":
        record = await gateway.catalog.batches.cancel_batch(grid_id, batch)
    return await _describe_batch(gateway, grid_id, record)


@ROUTES.add("GET", _BATCH_PATH + "/summary", Access.READ)
async def get_batch_summary(gateway: Gateway, grid: GridName, batch: BatchId) -> list[StudySummary]:
    """Get one row for each submitted study of a batch."""
    grid_id, record = await _find_batch(gateway, grid, batch)
    cases = await gateway.catalog.batches.list_studies(grid_id, record)
    await gateway.catalog.batches.get_batch(grid_id, batch)  # An eviction would have emptied the list.
    return [
        StudySummary(
            index=int(case.case_id.rpartition(".")[2]),
            label=case.label or "",
            case_id=case.case_id,
            status=case.status,
            objective=case.objective,
            violation_count=case.violation_count,
            master_iterations=case.master_iterations,
            reason=case.reason,
            unserved_mw=case.unserved_mw,
            penalty_cost=case.penalty_cost,
            security=case.security,
        )
        for case in cases
    ]


@ROUTES.add("GET", _BATCH_PATH + "/summary.csv", Access.READ, response_media_types=(CSV_MEDIA_TYPE,))
async def download_batch_summary(
    gateway: Gateway, request: web.Request, grid: GridName, batch: BatchId
) -> web.StreamResponse:
    """Download the summary of a batch as CSV."""
    table = await gateway.compute_view(_encode_summary, await get_batch_summary(gateway, grid, batch))
    return await send_file(request, table, CSV_MEDIA_TYPE)


async def _check_disk_space(gateway: Gateway, grid: GridRecord, request: BatchRequest) -> None:
    """Estimate each study's size by that of the latest result, if there is one."""
    if grid.latest is None:
        return
    files, config = (await gateway.catalog.read_result_manifest(grid.latest.case)).files, gateway.context.config
    table_bytes = grid.latest.case.forecast.size + sum(file.size for name, file in files.items() if name != NODES_FILE)
    node_bytes = files[NODES_FILE].size if request.stores_nodes else 0
    statuses = await gateway.context.get_node_statuses(config.get_nodes(Role.STORAGE))
    group_free_bytes = []
    for nodes in config.storage_groups.values():
        details = [status.details for node in nodes if (status := statuses[node.name])]
        node_free_bytes = [each["free_bytes"] for each in details if "free_bytes" in each]
        if len(node_free_bytes) >= compute_majority(len(nodes)):
            group_free_bytes.append(max(median_low(node_free_bytes), 0))
    needed_bytes = request.study_count * (node_bytes + table_bytes * min(len(group_free_bytes), 2))  # With a mirror.
    if group_free_bytes and needed_bytes > _MAX_FREE_SPACE_FRACTION * sum(group_free_bytes):
        raise ConflictError(
            f"{request.study_count:,} studies need about {needed_bytes / 1e9:.3g} GB of storage, which is more than "
            f"half of its free {sum(group_free_bytes) / 1e9:.3g} GB"
        )


def _encode_summary(studies: list[StudySummary]) -> bytes:
    rows, file = msgspec.to_builtins(studies), io.BytesIO()
    pq.write_table(pa.table({name: [row[name] for row in rows] for name in StudySummary.__struct_fields__}), file)
    return b"".join(encode_csv_chunks(file.getvalue()))


async def _find_batch(gateway: Gateway, grid: str, batch_id: str) -> tuple[GridId, BatchRecord]:
    grid_id = (await gateway.catalog.get_grid(grid)).id
    return grid_id, await gateway.catalog.batches.get_batch(grid_id, batch_id)


async def _describe_batch(gateway: Gateway, grid: GridId, record: BatchRecord) -> Batch:
    while True:
        counted, counts = await gateway.catalog.batches.read_progress(grid, record)
        # A cancellation or an eviction since ``record`` was read would have changed the counts too.
        if (record := await gateway.catalog.batches.get_batch(grid, record.batch_id)) == counted:
            break
    finished_count = count_final_statuses(counts)
    status: BatchStatus = "missed_deadline" if record.is_expired else "running"
    if record.is_cancelled:
        status = "cancelled"
    elif finished_count == record.study_count:
        status = "missed_deadline" if counts[CaseStatus.MISSED_DEADLINE] else "finished"
    return Batch(
        grid=grid.name,
        batch_id=record.batch_id,
        status=status,
        created_at=datetime.fromtimestamp(record.created_at, UTC),
        deadline_seconds=record.deadline_seconds,
        model_number=record.model.number,
        stores_nodes=record.stores_nodes,
        study_count=record.study_count,
        finished_count=finished_count,
        status_counts={status.value: count for status, count in counts.items() if count},
    )
