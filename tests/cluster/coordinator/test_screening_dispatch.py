"""The distribution of outages over workers that fail in scripted ways."""

import asyncio

import pytest

from tdopf.cluster.coordinator.screening.dispatch import BATCH_SIZE, dispatch_outages
from tdopf.cluster.protocol.screening import ScreeningError
from tdopf.cluster.transport.method import RemoteError, UnavailableError
from tdopf.model.contingency import Outage

OUTAGES = [Outage(False, row) for row in range(5 * BATCH_SIZE + 3)]
ERRORS = {"lost": UnavailableError("lost"), "faulty": RemoteError("ScreeningError", "outage branch.1: error")}


def run_dispatch(*workers):
    async def screen_batch(worker, outages):
        await asyncio.sleep(0.05 if worker == "lost" else 0)  # Fails after the others have emptied the queue.
        if worker in ERRORS:
            raise ERRORS[worker]
        return [outage.name for outage in outages]

    return asyncio.run(dispatch_outages(OUTAGES, lambda: list(workers), screen_batch))


@pytest.mark.parametrize("workers", [["a"], ["a", "b"], ["lost", "a"], ["faulty", "a"], ["lost", "faulty", "a"]])
def test_every_outage_is_screened_once_and_in_order(workers):
    assert run_dispatch(*workers) == [outage.name for outage in OUTAGES]


@pytest.mark.parametrize("workers", [[], ["lost"]])
def test_no_worker_is_a_transient_error(workers):
    with pytest.raises(UnavailableError):
        run_dispatch(*workers)


def test_repeated_exception_fails_the_screening():
    with pytest.raises(ScreeningError, match=r"outage branch\.1"):
        run_dispatch("faulty")
