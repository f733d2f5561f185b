"""Solves contributed feeders alone, so that their rows cost the region no later interval, and no neighbour its rows."""

import asyncio
import time
from collections.abc import Callable, Coroutine, Iterable, Mapping
from contextlib import suppress
from dataclasses import replace
from functools import partial
from typing import Any, TypeVar

import numpy as np

from tdopf.cluster.catalog.contributions import read_merge_record
from tdopf.cluster.catalog.records import CaseRecord
from tdopf.cluster.coordinator.cases.evidence import DistantPositionError, FeederEvidence, ObstructionError
from tdopf.cluster.coordinator.cases.exclusion import POLL_SECONDS, RETRY_MARGIN, list_changed_feeders
from tdopf.cluster.inputs.loader import InputLoader, LoadedModel
from tdopf.cluster.storage.client import BlobClient
from tdopf.cluster.storage.messages import StorageError
from tdopf.cluster.transport.tasks import cancel_tasks
from tdopf.formats.forecast.initial_state import InitialState, add_fallback_settings
from tdopf.formats.grid.model_blobs import decode_feeder
from tdopf.model.conditions import get_device_names
from tdopf.model.element_index import DEVICE_SECTION, LOAD_SECTION
from tdopf.model.errors import InputError
from tdopf.model.forecast import FeederOverrides, Forecast, join_advisory_overrides
from tdopf.model.grid import Feeder, GridSettings
from tdopf.model.transmission import find_bus_indices
from tdopf.model.voltage_changes import remove_voltage_change_limits
from tdopf.results.advisory_loads import find_uncarried_intervals, has_rising_load, restore_own_rows
from tdopf.results.device_return import DeviceReturn, plan_device_return
from tdopf.results.look_ahead.time_budget import TimeBudget
from tdopf.results.standalone_feeder import VoltageRange, fails_only_with_rows
from tdopf.solver.interface import IterationReport

T = TypeVar("T")
# Of a feeder, its merged overrides, the region's own, and its bus's voltage limits.
_Check = Callable[
    [Feeder, FeederOverrides, FeederOverrides, GridSettings, VoltageRange, Callable[[IterationReport], None]], T
]

_LISTED_NAME_COUNT = 8


class ContributionChecks:
    """Of one attempt. ``forecast`` is its merged table."""

    def __init__(
        self,
        blobs: BlobClient,
        inputs: InputLoader,
        case: CaseRecord,
        model: LoadedModel,
        forecast: Forecast,
        state: InitialState | None,
        budget: TimeBudget,
    ) -> None:
        self._blobs, self._inputs, self._case, self._model = blobs, inputs, case, model
        self._forecast, self._state, self._budget = forecast, state, budget
        self._indices = {name: index for index, name in enumerate(model.header.feeder_names)}
        self._seconds = budget.return_check_end_time - budget.start_time  # The timeout of each kind of check.
        self._deferred_names: list[str] = []  # Their positions can be judged only at a solution's bus voltage.

    async def prepare_inputs(self) -> tuple[Forecast, InitialState | None]:
        """Return the inputs of the solve, or raise ``DistantPositionError``."""
        case, settings, forecast, state = self._case, self._model.header.settings, self._forecast, self._state
        checks_loads = bool(forecast.advisory) and not (settings.emergency_limits or settings.shortage)
        if case.contribution_count and case.contributions and (settings.optimize_discrete_controls or checks_loads):
            with suppress(TimeoutError, StorageError, InputError):
                async with asyncio.timeout(self._get_preparation_seconds()):
                    record = await read_merge_record(self._blobs, case.contributions)
                names = {each.feeder for each in record.merged}
                if settings.optimize_discrete_controls:
                    forecast, state = await self._limit_positions(filter(names.__contains__, record.device_feeders))
                if checks_loads:
                    forecast = await self._ignore_uncarried_loads(forecast, sorted(names))
        return forecast, state

    async def supervise_solve(self, solving: Coroutine[Any, Any, T], evidence: FeederEvidence) -> T:
        """Await ``solving``. Raise ``DistantPositionError`` if its first solution shows that in time for a retry."""
        if not self._deferred_names:
            return await solving
        task = asyncio.create_task(solving)
        try:
            while not (task.done() or evidence.has_solution):
                await asyncio.wait([task], timeout=POLL_SECONDS)
            spare_seconds = self._budget.seconds - (1 + RETRY_MARGIN) * self._budget.get_elapsed_seconds()
            if evidence.has_solution and spare_seconds > 0:
                voltages_pu = {name: evidence.get_bus_voltage(name) for name in self._deferred_names}
                seconds = min(self._seconds, spare_seconds)
                _raise_if_distant(await self._plan_returns(voltages_pu, seconds, can_limit_moves=False))
            return await task
        finally:
            await cancel_tasks([task])

    async def check_islanded_feeders(self, feeder_names: frozenset[str]) -> None:
        """Raise ``ObstructionError`` if contributed rows may be why the island of ``feeder_names`` cannot balance.

        A feeder that fails by itself has lost load, which the verdict does not show. Its rows are excluded first.
        """
        if names := sorted(feeder_names & await list_changed_feeders(self._inputs, self._case)):
            if len(names) > 1:
                failures = await self._run_checks(dict.fromkeys(names, fails_only_with_rows), self._seconds)
                names = [name for name, fails in failures.items() if fails] or names
            listed = ", ".join(f"feeder {name}" for name in names)
            raise ObstructionError(f"infeasible: an island cannot balance with the rows of {listed}", frozenset(names))

    async def _limit_positions(self, names: Iterable[str]) -> tuple[Forecast, InitialState | None]:
        """A warning counts the unchecked feeders."""
        forecast, state, model = self._forecast, self._state, self._model
        device_counts = np.diff(model.index.sections)[:, DEVICE_SECTION]
        voltages_pu = {
            name: float(state.voltage_origins.voltage_pu[self._find_bus_index(name)]) if state else np.nan
            for name in names
            if device_counts[self._indices[name]]
        }
        outcomes = await self._plan_returns(voltages_pu, self._get_preparation_seconds(), can_limit_moves=True)
        _raise_if_distant(outcomes)
        self._deferred_names = [name for name, (_, outcome) in outcomes.items() if outcome.needs_voltage]
        if pending := [name for name in voltages_pu if name not in outcomes]:
            warning = (
                f"the contributed limits or positions of {len(pending)} feeders were not checked against the next "
                f"interval, the first being {pending[0]}"
            )
            forecast = replace(forecast, warnings=(*forecast.warnings, warning))
        fallback_settings = {
            (name, device.decode()): setting
            for name, (devices, outcome) in outcomes.items()
            if outcome.fallback_setting is not None
            for device, setting in zip(devices, outcome.fallback_setting.tolist(), strict=True)
        }
        if fallback_settings:
            state = await asyncio.to_thread(add_fallback_settings, model.index, state, fallback_settings)
        return forecast, state

    async def _plan_returns(
        self, voltages_pu: dict[str, float], seconds: float, *, can_limit_moves: bool
    ) -> dict[str, tuple[list[bytes], DeviceReturn]]:
        """Return the device names and the outcome of each feeder that is checked in time, at its bus's voltage."""

        def create_check(voltage_pu: float) -> _Check[tuple[list[bytes], DeviceReturn]]:
            return lambda feeder, merged, own, settings, limits, observe: (
                get_device_names(feeder.circuit).tolist(),
                plan_device_return(
                    feeder, merged, own, settings, voltage_pu, limits, observe, can_limit_moves=can_limit_moves
                ),
            )

        return await self._run_checks({name: create_check(each) for name, each in voltages_pu.items()}, seconds)

    async def _ignore_uncarried_loads(self, forecast: Forecast, names: list[str]) -> Forecast:
        table, load_counts = join_advisory_overrides(forecast), np.diff(self._model.index.sections)[:, LOAD_SECTION]
        indices = self._indices
        rising = (name for name in names if has_rising_load(table[indices[name]], load_counts[indices[name]]))
        buses = [remove_voltage_change_limits(each.transmission.buses) for each in forecast.advisory]

        def create_check(name: str) -> _Check[list[int]]:
            bus = self._find_bus_index(name)
            limits = [(float(each.voltage_min_pu[bus]), float(each.voltage_max_pu[bus])) for each in buses]
            return partial(find_uncarried_intervals, advisory_limits=limits)

        checks = {name: create_check(name) for name in await asyncio.to_thread(list, rising)}
        outcomes = await self._run_checks(checks, self._get_preparation_seconds())
        if not (uncarried := {name: intervals for name, intervals in outcomes.items() if intervals}):
            return forecast
        pairs = [(indices[name], interval) for name, intervals in uncarried.items() for interval in intervals]
        forecast = await asyncio.to_thread(restore_own_rows, forecast, await self._load_own_forecast(), pairs)
        offset_minutes = forecast.advisory[min(interval for _, interval in pairs)].offset_minutes
        warning = (
            f"the look-ahead plan has the region's own rows where a feeder cannot carry its contributed load, first at "
            f"offset_minutes {offset_minutes:g}: {_join_names(list(uncarried))}"
        )
        return replace(forecast, warnings=(*forecast.warnings, warning))

    async def _run_checks(self, checks: Mapping[str, _Check[T]], seconds: float) -> dict[str, T]:
        """Return the outcome of each feeder's check, until ``seconds`` have passed or an input is unavailable."""
        end_time, refs, state = time.monotonic() + seconds, list(self._model.blobs.values()), self._state

        def check_time(_: object) -> None:
            if time.monotonic() > end_time:
                raise TimeoutError

        def run_check(name: str, data: bytes, own: Forecast) -> T:
            tables = [join_advisory_overrides(each) for each in (self._forecast, own)]
            if state:
                tables = [
                    replace(each, initial_columns=state.feeder_columns, interval_hours=state.interval_hours)
                    for each in tables
                ]
            buses, bus = own.transmission.buses, self._find_bus_index(name)
            limits = float(buses.voltage_min_pu[bus]), float(buses.voltage_max_pu[bus])
            merged, unmerged = (each[self._indices[name]] for each in tables)
            return checks[name](decode_feeder(data), merged, unmerged, self._model.header.settings, limits, check_time)

        outcomes = {}
        with suppress(TimeoutError, StorageError, InputError):
            async with asyncio.timeout(seconds):
                for name in checks:
                    data = await self._blobs.get(refs[self._indices[name]])
                    outcomes[name] = await asyncio.to_thread(run_check, name, data, await self._load_own_forecast())
        return outcomes

    async def _load_own_forecast(self) -> Forecast:
        case = self._case
        return (await self._inputs.load_forecast(case.model, case.own_table, case.table_version)).forecast

    def _find_bus_index(self, name: str) -> int:
        header = self._model.header
        return int(find_bus_indices(header.transmission.buses, [header.feeder_bus_numbers[self._indices[name]]])[0])

    def _get_preparation_seconds(self) -> float:
        return self._budget.get_seconds_until(self._budget.return_check_end_time)


def _raise_if_distant(outcomes: dict[str, tuple[list[bytes], DeviceReturn]]) -> None:
    if names := [name for name, (_, outcome) in outcomes.items() if outcome.must_exclude]:
        message = "the region's own limits are beyond the move limits from the contributed positions of"
        raise DistantPositionError(f"{message} {_join_names(names)}", frozenset(names))


def _join_names(names: list[str]) -> str:
    return ", ".join(names[:_LISTED_NAME_COUNT] + ["..."] * (len(names) > _LISTED_NAME_COUNT))
