"""The calls that tell a worker which feeders to hold, and that copy warm starts between workers."""

from types import NoneType

from msgspec import Struct

from tdopf.cluster.catalog.manifests import FeederEntry
from tdopf.cluster.catalog.records import GridId
from tdopf.cluster.config.schema import Address
from tdopf.cluster.storage.digest import BlobRef
from tdopf.cluster.transport.method import Method
from tdopf.cluster.transport.versions import qualify_with_build
from tdopf.results.warm_starts import WarmStart


def format_feeder_key(feeder: FeederEntry) -> str:
    """Return the identity that a feeder's placement and warm start keep across model versions."""
    return f"{feeder.name}@{feeder.circuit_digest[:16]}"


class Replica(Struct, frozen=True, array_like=True, gc=False):
    """What one worker holds, or should hold, of one feeder."""

    model: BlobRef | None  # None until the model is loaded.
    is_primary: bool
    warm_id: int  # The solve that produced the warm start, or COLD_START.


Inventory = dict[str, Replica]  # Indexed by feeder key.


class GridVersion(Struct, frozen=True):
    grid: str
    epoch: int
    published_id: int  # The solve ID of the latest result. Its warm starts replace the earlier ones.
    incarnation: int = 0

    @property
    def grid_id(self) -> GridId:
        return GridId(self.grid, self.incarnation)


class HeldGrid(Struct, frozen=True):
    """A grid of which a worker has state."""

    grid: GridId
    epoch: int  # The highest that the worker has seen.


class Assignment(Struct, frozen=True):
    """The complete inventory that a worker should have. It replaces an assignment that is still being loaded."""

    version: GridVersion
    sequence_number: int  # Increases within an epoch. A connection that was given up on may still deliver an older one.
    replicas: Inventory
    warm_sources: dict[str, Address]  # By feeder key: a worker that has the warm start that this one lacks.
    is_urgent: bool = False  # The warm starts are copied even while background work is paused.


class WarmStartRequest(Struct, frozen=True):
    version: GridVersion
    feeder_keys: list[str]


GET_INVENTORY = Method(qualify_with_build("worker.get_inventory"), GridVersion, Inventory)
# GET_INVENTORY for a study, which has no leader's epoch. The request is the grid and its published solve ID.
READ_INVENTORY = Method(qualify_with_build("worker.read_inventory"), tuple[GridId, int], Inventory)
ASSIGN_FEEDERS = Method(qualify_with_build("worker.assign_feeders"), Assignment, Inventory)
LIST_GRIDS = Method(qualify_with_build("worker.list_grids"), NoneType, list[HeldGrid])
# Drops all state of the grid, unless the worker has seen another epoch since its reply to LIST_GRIDS.
UNLOAD_GRID = Method(qualify_with_build("worker.unload_grid"), HeldGrid, NoneType)
# Adds copies of models for a batch, from ``warm_sources``. They expire.
# The request's epoch and sequence number are ignored.
BORROW_FEEDERS = Method(qualify_with_build("worker.borrow_feeders"), Assignment, Inventory)
# The count of a worker's open studies, queued jobs and unanswered BORROW_FEEDERS.
GET_STUDY_LOAD = Method(qualify_with_build("worker.get_study_load"), NoneType, int)
# The request is a grid and models. The reply has each one encoded, or None if the worker has not loaded it.
FETCH_MODELS = Method(qualify_with_build("worker.fetch_models"), tuple[GridId, list[BlobRef]], list[bytes | None])
FETCH_WARM_STARTS = Method(qualify_with_build("worker.fetch_warm_starts"), WarmStartRequest, dict[str, WarmStart])
