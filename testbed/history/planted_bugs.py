"""Bugs planted in a real cluster's processes, to test the checker. Each is active while a file of its name exists."""

import asyncio
import os
from contextlib import contextmanager
from pathlib import Path
from unittest import mock

from tdopf.cluster.catalog.catalog import Catalog
from tdopf.cluster.coordinator.membership import Membership
from tdopf.cluster.coordinator.rounds import round as rounds
from tdopf.cluster.protocol.work import EXECUTE_WORK, Exchange
from tdopf.cluster.storage import client as storage_client


@contextmanager
def patch_child_processes(switch_directory):
    """Make every Python process that starts within the block call ``plant_bugs(switch_directory)``."""
    (switch_directory / "sitecustomize.py").write_text(
        f"from {__name__} import plant_bugs\nplant_bugs({str(switch_directory)!r})\n"
    )
    search_path = os.pathsep.join([str(switch_directory), str(Path(__file__).parents[2])])
    with mock.patch.dict(os.environ, PYTHONPATH=search_path):
        yield


@contextmanager
def activate_bug(switch_directory, name):
    (switch_directory / name).touch()
    try:
        yield
    finally:
        (switch_directory / name).unlink(missing_ok=True)


def plant_bugs(switch_directory):
    _plant_stale_reply(Path(switch_directory, "stale_reply"))
    _plant_minority_acknowledgement(Path(switch_directory, "minority_acknowledgement"))
    _plant_cached_latest(Path(switch_directory, "cached_latest"))


def _plant_stale_reply(switch):
    """Once, a worker's reply to an earlier round replaces its current one, and the coordinator skips the tag check."""
    call_node, find_discard_reason = Membership.call_node, rounds.find_discard_reason
    first_replies, unchecked_tags = {}, []

    async def replace_reply(name, request, call):
        reply = await call
        first = first_replies.setdefault(
            (name, reply.tag.case, request.task.command.operation, reply.rows.shape), reply
        )
        if first.tag == reply.tag or not switch.exists():
            return reply
        switch.unlink()
        unchecked_tags.append(first.tag)
        return first

    def call_node_with_bug(self, name, method, request, timeout):
        call = call_node(self, name, method, request, timeout)
        is_affected = method is EXECUTE_WORK and isinstance(request.task, Exchange) and switch.exists()
        return asyncio.ensure_future(replace_reply(name, request, call)) if is_affected else call

    Membership.call_node = call_node_with_bug
    rounds.find_discard_reason = lambda expected, received: (
        None if received in unchecked_tags else find_discard_reason(expected, received)
    )


def _plant_minority_acknowledgement(switch):
    """A write is acknowledged after one replica's fsync."""
    compute_majority = storage_client.compute_majority
    storage_client.compute_majority = lambda count: 1 if switch.exists() else compute_majority(count)


def _plant_cached_latest(switch):
    """Each gateway caches ``latest``, so that it moves back for a client that changes gateway."""
    get_latest, cache = Catalog.get_latest, {}

    async def get_cached_latest(self, grid):
        if grid not in cache or not switch.exists():
            cache[grid] = await get_latest(self, grid)
        return cache[grid]

    Catalog.get_latest = get_cached_latest
