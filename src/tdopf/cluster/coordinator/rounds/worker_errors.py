"""Decides whether an exception on a worker is that worker's fault or the case's. No I/O."""

from collections import defaultdict
from collections.abc import Set

from tdopf.cluster.protocol.work import DivergedStateError, FeederComputationError, WorkerResourceError
from tdopf.cluster.transport.method import RemoteError, is_remote_error

_RECORDED_ERROR_TYPES = {FeederComputationError.__name__, WorkerResourceError.__name__, MemoryError.__name__}


class WorkersUnavailableError(Exception):
    """The workers cannot complete a solve at present."""


class WorkerErrors:
    """The exceptions that workers have raised in one case. Such a worker gets no more of the case's requests."""

    def __init__(self) -> None:
        self.faulty_workers: set[str] = set()
        self.confirmed_error: FeederComputationError | None = None  # Set once the fault is known to be the case's.
        self.has_diverged_replicas = False  # Whether two workers have computed other bits from equal requests.
        self.stragglers: set[str] = set()  # Slow workers that could not be hedged. Later attempts avoid them.
        self._workers_by_message: dict[str, set[str]] = defaultdict(set)

    def record_error(self, worker: str, error: BaseException, workers: Set[str]) -> None:
        """Record the ``error`` of a request to ``worker``, one of all the configured ``workers``.

        It is confirmed if a second worker has raised it in the same feeder, or if every worker has raised an error. A
        lack of memory on one worker says nothing about another.
        """
        self.has_diverged_replicas |= is_remote_error(error, DivergedStateError)
        if not isinstance(error, RemoteError) or error.error_type not in _RECORDED_ERROR_TYPES:
            return
        self.faulty_workers.add(worker)
        if error.error_type == FeederComputationError.__name__:
            self._workers_by_message[error.message].add(worker)
        if len(self._workers_by_message[error.message]) > 1 or self.faulty_workers >= workers:
            self.confirmed_error = FeederComputationError(error.message or error.error_type)
