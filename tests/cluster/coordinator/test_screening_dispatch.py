"""The distribution of shards over workers that fail in scripted ways, in virtual time."""

import asyncio
from collections import Counter

import pytest

from tdopf.cluster.coordinator.screening.dispatch import HedgingRules, ShardDispatcher
from tdopf.cluster.protocol.screening import ScreeningError
from tdopf.cluster.transport.method import RemoteError, UnavailableError
from tests.support.simulated_cluster import run_in_virtual_time

SHARD_COUNT = 6
RULES = HedgingRules(slack_seconds=0.2, first_reply_seconds=1.5)
ERRORS = {"lost": UnavailableError("lost"), "faulty": RemoteError("ScreeningError", "the screening raised KeyError")}
# The lost worker fails after the others have finished every other shard.
SECONDS = {"lost": 0.35, "paused": 1000.0, "silent": 1000.0}


def run_dispatch(*workers, shard_count=SHARD_COUNT, slow_shard=None, rules=RULES):
    """Return the dispatcher, the calls of each shard and the duration."""
    calls, outcome = Counter(), []

    async def screen_shard(worker, shard):
        calls[shard] += 1
        await asyncio.sleep(5.0 if shard == slow_shard else SECONDS.get(worker, 0.05))
        if worker in ERRORS:
            raise ERRORS[worker]
        return shard

    async def run_scenario():
        loop = asyncio.get_running_loop()
        start_time = loop.time()

        def list_workers():
            return [worker for worker in workers if worker != "silent" or loop.time() < start_time + 0.1]

        dispatcher = ShardDispatcher(shard_count, list_workers, screen_shard, rules)
        assert await dispatcher.collect_results() == list(range(shard_count))
        outcome.extend([dispatcher, calls, loop.time() - start_time])

    run_in_virtual_time(run_scenario())
    return outcome


@pytest.mark.parametrize("workers", [["a"], ["a", "b"], ["lost", "a"], ["faulty", "a"], ["lost", "faulty", "a"]])
def test_every_shard_has_one_result_in_order(workers):
    _, calls, _ = run_dispatch(*workers, rules=HedgingRules(10.0, 10.0))
    assert calls.total() == SHARD_COUNT + len(ERRORS.keys() & workers)


@pytest.mark.parametrize("workers", [[], ["lost"]])
def test_no_worker_is_a_transient_error(workers):
    with pytest.raises(UnavailableError):
        run_dispatch(*workers)


def test_repeated_exception_fails_the_screening():
    with pytest.raises(ScreeningError, match=r"^the screening raised KeyError"):
        run_dispatch("faulty")


@pytest.mark.parametrize(("shard_count", "expected_seconds"), [(SHARD_COUNT, 0.5), (1, 1.7)])
def test_shard_of_a_paused_worker_is_hedged(shard_count, expected_seconds):
    dispatcher, calls, seconds = run_dispatch("paused", "a", shard_count=shard_count)
    assert (calls[0], dispatcher.hedge_count, dispatcher.slow_workers) == (2, 1, {"paused"})
    assert seconds < expected_seconds


def test_shard_of_a_silent_worker_is_hedged_without_delay():
    assert run_dispatch("silent", "a", shard_count=1)[2] < 0.3


def test_shard_that_is_slow_everywhere_does_not_occupy_every_worker():
    dispatcher, calls, _ = run_dispatch(*"abcdefghijkl", slow_shard=0)
    assert calls[0] == 4 and not dispatcher.slow_workers
