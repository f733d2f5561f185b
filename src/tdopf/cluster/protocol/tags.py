"""The identity of a solve and of each of its rounds, and the rule that accepts or discards a reply."""

from msgspec import Struct

from tdopf.cluster.catalog.priority import WorkClass
from tdopf.cluster.catalog.records import GridId

_ATTEMPT_BITS = 24


class CaseTag(Struct, frozen=True, array_like=True):
    grid: str
    model_number: int
    case_id: str
    epoch: int  # The etcd revision at which the coordinator became the grid's leader, or claimed the study.
    attempt: int  # Counts the leader's attempts over all cases; a restart after lost feeder state is a new attempt.
    work_class: WorkClass = WorkClass.PRIORITY
    incarnation: int = 0  # The grid's. Model numbers and case IDs start again in a grid that is added again.

    @property
    def grid_id(self) -> GridId:
        return GridId(self.grid, self.incarnation)

    @property
    def is_study(self) -> bool:
        """A study is fenced only by later claims of itself, and fences no other case."""
        return self.work_class in (WorkClass.STUDY, WorkClass.BATCH)

    @property
    def solve_id(self) -> int:
        """A number that increases with each attempt on this grid, across leaders."""
        return self.epoch << _ATTEMPT_BITS | self.attempt


class RoundTag(Struct, frozen=True, array_like=True):
    case: CaseTag
    round_number: int  # Each attempt numbers its rounds from 1.
    barrier: float
    penalty: float
    boundary_digest: str  # Covers the command and the rows of all feeders.


def find_discard_reason(expected: RoundTag, received: RoundTag) -> str | None:
    """Return why a reply tagged ``received`` must not be used in the round ``expected``, or None if it may."""
    if received == expected:
        return None
    fields = [name for name in RoundTag.__struct_fields__ if getattr(received, name) != getattr(expected, name)]
    return "stale " + ", ".join(fields)
