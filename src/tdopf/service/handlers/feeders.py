"""One feeder's part of a result."""

import msgspec
import numpy as np
from aiohttp import web

from tdopf.api.types import FeederSetpoints, VoltageProfile
from tdopf.cluster.catalog.records import CaseRecord
from tdopf.formats.opendss.export import format_setpoint_script
from tdopf.formats.result.files import decode_table
from tdopf.model.result_tables import BOUNDARIES, DERS, DEVICES, SHEDDING, ResultTable
from tdopf.model.solution import FeederSolution
from tdopf.service.handlers.parameters import CaseName, FeederName, GridName
from tdopf.service.permissions import Access, Reach
from tdopf.service.routing import RouteTable
from tdopf.service.state import Gateway
from tdopf.service.voltage_profile import build_voltage_profile

ROUTES = RouteTable("Feeders")

_PATH = "/v1/grids/{grid}/results/{time}/feeders/{feeder}"


@ROUTES.add("GET", _PATH, Access.READ, reach=Reach.FEEDER, other_statuses=(410,))
async def get_feeder_setpoints(gateway: Gateway, grid: GridName, time: CaseName, feeder: FeederName) -> FeederSetpoints:
    """Get one feeder's boundary values, DER setpoints, device settings and shed load."""
    case = await gateway.find_result(grid, time)
    await gateway.inputs.find_feeder_index(case, feeder)
    return await _read_setpoints(gateway, case, feeder.lower())


@ROUTES.add("GET", f"{_PATH}/voltages", Access.READ, reach=Reach.FEEDER, other_statuses=(410,))
async def get_voltage_profile(gateway: Gateway, grid: GridName, time: CaseName, feeder: FeederName) -> VoltageProfile:
    """Get one feeder's node voltages, with their distance from the source."""
    case = await gateway.find_result(grid, time)
    feeder_index = await gateway.inputs.find_feeder_index(case, feeder)
    node_part = await gateway.catalog.read_node_part(case, feeder_index)
    model, conditions = await gateway.inputs.load_feeder(case, feeder_index)
    return await gateway.compute_view(build_voltage_profile, model, conditions, node_part)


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
    case = await gateway.find_result(grid, time)
    feeder_index = await gateway.inputs.find_feeder_index(case, feeder)
    setpoints = await _read_setpoints(gateway, case, feeder.lower())
    model, conditions = await gateway.inputs.load_feeder(case, feeder_index)
    nodes = decode_table(await gateway.catalog.read_node_part(case, feeder_index))
    solution = FeederSolution(
        voltage_pu=nodes["vm_pu"].to_numpy() * np.exp(1j * np.radians(nodes["va_deg"].to_numpy())),
        der_p_kw=np.array([der.p_kw for der in setpoints.ders]),
        der_q_kvar=np.array([der.q_kvar for der in setpoints.ders]),
        device_setting=np.array([device.setting for device in setpoints.devices]),
        shed_fraction=setpoints.shed_fraction,
    )
    script = await gateway.compute_view(format_setpoint_script, model, conditions, solution, setpoints.vm_pu)
    body = script.encode(errors="surrogateescape")
    return web.Response(
        body=body, content_type="text/plain", charset="windows-1252" if model.circuit.spellings else "utf-8"
    )


async def _read_setpoints(gateway: Gateway, case: CaseRecord, feeder_name: str) -> FeederSetpoints:
    tables = await gateway.results.read_feeder_tables(case)

    def list_rows(table: ResultTable) -> list[dict[str, object]]:
        rows = tables.get(table.name, {}).get(feeder_name)
        return [] if rows is None else rows.to_pylist()

    (fields,), ders, devices, shedding = map(list_rows, (BOUNDARIES, DERS, DEVICES, SHEDDING))
    for row in shedding:
        fields |= {"shed_fraction": row["fraction"], "shed_mw": row["p_mw"], "shedding_cause": row["cause"]}
    return msgspec.convert(fields | {"ders": ders, "devices": devices, "case_id": case.case_id}, FeederSetpoints)
