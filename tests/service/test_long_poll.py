"""Long polls that share their reads, in virtual time."""

import asyncio
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from tdopf.cluster.catalog.errors import NotFoundError
from tdopf.cluster.transport.tasks import wait_for_event
from tdopf.model.case_status import CaseStatus
from tdopf.service import long_poll, state
from tdopf.service.handlers import cases
from tdopf.service.long_poll import LongPolls
from tdopf.service.permissions import PRINCIPAL, SCOPE_PRINCIPALS
from tdopf.service.scheduler import RequestScheduler
from tests.support.simulated_cluster import run_in_virtual_time


class WatchedRegister:
    """A catalog of one value, which a read samples when it starts and returns 0.01 s later."""

    def __init__(self):
        self.value = self.change_count = self.read_count = 0
        self._changed = asyncio.Event()
        self.polls = LongPolls(self, RequestScheduler(), max_long_polls=1000)

    def write_value(self, value):
        self.value = value
        self.change_count += 1
        self._changed.set()
        self._changed = asyncio.Event()

    def get_change_count(self, grid):
        return self.change_count

    async def wait_for_change(self, grid, since, timeout_seconds):
        if since == self.change_count:
            await wait_for_event(self._changed, timeout_seconds)

    async def read_value(self):
        value = self.value
        self.read_count += 1
        await asyncio.sleep(0.01)
        if isinstance(value, Exception):
            raise value
        return value

    def start_poll(self, known_value, timeout_seconds=60):
        PRINCIPAL.set(SCOPE_PRINCIPALS["read"])
        request = SimpleNamespace(path="/latest", transport=object())
        poll = self.polls.poll_until(
            request, "grid", self.read_value, lambda value: value != known_value, timeout_seconds
        )
        return asyncio.create_task(poll)


@pytest.fixture(autouse=True)
def use_virtual_time(monkeypatch):
    monkeypatch.setattr(long_poll, "time", SimpleNamespace(monotonic=lambda: asyncio.get_running_loop().time()))


def test_waiters_share_the_rechecks_and_the_read_that_ends_them():
    async def run_scenario():
        register = WatchedRegister()
        polls = [register.start_poll(0) for _ in range(1000)]
        await asyncio.sleep(30.5)
        register.write_value(1)
        assert await asyncio.gather(*polls) == [1] * 1000
        assert asyncio.get_running_loop().time() < 30.6
        assert register.read_count <= 1000 + 32

    run_in_virtual_time(run_scenario())


@pytest.mark.parametrize("delay_seconds", [0.0, 0.004, 0.009, 0.012, 0.02])
def test_waiter_never_gets_a_value_older_than_the_one_that_it_knows(delay_seconds):
    async def run_scenario():
        register = WatchedRegister()
        register.start_poll(0)
        await asyncio.sleep(0.5)
        register.write_value(1)
        await asyncio.sleep(delay_seconds)
        register.value = 2  # This gateway's watch lags behind the one at which the client saw the value.
        assert await register.start_poll(2, timeout_seconds=5) == 2
        assert asyncio.get_running_loop().time() > 5

    run_in_virtual_time(run_scenario())


def test_change_without_a_write_and_an_error_both_end_the_wait():
    async def run_scenario():
        register = WatchedRegister()
        poll = register.start_poll(0)
        await asyncio.sleep(0.5)
        register.value = 1
        assert await poll == 1
        poll = register.start_poll(1)
        await asyncio.sleep(0.5)
        register.value = ConnectionError()
        with pytest.raises(ConnectionError):
            await poll
        assert asyncio.get_running_loop().time() < 3

    run_in_virtual_time(run_scenario())


def test_shared_read_does_not_return_the_successor_of_an_expected_case(monkeypatch):
    def create_case(status, identity):
        return Mock(case_id="case", status=status, format_identity=lambda: identity)

    async def poll_case_twice():
        register, polls = WatchedRegister(), []
        register.write_value(create_case(CaseStatus.QUEUED, "case original"))
        gateway = SimpleNamespace(long_polls=register.polls, find_case=lambda *_: register.read_value())
        request = SimpleNamespace(path="/case", transport=object())
        PRINCIPAL.set(SCOPE_PRINCIPALS["read"])
        for expected in ("", "case original"):  # The shared read runs in the first request's context.
            state.EXPECTED_CASE.set(expected)
            polls.append(asyncio.create_task(cases.get_case(gateway, request, "grid", "case", wait=60)))
            await asyncio.sleep(0.1)
        register.write_value(successor := create_case(CaseStatus.PUBLISHED, "case successor"))
        assert await polls[0] is successor
        with pytest.raises(NotFoundError, match="was deleted"):
            await polls[1]

    for module in (cases, state):
        monkeypatch.setattr(module, "describe_case", lambda case: case)
    run_in_virtual_time(poll_case_twice())
