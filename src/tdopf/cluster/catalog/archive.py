"""Old case records, which are kept in blobs so that etcd's size does not grow with them.

A grid's archive continues its case keys: pages of records with disjoint key ranges, under one index. One transaction
deletes records from etcd and names the index that has them, so a reader tries etcd first and then the archive.
See journal/decisions/case-archive.md.
"""

import asyncio
import bisect
import zlib
from collections.abc import Awaitable, Callable, Set
from contextlib import suppress
from typing import NamedTuple, TypeVar

from async_lru import alru_cache
from msgspec import Struct, json
from msgspec.structs import replace

from tdopf.cluster.catalog import keys
from tdopf.cluster.catalog.checked_reads import read_checked_key
from tdopf.cluster.catalog.checksums import create_record_put
from tdopf.cluster.catalog.records import CaseRecord, ModelVersion
from tdopf.cluster.etcd.client import EtcdClient
from tdopf.cluster.etcd.messages import Compare, KeyValue
from tdopf.cluster.storage.client import BlobClient
from tdopf.cluster.storage.digest import BlobRef
from tdopf.cluster.storage.messages import BlobNotFoundError, StorageError, StorageUnavailableError

T = TypeVar("T")

# By etcd key. A study is stored at its list key, and its case key holds that list key.
Records = dict[str, CaseRecord | str]


class Page(Struct, frozen=True, tag_field="format", tag="cases/1"):
    records: Records  # In key order.


class PageEntry(NamedTuple):
    first_key: str
    last_key: str
    blob: BlobRef
    has_unexpired_cases: bool


class ArchiveIndex(Struct, frozen=True, tag_field="format", tag="archive/1"):
    pages: tuple[PageEntry, ...] = ()  # In key order.
    models: frozenset[ModelVersion] = frozenset()  # Of every archived case.
    # The indexes that the last collections replaced, newest first. An etcd log that is behind names one of them.
    predecessors: tuple[BlobRef, ...] = ()

    def find_page_index(self, key: str) -> int:
        """Return the index of the first page that does not end before ``key``."""
        return bisect.bisect_left(self.pages, key, key=lambda page: page.last_key)


class ArchiveRoot(Struct, frozen=True):
    """The value in etcd. Garbage collection changes it with every write of a finished case, archived or not."""

    index: BlobRef | None = None
    write_id: str = ""


def decode_root(item: KeyValue | None) -> ArchiveRoot:
    return json.decode(item.value, type=ArchiveRoot) if item else ArchiveRoot()


async def read_root(etcd: EtcdClient, grid: str) -> ArchiveRoot:
    return decode_root(await read_checked_key(etcd, keys.ARCHIVES + grid))


def encode_blob(value: Page | ArchiveIndex) -> bytes:
    return zlib.compress(json.encode(value), 1)


def decode_index(data: bytes) -> ArchiveIndex:
    return json.decode(zlib.decompress(data), type=ArchiveIndex)


def decode_page(data: bytes) -> Records:
    return json.decode(zlib.decompress(data), type=Page).records


async def omit_lost_blobs(blobs: BlobClient, root: ArchiveRoot, lost_blobs: Set[BlobRef]) -> ArchiveRoot:
    """A reference to a lost page would fail every list, and every new study, whose key is in that page's range."""
    if root.index in lost_blobs:
        return replace(root, index=None)
    if root.index and lost_blobs:
        index = decode_index(await blobs.get(root.index))
        pages = tuple(page for page in index.pages if page.blob not in lost_blobs)
        if pages != index.pages:
            return replace(root, index=await blobs.put(encode_blob(replace(index, pages=pages))))
    return root


class CaseArchive:
    def __init__(self, etcd: EtcdClient, blobs: BlobClient) -> None:
        self._etcd = etcd
        self._blobs = blobs
        self.read_index = alru_cache(maxsize=64)(self.fetch_index)
        self._read_page = alru_cache(maxsize=16)(self.fetch_page)

    async def fetch_index(self, ref: BlobRef | None) -> ArchiveIndex:
        return decode_index(await self._blobs.get(ref)) if ref else ArchiveIndex()

    async def fetch_page(self, ref: BlobRef) -> Records:
        return decode_page(await self._blobs.get(ref))

    async def find_case(self, index: ArchiveIndex, key: str) -> CaseRecord | None:
        pages = index.pages[index.find_page_index(key) :][:1]
        if not pages or key < pages[0].first_key:
            return None
        record = (await self._read_page(pages[0].blob)).get(key)
        return await self.find_case(index, record) if isinstance(record, str) else record

    async def read_case(self, grid: str, key: str) -> CaseRecord | None:
        return await self._query_current_index(grid, lambda index: self.find_case(index, key))

    async def read_cases(self, grid: str, start: str, end: str, limit: int) -> dict[str, CaseRecord]:
        """Return at least the first ``limit`` cases whose keys are in [``start``, ``end``)."""

        async def list_cases(index: ArchiveIndex) -> dict[str, CaseRecord]:
            cases: dict[str, CaseRecord] = {}
            for page in index.pages[index.find_page_index(start) :]:
                if len(cases) >= limit or page.first_key >= end:
                    break
                records = (await self._read_page(page.blob)).items()
                cases |= {key: case for key, case in records if start <= key < end and isinstance(case, CaseRecord)}
            return cases

        return await self._query_current_index(grid, list_cases)

    async def has_key_prefix(self, grid: str, prefix: str) -> bool:
        async def search_pages(index: ArchiveIndex) -> bool:
            pages = index.pages[index.find_page_index(prefix) :][:1]
            return bool(pages) and any(key.startswith(prefix) for key in await self._read_page(pages[0].blob))

        return await self._query_current_index(grid, search_pages)

    async def list_replaced_blobs(self, index_ref: BlobRef | None) -> set[BlobRef]:
        """Return the predecessors of an index and their pages, as far as they can be read."""
        refs = set[BlobRef]()

        async def add_pages(ref: BlobRef) -> None:
            with suppress(StorageError):
                refs.update([page.blob for page in (await self.fetch_index(ref)).pages])

        with suppress(StorageError):
            refs.update(predecessors := (await self.fetch_index(index_ref)).predecessors)
            await asyncio.gather(*map(add_pages, predecessors))
        return refs

    async def remove_lost_blobs(self, grid: str) -> None:
        """Remove the references to the index or pages of which every storage node reports that it has no copy."""
        key, lost_blobs = keys.ARCHIVES + grid, set[BlobRef]()

        async def is_readable(ref: BlobRef) -> bool:
            try:
                await self._blobs.get(ref)
            except BlobNotFoundError:
                lost_blobs.add(ref)
                return False
            except StorageError as error:
                raise StorageUnavailableError(
                    f"the loss is acknowledged, but the case archive of grid {grid} cannot be checked; "
                    f"repeat the command once every storage node runs: {error}"
                ) from error
            return True

        while (item := await read_checked_key(self._etcd, key)) and (index_ref := (root := decode_root(item)).index):
            for page in (await self.fetch_index(index_ref)).pages if await is_readable(index_ref) else ():
                await is_readable(page.blob)
            if (updated := await omit_lost_blobs(self._blobs, root, lost_blobs)) == root:
                return
            await self._etcd.transact([Compare.mod_revision(key, item.mod_revision)], [create_record_put(key, updated)])
            lost_blobs.clear()

    async def _query_current_index(self, grid: str, query: Callable[[ArchiveIndex], Awaitable[T]]) -> T:
        root = await read_root(self._etcd, grid)
        while True:
            try:
                return await query(await self.read_index(root.index))
            except StorageError:
                # A collection deletes the pages that it has replaced.
                previous, root = root, await read_root(self._etcd, grid)
                if root == previous:
                    raise
