import asyncio

import pytest

from tdopf.cluster.transport.tasks import AttemptsFailedError, gather_quorum, map_concurrently, run_hedged

pytestmark = pytest.mark.anyio


def create_futures(*outcomes):
    """Return one future per outcome: pending for None, failed for an exception, and otherwise completed."""
    futures = [asyncio.get_running_loop().create_future() for _ in outcomes]
    for future, outcome in zip(futures, outcomes, strict=True):
        if isinstance(outcome, Exception):
            future.set_exception(outcome)
        elif outcome is not None:
            future.set_result(outcome)
    return futures


def hedge_futures(futures, hedge_delay):
    return run_hedged([lambda future=future: future for future in futures], hedge_delay, (OSError,))


async def test_hedge_overtakes_and_cancels_a_stalled_attempt():
    futures = create_futures(None, "second")
    assert await hedge_futures(futures, 0.001) == "second"
    assert futures[0].cancelled()


async def test_failure_starts_the_next_attempt_without_the_hedge_delay():
    assert await hedge_futures(create_futures(OSError(), "second"), 3600) == "second"


async def test_hedging_reports_every_error():
    with pytest.raises(AttemptsFailedError, match="first; second"):
        await hedge_futures(create_futures(OSError("first"), OSError("second")), 3600)


async def test_non_retryable_error_ends_hedging():
    with pytest.raises(KeyError):
        await hedge_futures(create_futures(KeyError(), "second"), 3600)


async def test_quorum_neither_awaits_nor_cancels_the_slowest_call():
    futures = create_futures("a", None, "c")
    assert sorted(await gather_quorum(futures, 2)) == ["a", "c"]
    assert not futures[1].done()


async def test_failed_call_does_not_count_towards_a_quorum():
    with pytest.raises(TimeoutError):
        await asyncio.wait_for(gather_quorum(create_futures("a", OSError(), None), 2), 0.05)


async def test_quorum_fails_once_it_is_unattainable():
    with pytest.raises(AttemptsFailedError):
        await gather_quorum(create_futures(OSError(), None, OSError()), 2)


async def test_concurrent_map_keeps_order_and_limit():
    running, peak_count = set(), 0

    async def square_number(number):
        nonlocal peak_count
        running.add(number)
        peak_count = max(peak_count, len(running))
        await asyncio.sleep(0.001 * (number % 3))
        running.remove(number)
        return number**2

    assert await map_concurrently(square_number, range(20), 4) == [number**2 for number in range(20)]
    assert peak_count == 4
