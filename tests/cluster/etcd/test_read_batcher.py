import asyncio

import pytest

from tdopf.cluster.etcd.admission import MAX_QUEUE_LENGTH
from tdopf.cluster.etcd.messages import EtcdOverloadedError
from tdopf.cluster.etcd.read_batcher import ReadBatcher


class Register:
    """A value that a read samples when it starts, and returns once the test releases it."""

    def __init__(self):
        self.value = 1
        self.read_count = 0
        self.released = asyncio.Event()

    async def read_values(self, keys):
        value = self.value
        self.read_count += 1
        await self.released.wait()
        if isinstance(value, Exception):
            raise value
        return [value] * len(keys)


async def start_readers(batcher, count):
    readers = [asyncio.create_task(batcher.read("grid")) for _ in range(count)]
    for _ in range(5):
        await asyncio.sleep(0)
    return readers


@pytest.fixture
def register():
    return Register()


@pytest.fixture
def batcher(register):
    return ReadBatcher(register.read_values, max_delay_seconds=60)


def test_readers_share_only_a_read_that_starts_after_they_arrive(register, batcher):
    async def run_scenario():
        early_readers = await start_readers(batcher, 3)
        register.value = 2
        late_readers = await start_readers(batcher, 100) + await start_readers(batcher, 100)
        register.released.set()
        return await asyncio.gather(*early_readers, *late_readers)

    assert asyncio.run(run_scenario()) == [1] * 3 + [2] * 200
    assert register.read_count == 2


def test_cancelled_reader_does_not_cancel_the_shared_read(register, batcher):
    async def run_scenario():
        first, second = await start_readers(batcher, 2)
        first.cancel()
        register.released.set()
        return await second

    assert asyncio.run(run_scenario()) == 1


def test_failure_reaches_only_its_own_batch(register, batcher):
    async def run_scenario():
        register.value = error
        readers = await start_readers(batcher, 2)
        register.value = 3
        readers += await start_readers(batcher, 1)
        register.released.set()
        return await asyncio.gather(*readers, return_exceptions=True)

    error = ConnectionError()
    assert asyncio.run(run_scenario()) == [error, error, 3]


def test_stalled_read_does_not_block_later_readers(register):
    async def run_scenario():
        batcher = ReadBatcher(register.read_values, max_delay_seconds=0.01)
        (stalled,) = await start_readers(batcher, 1)
        register.value, register.released = 2, asyncio.Event()
        register.released.set()
        return await batcher.read("grid"), stalled.done()

    assert asyncio.run(run_scenario()) == (2, False)


def test_distinct_keys_share_one_read_up_to_a_bound():
    batches = []

    async def read_values(keys):
        batches.append(keys)
        return [-key for key in keys]

    async def run_scenario():
        batcher = ReadBatcher(read_values)
        keys = [*range(MAX_QUEUE_LENGTH + 1), 7]
        return await asyncio.gather(*map(batcher.read, keys), return_exceptions=True)

    *values, refusal, repeated = asyncio.run(run_scenario())
    assert values == [-key for key in range(MAX_QUEUE_LENGTH)]
    assert (type(refusal), repeated, len(batches)) == (EtcdOverloadedError, -7, 1)
