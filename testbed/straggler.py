"""A patch of the coordinator: in every master iteration, one random worker's reply arrives late."""

import asyncio
import random

from tdopf.cluster.coordinator.membership import Membership
from tdopf.cluster.coordinator.rounds import attempt
from tdopf.cluster.protocol.work import GET_ROUND_CPU_SECONDS, Exchange
from tdopf.solver.interface import Operation

STRAGGLER_SWITCH = "straggler"
_DELAY_SECONDS = 2.0


def install_straggler(switch_directory):
    send_requests, call_node = attempt.send_requests, Membership.call_node
    delayed_rounds = set()  # Of (worker, round tag).

    async def delay_reply(call, delayed_round):
        delayed_rounds.add(delayed_round)
        try:
            return await call
        finally:
            await asyncio.sleep(_DELAY_SECONDS)
            delayed_rounds.discard(delayed_round)

    def send_requests_with_delay(membership, requests, use_relays):
        calls = send_requests(membership, requests, use_relays)
        indices = [index for index, (_, request) in enumerate(requests) if _is_primary_step(request)]
        if indices and (switch_directory / STRAGGLER_SWITCH).exists():
            index = random.choice(indices)
            worker, request = requests[index]
            calls[index] = asyncio.ensure_future(delay_reply(calls[index], (worker, request.tag)))
        return calls

    def call_node_unless_delayed(self, name, method, request, timeout):
        # A straggler reports no CPU time either.
        if method is GET_ROUND_CPU_SECONDS and (name, request) in delayed_rounds:
            return asyncio.get_running_loop().create_future()
        return call_node(self, name, method, request, timeout)

    attempt.send_requests, Membership.call_node = send_requests_with_delay, call_node_unless_delayed


def _is_primary_step(request):
    task = request.task
    return not request.is_hedge and isinstance(task, Exchange) and task.command.operation is Operation.ADVANCE
