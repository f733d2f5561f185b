"""The ``If-Match`` header that the client sends with each write, and what it does after a 412."""

from dataclasses import dataclass
from enum import Enum, auto

from msgspec import UNSET

from tdopf.api.types import PolicyUpdate


class Repetition(Enum):
    """When a write that got 412 is sent again with the new entity tag. Its caller is still waiting for it."""

    ALWAYS = auto()
    SAME_GRID = auto()  # Unless the grid has been deleted or added since the call began.
    NEVER = auto()  # It would undo the write that it conflicts with.


@dataclass(frozen=True, slots=True)
class Precondition:
    etag_path: str
    repetition: Repetition = Repetition.SAME_GRID
    # An earlier call's tag is only stricter than a new one, and saves a submission a round trip.
    reuses_etag: bool = False
    requires_etag: bool = False  # A gateway of an earlier release has none, and is not sent this write.

    def permits_repetition(self, refused_etag: str, current_etag: str) -> bool:
        """The text before a tag's last hyphen identifies the grid."""
        is_same_grid = refused_etag.rpartition("-")[0] == current_etag.rpartition("-")[0]
        return self.repetition is Repetition.ALWAYS or (self.repetition is Repetition.SAME_GRID and is_same_grid)


def has_retention_period(update: PolicyUpdate) -> bool:
    return update.result_retention_seconds is not UNSET or update.nodes_retention_seconds is not UNSET
