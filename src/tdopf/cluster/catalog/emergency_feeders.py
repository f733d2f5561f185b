"""Finds the feeders that newly exceed an emergency limit. Only a result's manifest lists all that do."""

import asyncio
from collections.abc import Sequence
from contextlib import suppress

from msgspec import Struct, json

from tdopf.cluster.catalog.records import Publication
from tdopf.cluster.storage.client import BlobClient
from tdopf.cluster.storage.messages import StorageError

_READ_TIMEOUT_SECONDS = 1.0


class _Summary(Struct):
    emergency_feeders: frozenset[str] = frozenset()


class _Manifest(Struct):
    summary: _Summary


async def list_new_emergency_feeders(
    blobs: BlobClient, names: Sequence[str], previous: Publication | None
) -> list[str]:
    """Return those ``names`` that the ``previous`` result lacks. All count as new if it cannot be read in time."""
    known_names = frozenset[str]()
    if names and previous and previous.case.result:
        with suppress(StorageError, TimeoutError):
            data = await asyncio.wait_for(blobs.get(previous.case.result), _READ_TIMEOUT_SECONDS)
            known_names = json.decode(data, type=_Manifest).summary.emergency_feeders
    return [name for name in names if name not in known_names]
