"""Keeps each iteration of the gateway's event loop short, however many requests are ready to run."""

import asyncio
from collections import deque
from collections.abc import Hashable

_TURNS_PER_ITERATION = 4


class RequestScheduler:
    """Resumes a few requests in each iteration of the event loop, round-robin over named queues.

    A request takes dozens of iterations. Without this, every one of them would last as long as it takes to serve all
    the connections of an overloading client.
    """

    def __init__(self) -> None:
        self._queues: dict[Hashable, deque[asyncio.Future[None]]] = {}
        self._free_turn_count = _TURNS_PER_ITERATION
        self._is_refill_scheduled = False

    def get_queue_length(self, queue_name: Hashable) -> int:
        return len(self._queues.get(queue_name, ()))

    async def wait_for_turn(self, queue_name: Hashable) -> None:
        self._schedule_refill()
        if self._free_turn_count:
            self._free_turn_count -= 1
            return
        turn = asyncio.get_running_loop().create_future()
        self._queues.setdefault(queue_name, deque()).append(turn)
        await turn

    def _schedule_refill(self) -> None:
        if not self._is_refill_scheduled:
            self._is_refill_scheduled = True
            asyncio.get_running_loop().call_soon(self._refill_turns)

    def _refill_turns(self) -> None:
        self._is_refill_scheduled, self._free_turn_count = False, _TURNS_PER_ITERATION
        while self._free_turn_count and self._queues:
            queue_name = next(iter(self._queues))
            queue = self._queues.pop(queue_name)
            turn = queue.popleft()
            if queue:
                self._queues[queue_name] = queue
            if not turn.cancelled():
                turn.set_result(None)
                self._free_turn_count -= 1
        if self._free_turn_count < _TURNS_PER_ITERATION:
            self._schedule_refill()
