"""A study's ``CaseOwner``: its fence is the claim, and its routes follow the workers' inventories."""

from collections.abc import Callable
from contextlib import AbstractContextManager, nullcontext
from dataclasses import dataclass

from msgspec.structs import replace

from tdopf.cluster.catalog.priority import classify_case
from tdopf.cluster.catalog.records import BatchRecord, CaseRecord, GridRecord, Progress
from tdopf.cluster.catalog.study_claims import Claim, put_study_progress
from tdopf.cluster.coordinator.cases.evidence import Causes
from tdopf.cluster.coordinator.cases.inputs import CaseInputs, must_start_cold
from tdopf.cluster.coordinator.cases.progress import FINISHED_PHASE
from tdopf.cluster.coordinator.replication.replica_directory import ReplicaDirectory
from tdopf.cluster.coordinator.services import Services
from tdopf.cluster.coordinator.studies.routing import StudyRouter
from tdopf.cluster.inputs.loader import LoadedModel
from tdopf.cluster.protocol.tags import CaseTag
from tdopf.cluster.storage.digest import BlobRef
from tdopf.model.case_status import CaseKind

_BATCH_PROGRESS_SECONDS = 5.0  # Each report is a write to etcd, and hundreds of studies may be in progress.


@dataclass
class StudyOwner:
    services: Services
    claim: Claim
    inputs: CaseInputs
    router: StudyRouter
    grid: GridRecord
    case: CaseRecord
    batch: BatchRecord | None
    progress_interval_seconds: float = 1.0
    attempt_count: int = 0

    def __post_init__(self) -> None:
        if self.batch:
            self.progress_interval_seconds = _BATCH_PROGRESS_SECONDS

    async def start_case(self) -> BlobRef | None:
        is_fixed = self.batch and self.batch.is_started
        case = replace(self.case, kind=CaseKind.STUDY) if self.case.derives_initial_state else self.case
        ref = None if is_fixed else await self.inputs.store_initial_state(self.grid, case)
        started = await self.services.catalog.studies.start_study(self.grid.id, self.claim, ref)
        if self.batch or case.replay_of:  # No gateway validates a batch's table, and a replay may have one.
            await self.inputs.validate_stored_table(started.model, started.forecast, started.table_version)
        return started.initial_state

    async def route_attempt(self, model: LoadedModel) -> tuple[CaseTag, ReplicaDirectory]:
        self.attempt_count += 1
        case, work_class = self.case, classify_case(self.grid, self.case)
        tag = CaseTag(
            case.grid,
            case.model.number,
            case.case_id,
            self.claim.epoch,
            self.attempt_count,
            work_class,
            self.grid.incarnation,
        )
        if not model.blobs:
            return tag, ReplicaDirectory()
        grid = await self.services.catalog.get_grid(self.grid.id)
        directory = await self.router.read_directory(
            grid, may_reuse=self.attempt_count == 1, is_cold=must_start_cold(case)
        )
        if self.batch:
            directory = await self.router.route_batch_study(grid, self.batch, model.blobs, directory)
        return tag, directory

    def allocate_solve_id(self, tag: CaseTag) -> int:
        return tag.solve_id  # A study leaves no warm start.

    def hold_placement(self) -> AbstractContextManager[None]:
        return nullcontext()

    async def report_progress(self, progress: Progress) -> None:
        if self.batch and self.services.priority.is_forecast_active:
            return  # The study is paused, and the forecast's transactions would queue behind these writes.
        if progress.phase != FINISHED_PHASE:  # The release of the claim stores the final report.
            await put_study_progress(self.services.etcd, self.claim, progress)

    async def replace_contributions(self, failure: str, causes: Causes) -> bool:
        return False

    async def record_incumbent(self, incumbent: BlobRef) -> None:
        pass

    async def end_case(
        self,
        end_case: Callable[[CaseRecord], CaseRecord],
        solve_id: int = 0,
        warm_state: BlobRef | None = None,
        new_emergency_feeders: tuple[str, ...] = (),
    ) -> None:
        await self.services.catalog.studies.end_study(self.grid.id, self.case.case_id, end_case, self.claim)
