"""One feeder's part of a result."""

from contextlib import suppress

import msgspec
import numpy as np
from aiohttp import web

from tdopf.api.freshness import add_freshness
from tdopf.api.types import FeederSetpoints, VoltageProfile, format_setpoints_etag
from tdopf.cluster.catalog.catalog import Latest
from tdopf.cluster.catalog.errors import NoResultError
from tdopf.cluster.catalog.records import CaseRecord
from tdopf.cluster.storage.messages import BlobNotFoundError
from tdopf.formats.opendss.export import format_setpoint_script
from tdopf.formats.result.files import decode_table
from tdopf.model.grid import Feeder, FeederConditions
from tdopf.model.result_tables import BOUNDARIES, DERS, DEVICES, SHEDDING, ResultTable
from tdopf.model.solution import FeederSolution
from tdopf.service.handlers.parameters import CaseName, FeederName, GridName, Wait
from tdopf.service.handlers.results import poll_latest
from tdopf.service.latest import get_stale_reason, record_freshness
from tdopf.service.permissions import PRINCIPAL, Access, Reach
from tdopf.service.responses import create_json_response
from tdopf.service.routing import RouteTable
from tdopf.service.state import Gateway
from tdopf.service.voltage_profile import build_voltage_profile

ROUTES = RouteTable("Feeders")

_PATH = "/v1/grids/{grid}/results/{time}/feeders/{feeder}"


@ROUTES.add(
    "GET",
    "/v1/grids/{grid}/latest/feeders/{feeder}",
    Access.READ,
    reach=Reach.FEEDER,
    other_statuses=(304,),
    response_type=FeederSetpoints,
)
async def wait_for_feeder_setpoints(
    gateway: Gateway, request: web.Request, grid: GridName, feeder: FeederName, wait: Wait = 0.0
) -> web.Response:
    """Get one feeder's setpoints in the newest published forecast, with their time and staleness.

    The read is linearizable. The `ETag` changes with the result and with its staleness. With `wait`, the request is
    held until the tag is not in `If-None-Match`.
    """
    hides_failure = not PRINCIPAL.get().reads_whole_grids

    def format_etag(latest: Latest) -> str:  # It runs in the task of whichever request reads for all.
        reason = get_stale_reason(latest, hides_failure=hides_failure)
        return format_setpoints_etag(latest.case.case_id, reason, latest.manifest.summary["digest"])

    record, min_model_number = await gateway.catalog.get_grid(grid), 0
    await gateway.inputs.find_model_feeder(grid, record.model, feeder)
    if record.latest and not await gateway.inputs.has_feeder(record.latest.case.model, feeder):
        min_model_number = record.latest.case.model.number + 1  # The feeder is newer than the latest result.
    latest, is_new = await poll_latest(gateway, request, grid, format_etag, wait, min_model_number)
    if not await gateway.inputs.has_feeder(latest.case.model, feeder):
        raise NoResultError(f"the latest result of grid {grid!r} has no feeder {feeder!r}")
    freshness, response = record_freshness(request, latest), web.Response(status=304)
    if is_new:
        setpoints = await _read_setpoints(gateway, latest.case, feeder.lower())
        response = create_json_response(add_freshness(setpoints, freshness))
    response.headers["ETag"] = f'"{format_etag(latest)}"'
    return response


@ROUTES.add("GET", _PATH, Access.READ, reach=Reach.FEEDER, other_statuses=(410,))
async def get_feeder_setpoints(gateway: Gateway, grid: GridName, time: CaseName, feeder: FeederName) -> FeederSetpoints:
    """Get one feeder's boundary values, DER setpoints, device settings and shed load."""
    case = await gateway.find_result(grid, time)
    await gateway.inputs.find_feeder_index(case, feeder)
    return await _read_setpoints(gateway, case, feeder.lower())


@ROUTES.add("GET", f"{_PATH}/voltages", Access.READ, reach=Reach.FEEDER, other_statuses=(410,))
async def get_voltage_profile(gateway: Gateway, grid: GridName, time: CaseName, feeder: FeederName) -> VoltageProfile:
    """Get one feeder's node voltages, with their distance from the source."""
    async with gateway.reserve_view() as compute_view:
        case = await gateway.find_result(grid, time)
        feeder_index = await gateway.inputs.find_feeder_index(case, feeder)
        node_part = await gateway.catalog.read_node_part(case, feeder_index)
        model, conditions = await gateway.inputs.load_feeder(case, feeder_index, compute_view)
        return await compute_view(build_voltage_profile, model, conditions, node_part)


@ROUTES.add(
    "GET",
    f"{_PATH}/opendss",
    Access.READ,
    reach=Reach.FEEDER,
    other_statuses=(410,),
    response_media_types=("text/plain",),
)
async def export_opendss(gateway: Gateway, grid: GridName, time: CaseName, feeder: FeederName) -> web.Response:
    """Export a script that reproduces the result when OpenDSS runs it after the feeder's own model."""
    async with gateway.reserve_view() as compute_view:
        case = await gateway.find_result(grid, time)
        feeder_index = await gateway.inputs.find_feeder_index(case, feeder)
        setpoints = await _read_setpoints(gateway, case, feeder.lower())
        node_part = await gateway.catalog.read_node_part(case, feeder_index)
        model, conditions = await gateway.inputs.load_feeder(case, feeder_index, compute_view, setpoints.load_scale)
        body = await compute_view(_encode_script, model, conditions, setpoints, node_part)
    return web.Response(
        body=body, content_type="text/plain", charset="windows-1252" if model.circuit.spellings else "utf-8"
    )


def _encode_script(model: Feeder, conditions: FeederConditions, setpoints: FeederSetpoints, node_part: bytes) -> bytes:
    nodes = decode_table(node_part)
    solution = FeederSolution(
        voltage_pu=nodes["vm_pu"].to_numpy() * np.exp(1j * np.radians(nodes["va_deg"].to_numpy())),
        der_p_kw=np.array([der.p_kw for der in setpoints.ders]),
        der_q_kvar=np.array([der.q_kvar for der in setpoints.ders]),
        device_setting=np.array([device.setting for device in setpoints.devices]),
        shed_fraction=setpoints.shed_fraction,
    )
    return format_setpoint_script(model, conditions, solution, setpoints.vm_pu).encode(errors="surrogateescape")


async def _read_setpoints(gateway: Gateway, case: CaseRecord, feeder_name: str) -> FeederSetpoints:
    tables = await gateway.results.read_feeder_tables(case)

    def list_rows(table: ResultTable) -> list[dict[str, object]]:
        rows = tables.get(table.name, {}).get(feeder_name)
        return [] if rows is None else rows.to_pylist()

    (fields,), ders, devices, shedding = map(list_rows, (BOUNDARIES, DERS, DEVICES, SHEDDING))
    for row in shedding:
        fields |= {"shed_fraction": row["fraction"], "shed_mw": row["p_mw"], "shedding_cause": row["cause"]}
    if case.contributions:
        with suppress(BlobNotFoundError):  # The setpoints matter more.
            statuses = await gateway.results.read_contribution_statuses(case.contributions)
            fields["contribution"] = statuses.get(feeder_name)
    fields["result_digest"] = (await gateway.catalog.read_result_manifest(case)).summary["digest"]
    return msgspec.convert(fields | {"ders": ders, "devices": devices, "case_id": case.case_id}, FeederSetpoints)
