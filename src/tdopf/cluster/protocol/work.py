"""The calls that a coordinator makes to workers during a solve."""

from types import NoneType

import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from tdopf.cluster.config.schema import Address
from tdopf.cluster.protocol.tags import CaseTag, RoundTag
from tdopf.cluster.storage.digest import BlobRef
from tdopf.cluster.transport.method import Method, RefusedError
from tdopf.cluster.transport.versions import qualify_with_build
from tdopf.model.arrays import FloatArray, IndexArray, IntegerArray
from tdopf.model.forecast import OverrideTable
from tdopf.model.grid import GridSettings
from tdopf.model.violations import ViolatedLimits
from tdopf.results.look_ahead.reduction import ReducedFeeder
from tdopf.results.pipeline import FeederResult
from tdopf.solver.interface import FeederCommand
from tdopf.solver.protocol import Reply

# Hedging and heartbeats bound the wait for a worker; this timeout only ends a call that they have not.
WORK_TIMEOUT_SECONDS = 600.0
# Odd, so that a change of any one column changes a reply's checksum.
_CHECKSUM_WEIGHTS = np.cumprod(np.full(len(Reply), 0x5851F42D4C957F2D, np.int64))


class FencedError(RefusedError):
    """The request belongs to a leader or an attempt that has been replaced."""


class MissingStateError(RefusedError):
    """The worker's feeder is not in the state that the request builds on."""


class EvictedStateError(MissingStateError):
    """An earlier study has taken this one's memory. The same worker can repeat the request from its history."""


class DivergedStateError(MissingStateError):
    """The worker's feeder computed another reply than the one that the master accepted, as on another processor."""


class FeederComputationError(Exception):
    """A feeder's computation raised an exception. The message names the feeder and the exception."""


class WorkerResourceError(Exception):
    """A feeder's computation raised ``MemoryError`` or ``OSError``, which another worker need not."""


def wrap_feeder_error(feeder_name: str, error: Exception) -> Exception:
    error_type = WorkerResourceError if isinstance(error, MemoryError | OSError) else FeederComputationError
    return error_type(f"feeder {feeder_name}: {error!r}")


def compute_reply_checksums(rows: FloatArray) -> IntegerArray:
    """Return a checksum of the bits of each reply; the last axis of ``rows`` has the columns of ``Reply``."""
    return rows.view(np.int64) @ _CHECKSUM_WEIGHTS


class Prepare(Struct, frozen=True, tag=True):
    """Apply the request's setup only."""


class Exchange(Struct, frozen=True, tag=True):
    """Execute ``command`` on each feeder with its row."""

    command: FeederCommand


class DescribeViolations(Struct, frozen=True, tag=True):
    """Return the limits that each feeder exceeds."""


class ReduceFeeders(Struct, frozen=True, tag=True):
    """Return each feeder's totals for a plan, at its row's bus voltage. The overrides have the advisory intervals."""


class Finalize(Struct, frozen=True, tag=True):
    """Encode and verify each feeder's result, and start to store its node part. Only a hedge waits for that to end.

    A row is the final voltage of the feeder's bus, followed by the reply that the master accepted last. The worker
    refuses unless its own state gave that reply, bit for bit.
    """

    base_mva: float
    keeps_warm_start: bool
    stores_nodes: bool = True  # If not, the node voltages are only verified.
    solve_id: int = 0  # The label of the warm starts; by default the attempt's.
    kept_solve_ids: tuple[int, ...] = ()  # The case's earlier solutions that may be published instead of this one.


class ConfirmStorage(Finalize, frozen=True, tag=True):
    """Reply once the node parts are stored. A worker that has not finalized these very feeders does that first."""


Task = Prepare | Exchange | DescribeViolations | ReduceFeeders | Finalize | ConfirmStorage


class FeederSetup(Struct, frozen=True, array_like=True):
    key: str
    model: BlobRef
    warm_id: int  # Every replica must start from this very warm start, or their iterates would differ.


class Step(Struct, frozen=True, array_like=True):
    """A past request that changed the feeders' state."""

    round_number: int
    command: FeederCommand
    rows: FloatArray


class History(Struct, frozen=True):
    """What a worker needs to bring feeders to the present state from any earlier one."""

    settings: GridSettings
    setups: list[FeederSetup]
    overrides: OverrideTable
    steps: list[Step]  # The last START, and every step after it.


class WorkRequest(Struct, frozen=True, array_like=True):
    tag: RoundTag
    task: Task
    feeder_indices: IndexArray
    rows: FloatArray
    state_round: int | None  # The last round that changed the feeders' state. None for a START, which needs no state.
    is_hedge: bool
    history: History | None = None  # None if this worker has been sent every earlier step of these feeders.
    # Per feeder, the checksum of the reply that the master accepted in state_round. None if state_round is.
    state_checksums: IntegerArray | None = None


class FinalizedFeeders(Struct, frozen=True):
    feeder_count: int
    node_parts: BlobRef | None  # The feeders' node parts, concatenated, once a majority has stored them.
    results: list[FeederResult]  # Empty, like cpu_seconds, if the reply to Finalize had them.
    cpu_seconds: list[float]  # The CPU time that each feeder took in the whole solve.


def select_feeders(request: WorkRequest, positions: slice | IntegerArray) -> WorkRequest:
    """Return ``request`` for the feeders at ``positions`` of its ``feeder_indices``. Its ``history`` is unchanged."""
    checksums = None if request.state_checksums is None else request.state_checksums[positions]
    indices, rows = request.feeder_indices[positions], request.rows[positions]
    return replace(request, feeder_indices=indices, rows=rows, state_checksums=checksums)


class WorkReply(Struct, frozen=True, array_like=True):
    """The field that matches the task covers each requested feeder once, in order."""

    tag: RoundTag
    rows: FloatArray
    descriptions: tuple[ViolatedLimits, ...] = ()
    finalized: tuple[FinalizedFeeders, ...] = ()  # Consecutive groups of the requested feeders.
    machine_seconds: float = 0.0  # From a relay: the time until three quarters of its workers had replied.
    reduced: tuple[ReducedFeeder, ...] = ()


class RelayRequest(Struct, frozen=True, array_like=True):
    """The worker at ``addresses[k]`` is sent the next ``feeder_counts[k]`` feeders of ``request``."""

    request: WorkRequest
    addresses: list[Address]
    feeder_counts: list[int]


EXECUTE_WORK = Method(qualify_with_build("worker.execute_work"), WorkRequest, WorkReply, is_traced=True)
# The worker's CPU time since it received its request as primary in that round; zero if it has received a later one.
GET_ROUND_CPU_SECONDS = Method(qualify_with_build("worker.get_round_cpu_seconds"), RoundTag, float)
END_ATTEMPT = Method(qualify_with_build("worker.end_attempt"), CaseTag, NoneType)
RELAY_WORK = Method(qualify_with_build("relay.relay_work"), RelayRequest, WorkReply, is_traced=True)
RELAY_END_ATTEMPT = Method(qualify_with_build("relay.end_attempt"), tuple[CaseTag, list[Address]], NoneType)
