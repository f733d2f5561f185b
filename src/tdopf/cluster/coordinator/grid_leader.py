"""One term as a grid's leader: runs its forecasts one at a time, and keeps its feeders replicated."""

import asyncio
import itertools
import logging
from contextlib import ExitStack, suppress
from functools import partial

from msgspec.structs import replace

from tdopf.cluster.catalog import transitions
from tdopf.cluster.catalog.errors import GridDeletedError
from tdopf.cluster.catalog.grid_store import Leadership
from tdopf.cluster.catalog.monitoring import put_health
from tdopf.cluster.catalog.records import CaseRecord, GridId, GridRecord
from tdopf.cluster.coordinator.cases.executor import TRANSIENT_ERRORS
from tdopf.cluster.coordinator.cases.forecast_owner import ForecastOwner
from tdopf.cluster.coordinator.cases.inputs import CaseInputs
from tdopf.cluster.coordinator.cases.runner import CaseRunner
from tdopf.cluster.coordinator.mirror_repair import repair_mirrors_forever
from tdopf.cluster.coordinator.replication.replicator import ReplicationTarget, Replicator
from tdopf.cluster.coordinator.rounds.worker_errors import WorkersUnavailableError
from tdopf.cluster.coordinator.screening.runner import ScreeningRunner
from tdopf.cluster.coordinator.services import Services
from tdopf.cluster.etcd.messages import EtcdError
from tdopf.cluster.runtime.clock import CLUSTER_CLOCK
from tdopf.cluster.storage.messages import StorageError
from tdopf.cluster.transport.tasks import run_until_first_completes
from tdopf.model.case_status import CaseKind, CaseStatus
from tdopf.results.look_ahead.time_budget import compute_queue_timeout
from tdopf.results.warm_starts import COLD_START

logger = logging.getLogger(__name__)

# The watch on the grid's record normally wakes the leader; these bound the delay of a deadline or of a broken watch.
_BUSY_POLL_SECONDS = 0.5
_IDLE_POLL_SECONDS = 5.0
_HEALTH_INTERVAL_SECONDS = 0.25
_RETRY_SECONDS = 0.2
# A leader that reaches etcd but not the workers or the storage nodes resigns, in case another coordinator does.
_FAILURES_BEFORE_RESIGNATION = 2


async def lead_grid(services: Services, leadership: Leadership, inputs: CaseInputs) -> None:
    """Run until cancelled, or raise the reason for which this coordinator should stop leading."""
    grid = await services.catalog.get_grid(leadership.grid)
    replicator = Replicator(leadership, services.membership, await _load_target(inputs, grid), grid.incarnation)
    leader = _GridLeader(services, grid.id, leadership, inputs, replicator)
    with services.background_control.control_replicator(replicator), ExitStack() as term:
        term.callback(inputs.late_plans.cancel_plan)
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(replicator.replicate_forever())
            tasks.create_task(leader.report_health())
            tasks.create_task(leader.run_cases())
            tasks.create_task(repair_mirrors_forever(services, grid.id))
            tasks.create_task(ScreeningRunner(services, grid.id, leadership, inputs).screen_results())


class _GridLeader:
    def __init__(
        self, services: Services, grid_id: GridId, leadership: Leadership, inputs: CaseInputs, replicator: Replicator
    ) -> None:
        self._services = services
        self._catalog = services.catalog
        self._grid_id = grid_id
        self._leadership = leadership
        self._inputs = inputs
        self._replicator = replicator
        self._create_owner = partial(ForecastOwner, services, leadership, inputs, replicator, itertools.count(1))

    async def run_cases(self) -> None:
        failure_count = 0
        while True:
            try:
                await self._run_next_case()
                failure_count = 0
            except TRANSIENT_ERRORS as error:
                failure_count += 1
                if failure_count >= _FAILURES_BEFORE_RESIGNATION:
                    raise
                logger.warning("retrying", extra={"grid": self._leadership.grid, "error": repr(error)})
                await asyncio.sleep(_RETRY_SECONDS)

    async def report_health(self) -> None:
        reported_revision = reported_health = None
        while True:
            revision = await self._replicator.wait_for_revision(reported_revision)
            health = self._replicator.get_health(self._services.node_name)
            if self._inputs.late_plans.is_running:  # Its end is no revision, so the next iteration must not wait.
                revision, health = None, replace(health, is_settled=False)
            with suppress(EtcdError):
                if health != reported_health:
                    await put_health(self._services.etcd, self._leadership, health)
                reported_revision, reported_health = revision, health
            await asyncio.sleep(_HEALTH_INTERVAL_SECONDS)

    async def _run_next_case(self) -> None:
        name = self._leadership.grid
        change_count = self._catalog.get_change_count(name)
        grid = await self._catalog.get_grid(self._grid_id)
        self._replicator.set_target(await _load_target(self._inputs, grid))
        if transitions.list_pending_studies(grid):
            await self._catalog.studies.adopt_pending_studies(grid.id)
        case = transitions.select_next_case(grid)
        if case is None:
            if coordinator := self._services.membership.find_better_coordinator():
                raise WorkersUnavailableError(
                    f"{coordinator} can use more workers than this coordinator, or has a faster host"
                )
            self._services.background.start(self._inputs.prepare_next_case(grid))
            await self._catalog.wait_for_change(name, change_count, _IDLE_POLL_SECONDS)
            return
        runner = CaseRunner(self._services, self._create_owner(grid, case), self._inputs, grid, case)
        await run_until_first_completes(
            runner.finish_case(), self._wait_until_abandoned(case, change_count, runner.preemption)
        )
        self._services.background.start(self._advance_mark())

    async def _wait_until_abandoned(self, case: CaseRecord, change_count: int, preemption: asyncio.Event) -> None:
        """Return when ``case`` has missed its deadline or has been withdrawn. Set ``preemption`` for a queued one."""
        while True:
            await self._catalog.wait_for_change(case.grid, change_count, _BUSY_POLL_SECONDS)
            change_count = self._catalog.get_change_count(case.grid)
            with suppress(EtcdError):
                next_case = transitions.select_next_case(grid := await self._catalog.get_grid(self._grid_id))
                if next_case and next_case.case_id == case.case_id:
                    if any(_has_waited_too_long(each) for each in grid.pending if each.case_id != case.case_id):
                        preemption.set()
                    continue
                if (await self._catalog.get_case(self._grid_id, case.case_id)).status is not CaseStatus.PUBLISHED:
                    return

    async def _advance_mark(self) -> None:
        # The catalog's periodic refresh repeats this after a failure.
        with suppress(EtcdError, StorageError, GridDeletedError):
            await self._catalog.store.advance_marks([await self._catalog.get_grid(self._grid_id)])


def _has_waited_too_long(case: CaseRecord) -> bool:
    age_seconds = CLUSTER_CLOCK.get_time() - case.received_at
    return case.kind is CaseKind.FORECAST and age_seconds > compute_queue_timeout(case.deadline_seconds)


async def _load_target(inputs: CaseInputs, grid: GridRecord) -> ReplicationTarget:
    model, warm_state = await asyncio.gather(inputs.load_model(grid.model), inputs.load_warm_state(grid.latest))
    return ReplicationTarget(model, grid.latest.solve_id if grid.latest else COLD_START, warm_state.feeder_costs)
