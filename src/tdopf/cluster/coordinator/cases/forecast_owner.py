"""A forecast's ``CaseOwner``: its fence is the leader's term, and its routes are the replicator's."""

import asyncio
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager
from dataclasses import dataclass
from functools import partial

from msgspec.structs import replace

from tdopf.cluster.catalog import transitions
from tdopf.cluster.catalog.contributions import MergedTable
from tdopf.cluster.catalog.grid_store import Leadership
from tdopf.cluster.catalog.monitoring import put_progress
from tdopf.cluster.catalog.priority import classify_case
from tdopf.cluster.catalog.records import CaseRecord, GridRecord, Progress, Publication
from tdopf.cluster.coordinator.cases.evidence import Causes
from tdopf.cluster.coordinator.cases.exclusion import replace_contributions
from tdopf.cluster.coordinator.cases.inputs import CaseInputs
from tdopf.cluster.coordinator.cases.owner import ROUTING_TIMEOUT_SECONDS
from tdopf.cluster.coordinator.replication.replica_directory import ReplicaDirectory
from tdopf.cluster.coordinator.replication.replicator import Replicator
from tdopf.cluster.coordinator.rounds.worker_errors import WorkersUnavailableError
from tdopf.cluster.coordinator.services import Services
from tdopf.cluster.inputs.loader import LoadedModel
from tdopf.cluster.protocol.tags import CaseTag
from tdopf.cluster.storage.digest import BlobRef
from tdopf.model.case_status import CaseStatus


@dataclass
class ForecastOwner:
    services: Services
    leadership: Leadership
    inputs: CaseInputs
    replicator: Replicator
    attempt_numbers: Iterator[int]
    grid: GridRecord
    case: CaseRecord
    progress_interval_seconds: float = 0.25
    # The initial state, and the commit that records it.
    _start: tuple[BlobRef | None, asyncio.Future[transitions.Change]] | None = None

    async def start_case(self) -> BlobRef | None:
        """The solve overlaps the commit, because nothing of it is visible before ``end_case``, which is fenced too."""
        ref = await self.inputs.store_initial_state(self.grid, self.case)
        start_case = partial(transitions.start_case, case_id=self.case.case_id, initial_state=ref)
        commit = self.services.catalog.store.update_grid(self.grid.id, start_case, self.leadership)
        self._start = ref, self.services.background.start(commit, log_failure=False)
        return ref

    async def route_attempt(self, model: LoadedModel) -> tuple[CaseTag, ReplicaDirectory]:
        if model.blobs:
            try:
                async with asyncio.timeout(ROUTING_TIMEOUT_SECONDS):
                    await self.replicator.wait_until_routable()
            except TimeoutError:
                raise WorkersUnavailableError(
                    f"too few workers answered within {ROUTING_TIMEOUT_SECONDS:g} s"
                ) from None
            await self.replicator.wait_for_bulk_load()
        case, work_class = self.case, classify_case(self.grid, self.case)
        epoch, attempt = self.leadership.epoch, next(self.attempt_numbers)
        tag = CaseTag(case.grid, case.model.number, case.case_id, epoch, attempt, work_class, self.grid.incarnation)
        return tag, self.replicator.directory

    def allocate_solve_id(self, tag: CaseTag) -> int:
        return replace(tag, attempt=next(self.attempt_numbers)).solve_id

    def hold_placement(self) -> AbstractContextManager[None]:
        return self.replicator.hold_placement()

    async def report_progress(self, progress: Progress) -> None:
        await put_progress(self.services.etcd, self.leadership, progress)

    async def replace_contributions(self, failure: str, causes: Causes) -> bool:
        if not self.case.contributions:
            return False
        if self._start:
            await asyncio.wait([self._start[1]])
        arguments = self.inputs, self.grid.id, self.case, failure, causes
        return await replace_contributions(self.services, self.leadership, *arguments)

    async def record_incumbent(self, incumbent: BlobRef) -> None:
        record = partial(transitions.record_incumbent, case_id=self.case.case_id, incumbent=incumbent)
        await self.services.catalog.store.update_grid(self.grid.id, record, self.leadership)

    async def end_case(
        self,
        end_case: Callable[[CaseRecord], CaseRecord],
        solve_id: int = 0,
        warm_state: BlobRef | None = None,
        new_emergency_feeders: tuple[str, ...] = (),
    ) -> None:
        if self._start:
            await asyncio.wait([self._start[1]])

        def apply_ending(grid: GridRecord) -> transitions.Change:
            case = transitions.get_pending_case(grid, self.case.case_id)
            if self._start:  # Its commit may have failed.
                ref, is_queued = self._start[0], case.status is CaseStatus.QUEUED
                case = transitions.mark_solving(case, ref) if is_queued else replace(case, initial_state=ref)
            # The commit of an exclusion may have arrived after its timeout, and so after this attempt read the table.
            case = end_case(MergedTable.from_case(self.case).apply_to_case(case))
            if warm_state:
                publication = Publication(case, solve_id, warm_state, new_emergency_feeders)
                return transitions.publish_case(grid, case, publication)
            return transitions.write_cases(grid, [case])

        await self.services.catalog.store.update_grid(self.grid.id, apply_ending, self.leadership)
