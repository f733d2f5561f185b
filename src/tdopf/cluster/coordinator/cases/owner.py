"""What differs between a forecast on its grid's leader and a study on the coordinator that claimed it."""

from collections.abc import Callable
from contextlib import AbstractContextManager
from typing import Protocol

from tdopf.cluster.catalog.records import CaseRecord, Progress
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

    def hold_placement(self) -> AbstractContextManager[None]: ...

    async def report_progress(self, progress: Progress) -> None: ...

    async def end_case(
        self,
        end_case: Callable[[CaseRecord], CaseRecord],
        solve_id: int = 0,
        warm_state: BlobRef | None = None,
        new_emergency_feeders: tuple[str, ...] = (),
    ) -> None:
        """Commit the final record that ``end_case`` returns. With a ``warm_state``, it becomes ``latest``."""
