import asyncio
from contextlib import AsyncExitStack
from types import SimpleNamespace

import pytest

from tdopf.service.errors import HttpError
from tdopf.service.limits import Quota
from tdopf.service.result_reader import ResultReader


class RecordingCatalog:
    def __init__(self):
        self.read_cases = []

    async def read_result_manifest(self, case):
        return SimpleNamespace(files={"nodes.parquet": SimpleNamespace(size=60)})

    async def read_result_file(self, case, file_name):
        self.read_cases.append(case)
        return case.encode()


def test_concurrent_downloads_of_one_file_share_a_read_and_a_reservation():
    async def run_scenario():
        reader = ResultReader(catalog, None, Quota("max_download_bytes", 100))
        async with AsyncExitStack() as downloads:
            for _ in range(200):
                assert await downloads.enter_async_context(reader.open_file("first", "nodes.parquet")) == b"first"
            with pytest.raises(HttpError, match="max_download_bytes"):
                await downloads.enter_async_context(reader.open_file("second", "nodes.parquet"))
        async with reader.open_file("second", "nodes.parquet") as data:
            assert data == b"second"

    catalog = RecordingCatalog()
    asyncio.run(run_scenario())
    assert catalog.read_cases == ["first", "second"]
