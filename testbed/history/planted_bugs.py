"""Bugs planted in a real cluster's nodes, to test the checker. Each has a switch; see ``testbed.patching``."""

import asyncio

from tdopf.cluster.catalog.catalog import Catalog
from tdopf.cluster.coordinator.membership import Membership
from tdopf.cluster.coordinator.rounds import round as rounds
from tdopf.cluster.protocol.work import EXECUTE_WORK, Exchange, WorkRequest
from tdopf.cluster.storage import group_call
from tdopf.formats.codec import decode_value
from tdopf.solver.feeder.solver import FeederSolver
from tdopf.solver.interface import Operation
from tdopf.solver.protocol import Reply


def plant_bugs(switch_directory):
    _plant_stale_reply(switch_directory / "stale_reply")
    _plant_old_linearization(switch_directory / "old_linearization")
    _plant_minority_acknowledgement(switch_directory / "minority_acknowledgement")
    _plant_cached_latest(switch_directory / "cached_latest")


def _plant_stale_reply(switch):
    """Once, a worker's reply to an earlier round replaces its current one, and the coordinator skips the tag check."""
    call_node, find_discard_reason = Membership.call_node, rounds.find_discard_reason
    first_replies, unchecked_tags = {}, []

    async def replace_reply(name, task, call):
        reply = await call
        first = first_replies.setdefault((name, reply.tag.case, task.command.operation, reply.rows.shape), reply)
        if first.tag == reply.tag or not switch.exists():
            return reply
        switch.unlink()
        unchecked_tags.append(first.tag)
        return first

    def call_node_with_bug(self, name, method, request, timeout):
        call = call_node(self, name, method, request, timeout)
        task = method is EXECUTE_WORK and decode_value(request.head, WorkRequest).task
        is_affected = isinstance(task, Exchange) and switch.exists()
        return asyncio.ensure_future(replace_reply(name, task, call)) if is_affected else call

    Membership.call_node = call_node_with_bug
    rounds.find_discard_reason = lambda expected, received: (
        None if received in unchecked_tags else find_discard_reason(expected, received)
    )


def _plant_old_linearization(switch):
    """A feeder answers its first request at a new barrier with its previous reply, which gets the current tag."""
    execute_command = FeederSolver.execute_command

    def execute_command_with_bug(self, command, row):
        is_advance = command.operation == Operation.ADVANCE
        is_new_barrier = is_advance and command.barrier != self.reply[Reply.LINEARIZED_BARRIER]
        if is_new_barrier and switch.exists() and not getattr(self, "has_skipped", False):
            self.has_skipped, self._checkpoint = True, self._state
        else:
            self.reply = execute_command(self, command, row)
        return self.reply.copy()

    FeederSolver.execute_command = execute_command_with_bug


def _plant_minority_acknowledgement(switch):
    """A write is acknowledged after one replica's fsync."""
    compute_majority = group_call.compute_majority
    group_call.compute_majority = lambda count: 1 if switch.exists() else compute_majority(count)


def _plant_cached_latest(switch):
    """Each gateway caches ``latest``, so that it moves back for a client that changes gateway."""
    get_latest, cache = Catalog.get_latest, {}

    async def get_cached_latest(self, grid):
        if grid not in cache or not switch.exists():
            cache[grid] = await get_latest(self, grid)
        return cache[grid]

    Catalog.get_latest = get_cached_latest
