"""One converged dispatch of a case on the cluster, from the workers' state to a verified and stored result."""

import asyncio
from collections.abc import Awaitable, Callable
from copy import copy
from dataclasses import dataclass, replace
from functools import partial
from typing import Any

from tdopf.cluster.catalog.manifests import StoredFile
from tdopf.cluster.catalog.records import IterationRecord
from tdopf.cluster.coordinator.cases.process_faults import run_computation
from tdopf.cluster.coordinator.cases.result_storage import lay_out_nodes, store_files
from tdopf.cluster.coordinator.rounds.feeder_pool import ClusterFeederPool, FinalizedBatch, collect_results
from tdopf.cluster.protocol.work import Finalize
from tdopf.cluster.storage.client import BlobClient
from tdopf.cluster.storage.digest import BlobRef
from tdopf.cluster.transport.tasks import BackgroundTasks
from tdopf.formats.result.files import NODES_FILE
from tdopf.results.lifecycle import Case
from tdopf.results.pipeline import AssembledResult, TransmissionResult
from tdopf.results.solved_case import SolvedCase
from tdopf.solver.interface import MasterResult


@dataclass(frozen=True, slots=True)
class StoredResult:
    """A verified result whose blobs are stored."""

    assembled: AssembledResult
    files: dict[str, StoredFile]
    initial_state: BlobRef | None  # With the terms of its plan, and its stop point.
    contingencies: BlobRef | None
    solution: "ClusterSolution"

    @property
    def summary(self) -> dict[str, Any]:
        return self.assembled.summary


@dataclass(frozen=True, slots=True)
class SolutionContext:
    """What the solutions of one case share."""

    blobs: BlobClient
    tasks: BackgroundTasks  # They end with the case.
    stored_state: tuple[bytes, BlobRef] | None  # The initial state that the case's record refers to.
    states_stored_energy: bool
    screen_study: Callable[[Case, MasterResult], Awaitable[BlobRef | None]]
    start_phase: Callable[[str], None]


class ClusterSolution:
    """The cluster's ``Solution``. It needs its solve's state until ``wait_for_workers`` has returned."""

    # These exist once ``finalize_feeders`` has returned.
    solved: SolvedCase
    batches: list[FinalizedBatch]
    _confirmation: asyncio.Future[list[FinalizedBatch]]

    def __init__(
        self,
        context: SolutionContext,
        case: Case,
        master: MasterResult,
        solve_id: int,
        solve_seconds: float,
        iterations: tuple[IterationRecord, ...],
    ) -> None:
        # Later passes replace the screening that the release check can reuse.
        self._case = replace(case, screening=copy(case.screening))
        self._context, self._master, self._solve_seconds = context, master, solve_seconds
        self.solve_id, self.iterations = solve_id, iterations
        self._transmission: asyncio.Future[TransmissionResult] | None = None
        self._contingencies: asyncio.Future[BlobRef | None] | None = None

    async def finalize_feeders(self, pool: ClusterFeederPool, task: Finalize, *, is_last: bool) -> None:
        """The prices need the master's state, which a solve that continues will change."""
        master, bus_voltage_pu = self._master, self._case.get_bus_voltages(self._master)
        pricing = self._finalize_transmission() if is_last else run_computation(lambda: master.solution)
        self.batches, _ = await asyncio.gather(pool.finalize_feeders(task, bus_voltage_pu), pricing)
        results = collect_results(self.batches)
        self.solved = SolvedCase(master, [results[index] for index in range(len(results))])
        confirmation = pool.confirm_storage(task, bus_voltage_pu, self.batches)
        self._confirmation = self._context.tasks.start(confirmation, log_failure=False)

    async def wait_for_workers(self) -> None:
        """Return once the node parts are stored."""
        await asyncio.shield(self._confirmation)

    async def verify_result(self, case: Case) -> StoredResult:
        context, transmission = self._context, await self._finalize_transmission()
        context.start_phase("assemble")
        arguments = transmission, self.solved.feeder_results, self._solve_seconds, context.states_stored_energy
        assembled, state_ref = await asyncio.gather(
            run_computation(partial(case.assemble_result, self._master, *arguments)),
            self._store_initial_state(case.initial_state),
        )
        context.start_phase("store")
        files, footer = await store_files(context.blobs, assembled, state_ref)
        files[NODES_FILE] = lay_out_nodes(assembled, await asyncio.shield(self._confirmation), footer)
        if not self._contingencies:
            self._contingencies = context.tasks.start(context.screen_study(self._case, self._master), log_failure=False)
        return StoredResult(assembled, files, state_ref, await asyncio.shield(self._contingencies), self)

    async def _finalize_transmission(self) -> TransmissionResult:
        if not self._transmission:
            computation = run_computation(partial(self._case.finalize_transmission, self._master))
            self._transmission = self._context.tasks.start(computation, log_failure=False)
        return await asyncio.shield(self._transmission)

    async def _store_initial_state(self, table: bytes | None) -> BlobRef | None:
        if (stored := self._context.stored_state) and stored[0] is table:
            return stored[1]
        return await self._context.blobs.put(table) if table else None
