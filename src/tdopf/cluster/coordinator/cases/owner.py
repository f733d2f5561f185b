"""What differs between a forecast on its grid's leader and a study on the coordinator that claimed it."""

from collections.abc import Callable
from contextlib import AbstractContextManager
from typing import Protocol

from tdopf.cluster.catalog.records import CaseRecord, Progress
from tdopf.cluster.coordinator.cases.evidence import Causes
from tdopf.cluster.coordinator.replication.replica_directory import ReplicaDirectory
from tdopf.cluster.inputs.loader import LoadedModel
from tdopf.cluster.protocol.tags import CaseTag
from tdopf.cluster.storage.digest import BlobRef

ROUTING_TIMEOUT_SECONDS = 8.0


class CaseOwner(Protocol):
    """The holder of one case's fence. Each write raises if the fence is lost or the case has ended."""

    progress_interval_seconds: float

    async def start_case(self) -> BlobRef | None:
        """Mark the case as solving, and return its initial state."""

    async def route_attempt(self, model: LoadedModel) -> tuple[CaseTag, ReplicaDirectory]:
        """Return the tag of a new attempt, and what the workers hold."""

    def allocate_solve_id(self, tag: CaseTag) -> int:
        """Return a new label for the warm starts of a further solution of the attempt ``tag``."""

    def hold_placement(self) -> AbstractContextManager[None]: ...

    async def report_progress(self, progress: Progress) -> None: ...

    async def replace_contributions(self, failure: str, causes: Causes) -> bool:
        """Return whether the case stays pending after ``failure``, with other contributions."""

    async def record_incumbent(self, incumbent: BlobRef) -> None:
        """Leave a ``PreparedResult`` to the case's next start. Only a forecast has one."""

    async def end_case(
        self,
        end_case: Callable[[CaseRecord], CaseRecord],
        solve_id: int = 0,
        warm_state: BlobRef | None = None,
        new_emergency_feeders: tuple[str, ...] = (),
    ) -> None:
        """Commit the final record that ``end_case`` returns. With a ``warm_state``, it becomes ``latest``."""
