"""Applies ``results/device_return.py`` to the feeders whose operators have contributed limits or positions."""

import asyncio
import time
from contextlib import suppress
from dataclasses import replace

import numpy as np

from tdopf.cluster.catalog.contributions import read_merge_record
from tdopf.cluster.catalog.records import CaseRecord
from tdopf.cluster.coordinator.cases.evidence import DistantPositionError
from tdopf.cluster.inputs.loader import InputLoader
from tdopf.cluster.storage.client import BlobClient
from tdopf.cluster.storage.messages import StorageError
from tdopf.formats.forecast.initial_state import InitialState, add_fallback_settings
from tdopf.formats.grid.model_blobs import decode_feeder
from tdopf.model.conditions import get_device_names
from tdopf.model.element_index import DEVICE_SECTION
from tdopf.model.errors import InputError
from tdopf.model.forecast import Forecast
from tdopf.model.transmission import find_bus_indices
from tdopf.results.device_return import DeviceReturn, plan_device_return
from tdopf.results.look_ahead.time_budget import TimeBudget

_LISTED_NAME_COUNT = 8


async def limit_device_positions(
    blobs: BlobClient,
    inputs: InputLoader,
    case: CaseRecord,
    forecast: Forecast,
    state: InitialState | None,
    budget: TimeBudget,
) -> tuple[Forecast, InitialState | None]:
    """Return the inputs of the solve, or raise ``DistantPositionError``. A warning counts the unchecked feeders."""
    model = await inputs.load_model(case.model)
    header, refs = model.header, list(model.blobs.values())
    settings, indices = header.settings, {name: index for index, name in enumerate(header.feeder_names)}
    if not (case.contribution_count and case.contributions and settings.optimize_discrete_controls):
        return forecast, state
    seconds = budget.get_seconds_until(budget.return_check_end_time)
    end_time, pending, distant = time.monotonic() + seconds, list[str](), list[str]()
    fallback_settings: dict[tuple[str, str], float] = {}

    def check_time(_: object) -> None:
        if time.monotonic() > end_time:
            raise TimeoutError

    def plan_feeder(data: bytes, index: int, own: Forecast) -> tuple[list[bytes], DeviceReturn]:
        feeder, buses = decode_feeder(data), own.transmission.buses
        (bus,) = find_bus_indices(buses, [header.feeder_bus_numbers[index]])
        overrides = (
            replace(each.feeders, initial_columns=state.feeder_columns, interval_hours=state.interval_hours)[index]
            if state
            else each.feeders[index]
            for each in (forecast, own)
        )
        last_voltage_pu = float(state.voltage_origins.voltage_pu[bus]) if state else float("nan")
        limits = float(buses.voltage_min_pu[bus]), float(buses.voltage_max_pu[bus])
        outcome = plan_device_return(
            feeder, next(overrides), next(overrides), settings, last_voltage_pu, limits, check_time
        )
        return get_device_names(feeder.circuit).tolist(), outcome

    with suppress(TimeoutError, StorageError, InputError):
        async with asyncio.timeout(seconds):
            record = await read_merge_record(blobs, case.contributions)
            merged_names = {each.feeder for each in record.merged}
            device_counts = np.diff(model.index.sections)[:, DEVICE_SECTION]
            pending = [name for name in record.device_feeders if name in merged_names and device_counts[indices[name]]]
            while pending:
                own = (await inputs.load_forecast(case.model, case.own_table, case.table_version)).forecast
                index = indices[name := pending[0]]
                devices, outcome = await asyncio.to_thread(plan_feeder, await blobs.get(refs[index]), index, own)
                distant += [name] * outcome.must_exclude
                if outcome.fallback_setting is not None:
                    keys = [(name, device.decode()) for device in devices]
                    fallback_settings.update(zip(keys, outcome.fallback_setting.tolist(), strict=True))
                del pending[0]
    if distant:
        listed = ", ".join(distant[:_LISTED_NAME_COUNT] + ["..."] * (len(distant) > _LISTED_NAME_COUNT))
        message = f"the region's own limits are beyond the move limits from the contributed positions of {listed}"
        raise DistantPositionError(message, frozenset(distant))
    if pending:
        warning = (
            f"the contributed limits or positions of {len(pending)} feeders were not checked against the next interval"
        )
        forecast = replace(forecast, warnings=(*forecast.warnings, f"{warning}, the first being {pending[0]}"))
    if fallback_settings:
        state = await asyncio.to_thread(add_fallback_settings, model.index, state, fallback_settings)
    return forecast, state
