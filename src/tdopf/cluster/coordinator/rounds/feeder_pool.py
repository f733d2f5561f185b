"""The cluster's ``FeederPool``: the solver thread's view of the workers."""

import asyncio
import logging
from collections.abc import Awaitable, Callable, Coroutine, Mapping
from dataclasses import dataclass, replace
from itertools import islice
from typing import Any, TypeVar

import numpy as np
from msgspec import structs

from tdopf.cluster.coordinator.rounds.attempt import Attempt, RoundResult, group_feeders
from tdopf.cluster.coordinator.rounds.round import RoundRules
from tdopf.cluster.coordinator.rounds.worker_errors import WorkersUnavailableError
from tdopf.cluster.protocol.work import (
    ConfirmStorage,
    DescribeViolations,
    Exchange,
    Finalize,
    FinalizedFeeders,
    ReduceFeeders,
    Task,
)
from tdopf.formats.codec import encode_value
from tdopf.model.arrays import FloatArray, IndexArray
from tdopf.model.violations import ViolatedLimits
from tdopf.results.look_ahead.reduction import ReducedFeeder
from tdopf.results.pipeline import FeederResult
from tdopf.solver.interface import FeederCommand, FeederStateLostError, Operation

logger = logging.getLogger(__name__)

T = TypeVar("T")

_EXCHANGE_RULES = RoundRules(slack_seconds=0.02, timeout_seconds=0.5)
_FINALIZE_RULES = RoundRules(slack_seconds=0.2, timeout_seconds=1.0, is_divisible=False)
# This round waits for an fsync on the storage nodes, whose duration varies more than computation does.
_CONFIRMATION_RULES = replace(_FINALIZE_RULES, slack_seconds=0.4)
# A study's request queues behind those of other studies, so its delay says nothing about the worker.
_STUDY_TIMEOUT_SECONDS = 10.0
# Time for the heartbeats to find out which workers are gone, before the feeders are routed again.
_RESTART_DELAY_SECONDS = 0.3
_MAX_RESTARTS = 5


@dataclass(frozen=True, slots=True)
class FinalizedBatch:
    feeder_indices: list[int]
    feeders: FinalizedFeeders


def collect_results(batches: list[FinalizedBatch]) -> dict[int, FeederResult]:
    """Return the results that ``batches`` have, by feeder index."""
    return {
        index: result
        for batch in batches
        if batch.feeders.results
        for index, result in zip(batch.feeder_indices, batch.feeders.results, strict=True)
    }


def _omit_feeders(batches: Mapping[str, IndexArray], omitted_indices: list[int]) -> Mapping[str, IndexArray]:
    """Return ``batches`` without ``omitted_indices``. An unchanged batch is the same array, so it keeps its relay."""
    if not omitted_indices:
        return batches
    omitted, remaining = set(omitted_indices), {}
    for worker, indices in batches.items():
        if kept := [index for index in indices.tolist() if index not in omitted]:
            remaining[worker] = indices if len(kept) == len(indices) else np.array(kept, indices.dtype)
    return remaining


class ClusterFeederPool:
    """``exchange``, ``describe_violations`` and ``run_on_loop`` block their thread; the rest run on the event loop.

    ``create_attempt`` routes the feeders afresh; the pool calls it when every replica of some feeder is lost.
    """

    def __init__(self, attempt: Attempt, create_attempt: Callable[[], Awaitable[Attempt]]) -> None:
        self.attempts = [attempt]
        self._create_attempt = create_attempt
        self._loop = asyncio.get_running_loop()
        self._is_closed = False
        self.restart_count = 0
        self.is_solver_waiting = False  # Whether the solver thread is in run_on_loop.
        self._state_round = RoundResult([], np.empty((0, 0)))  # The last round that changed the feeders' state.

    def exchange(self, command: FeederCommand, rows: FloatArray) -> FloatArray:
        return self.run_on_loop(self.exchange_async(command, rows))

    def describe_violations(self, feeder_indices: list[int]) -> list[ViolatedLimits]:
        return self.run_on_loop(self._describe_violations(feeder_indices))

    async def reduce_feeders(self, rows: FloatArray) -> list[ReducedFeeder]:
        """This needs no state, so it is repeated after a loss."""
        while True:
            try:
                batches = self.attempts[-1].home_batches
                accepted, _ = await self._run_round(ReduceFeeders(), rows, batches, _FINALIZE_RULES)
                break
            except FeederStateLostError as error:
                await self._restart_attempt(error)
        reduced: dict[int, ReducedFeeder] = {}
        for request, reply, _ in accepted:
            reduced.update(zip(request.feeder_indices.tolist(), reply.reduced, strict=True))
        return [reduced[index] for index in range(len(rows))]

    async def finalize_feeders(self, task: Finalize, bus_voltage_pu: FloatArray) -> list[FinalizedBatch]:
        """Have each feeder's result encoded and verified from the state that gave its last accepted reply."""
        return await self._run_finalization(task, bus_voltage_pu, self._group_by_provider(), _FINALIZE_RULES)

    async def confirm_storage(
        self, task: Finalize, bus_voltage_pu: FloatArray, finalized: list[FinalizedBatch]
    ) -> list[FinalizedBatch]:
        """Given the arguments and result of ``finalize_feeders``, return batches whose node parts are stored."""
        stored = [batch for batch in finalized if batch.feeders.node_parts or not task.stores_nodes]
        if len(stored) == len(finalized):
            return stored
        batches = _omit_feeders(self._group_by_provider(), [index for each in stored for index in each.feeder_indices])
        confirmation = ConfirmStorage(*structs.astuple(task))
        confirmed = await self._run_finalization(confirmation, bus_voltage_pu, batches, _CONFIRMATION_RULES)
        if recomputed := collect_results(confirmed):
            expected = collect_results(finalized)
            if any(encode_value(result) != encode_value(expected[index]) for index, result in recomputed.items()):
                raise FeederStateLostError("a standby stored node voltages of another result than the verified one")
        return stored + confirmed

    async def _run_finalization(
        self, task: Finalize, bus_voltage_pu: FloatArray, requested: Mapping[str, IndexArray], rules: RoundRules
    ) -> list[FinalizedBatch]:
        rows = np.column_stack([bus_voltage_pu, self._state_round.rows])
        accepted, _ = await self._run_round(task, rows, requested, rules)
        batches = []
        for request, reply, _ in accepted:
            indices = iter(request.feeder_indices.tolist())
            batches += [FinalizedBatch(list(islice(indices, group.feeder_count)), group) for group in reply.finalized]
        return batches

    def check_open(self) -> None:
        """Raise ``CancelledError`` once the pool is closed; this ends the solver thread."""
        if self._is_closed:
            raise asyncio.CancelledError

    def close(self) -> None:
        self._is_closed = True
        self.attempts[-1].close()

    def run_on_loop(self, coroutine: Coroutine[Any, Any, T]) -> T:
        self.is_solver_waiting = True
        try:
            return asyncio.run_coroutine_threadsafe(coroutine, self._loop).result()
        finally:
            self.is_solver_waiting = False

    async def exchange_async(self, command: FeederCommand, rows: FloatArray) -> FloatArray:
        while True:
            self.check_open()
            try:
                result = await self._run_round(Exchange(command), rows, self.attempts[-1].home_batches, _EXCHANGE_RULES)
                break
            except FeederStateLostError as error:
                await self._restart_attempt(error)
                if command.operation is not Operation.START:
                    raise
        self._state_round = result
        return result.rows.copy()

    async def _run_round(
        self, task: Task, rows: FloatArray, batches: Mapping[str, IndexArray], rules: RoundRules
    ) -> RoundResult:
        if self.attempts[-1].tag.is_study:
            rules = replace(rules, slack_seconds=_STUDY_TIMEOUT_SECONDS, timeout_seconds=_STUDY_TIMEOUT_SECONDS)
        return await self.attempts[-1].run_round(task, rows, batches, rules)

    async def _describe_violations(self, feeder_indices: list[int]) -> list[ViolatedLimits]:
        self.check_open()
        providers = self._find_providers()
        batches = group_feeders({index: providers[index] for index in feeder_indices})
        try:
            accepted, _ = await self._run_round(
                DescribeViolations(), np.empty((len(providers), 0)), batches, _EXCHANGE_RULES
            )
        except FeederStateLostError as error:
            await self._restart_attempt(error)
            raise
        descriptions: dict[int, ViolatedLimits] = {}
        for request, reply, _ in accepted:
            descriptions.update(zip(request.feeder_indices.tolist(), reply.descriptions, strict=True))
        return [descriptions[index] for index in feeder_indices]

    def _find_providers(self) -> dict[int, str]:
        """Return, per feeder, the worker whose state gave the last accepted reply."""
        batches = list(self.attempts[-1].home_batches.items())
        for request, _, is_used in self._state_round.accepted:
            if request.is_hedge:
                batches.append((request.node, request.feeder_indices[is_used]))
        return {index: worker for worker, indices in batches for index in indices.tolist()}

    def _group_by_provider(self) -> Mapping[str, IndexArray]:
        """Invert ``_find_providers``. A batch that equals the worker's home batch is that very array."""
        home_batches = self.attempts[-1].home_batches
        if not any(request.is_hedge for request, _, _ in self._state_round.accepted):
            return home_batches
        return {
            worker: home_batches[worker] if np.array_equal(indices, home_batches.get(worker, ())) else indices
            for worker, indices in group_feeders(self._find_providers()).items()
        }

    async def _restart_attempt(self, error: FeederStateLostError) -> None:
        logger.warning("feeder state lost", extra={"grid": self.attempts[-1].tag.grid, "error": str(error)})
        self.attempts[-1].close()
        self.restart_count += 1
        if self.restart_count > _MAX_RESTARTS:
            raise WorkersUnavailableError(f"feeder state was lost {self.restart_count} times: {error}") from error
        if not self.attempts[-1].is_loss_explained():
            await asyncio.sleep(_RESTART_DELAY_SECONDS)
        await self._replace_attempt()

    async def _replace_attempt(self) -> None:
        self.check_open()
        self.attempts[-1].close()
        # Creating an attempt sends nothing, so one that is created after the pool was closed has no effect.
        self.attempts.append(await self._create_attempt())
