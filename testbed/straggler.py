"""A patch of the coordinator: in every master iteration, one random worker's reply arrives late."""

import asyncio
import random

from tdopf.cluster.coordinator.membership import Membership
from tdopf.cluster.protocol.work import EXECUTE_WORK, GET_ROUND_CPU_SECONDS, RELAY_WORK, Exchange
from tdopf.formats.codec import decode_value
from tdopf.solver.interface import Operation

STRAGGLER_SWITCH = "straggler"
_DELAY_SECONDS = 2.0


def install_straggler(switch_directory):
    call_node = Membership.call_node
    stragglers = {}  # By round tag: the worker, or None if the switch was off.

    async def delay_reply(call):
        try:
            return await call
        finally:
            await asyncio.sleep(_DELAY_SECONDS)

    def choose_straggler(membership, tag):
        if tag not in stragglers:
            is_enabled = (switch_directory / STRAGGLER_SWITCH).exists()
            stragglers[tag] = random.choice(sorted(membership.reachable_workers)) if is_enabled else None
        return stragglers[tag]

    def call_node_with_delay(self, name, method, request, timeout):
        # A straggler reports no CPU time either.
        if method is GET_ROUND_CPU_SECONDS and stragglers.get(request) == name:
            return asyncio.get_running_loop().create_future()
        call = call_node(self, name, method, request, timeout)
        if method not in (EXECUTE_WORK, RELAY_WORK):
            return call
        work, addresses = decode_value(request.head, method.request_type), [self.get_address(name)]
        if method is RELAY_WORK:
            work, addresses = work.request, work.addresses
        straggler = _is_primary_step(work) and choose_straggler(self, work.tag)
        is_delayed = straggler and self.get_address(straggler) in addresses
        return asyncio.ensure_future(delay_reply(call)) if is_delayed else call

    Membership.call_node = call_node_with_delay


def _is_primary_step(request):
    task = request.task
    return not request.is_hedge and isinstance(task, Exchange) and task.command.operation is Operation.ADVANCE
