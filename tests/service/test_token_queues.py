"""One token's backlog of views delays no other token's, and gets no other token refused."""

import asyncio
from concurrent.futures import ThreadPoolExecutor
from unittest.mock import AsyncMock

import pytest

from tdopf.service import derived_files
from tdopf.service.errors import HttpError
from tdopf.service.limits import TokenQueues
from tdopf.service.permissions import PRINCIPAL, create_principal


def test_backlog_of_one_token_takes_only_its_own_turns():
    queues, started = TokenQueues("views", max_pending_count=10, turn_count=2), []

    async def hold_turn(name, is_released):
        PRINCIPAL.set(create_principal(name, ["read"]))
        async with queues.take_turn():
            started.append(name)
            await is_released.wait()

    async def run_requests():
        is_released = asyncio.Event()
        tasks = [asyncio.create_task(hold_turn(name, is_released)) for name in ["busy"] * 10 + ["other"]]
        await asyncio.sleep(0)
        assert started == ["busy", "busy", "other"]
        with pytest.raises(HttpError, match="views of the token = 10"):
            await hold_turn("busy", is_released)
        is_released.set()
        await asyncio.gather(*tasks)
        assert len(started) == 11

    asyncio.run(run_requests())


def test_shared_derived_file_does_not_wait_in_another_tokens_queue(monkeypatch):
    queues, file_names = TokenQueues("views", max_pending_count=10, turn_count=1), []
    monkeypatch.setattr(derived_files, "derive_file", lambda name, *_: file_names.append(name) or b"table")

    async def run_requests(executor):
        cache = derived_files.DerivedFileCache(None, AsyncMock(), queues, executor)
        cache.load_sources = AsyncMock(return_value=(None, None, {}))
        PRINCIPAL.set(create_principal("busy", ["read"]))
        async with queues.take_turn():
            queued = asyncio.create_task(cache.read_file("case", "branches"))
            await asyncio.sleep(0)
            PRINCIPAL.set(create_principal("other", ["read"]))
            assert await asyncio.wait_for(cache.read_file("case", "branches"), 60) == b"table"
        assert await queued == b"table" and file_names == ["branches"]

    with ThreadPoolExecutor(1) as executor:
        asyncio.run(run_requests(executor))


def test_readers_of_one_derived_file_are_not_refused(monkeypatch):
    monkeypatch.setattr(derived_files, "derive_file", lambda *_: b"table")

    async def run_requests(executor):
        queues = TokenQueues("views", max_pending_count=10, turn_count=1)
        cache = derived_files.DerivedFileCache(None, AsyncMock(), queues, executor)
        cache.load_sources = AsyncMock(return_value=(None, None, {}))
        PRINCIPAL.set(create_principal("readers", ["read"]))
        assert await asyncio.gather(*(cache.read_file("case", "prices") for _ in range(200))) == [b"table"] * 200

    with ThreadPoolExecutor(1) as executor:
        asyncio.run(run_requests(executor))
