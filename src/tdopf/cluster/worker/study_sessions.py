"""A worker's sessions of concurrent studies, within a memory budget. See journal/decisions/concurrent-studies.md.

Dropping a session is always safe: its next request fails with ``MissingStateError``, and is resent with its history.
"""

import asyncio
from collections.abc import Callable
from dataclasses import dataclass

from tdopf.cluster.catalog.records import GridId
from tdopf.cluster.protocol.tags import CaseTag
from tdopf.cluster.protocol.work import FencedError
from tdopf.cluster.transport.tasks import wait_for_event
from tdopf.cluster.worker.session import Session

# Frees the state of a study whose coordinator was lost. It exceeds any pause for a priority forecast.
EXPIRY_SECONDS = 60.0


@dataclass(slots=True)
class _Entry:
    session: Session
    used_at: float
    reserved_bytes: int = 0


class StudySessions:
    def __init__(self, create_session: Callable[[CaseTag], Session], budget_bytes: float) -> None:
        self._create_session = create_session
        self._budget_bytes = budget_bytes
        self._loop = asyncio.get_running_loop()
        # By grid and case ID. An ended session stays until it expires, and refuses late requests.
        self._entries: dict[tuple[GridId, str], _Entry] = {}
        self._memory_freed = asyncio.Event()

    def get_reserved_bytes(self) -> int:
        return sum(entry.reserved_bytes for entry in self._entries.values())

    def count_open_sessions(self) -> int:
        return sum(entry.reserved_bytes > 0 for entry in self._entries.values())

    def enter_session(self, tag: CaseTag) -> Session:
        """Return the session of ``tag``, or raise ``FencedError`` if a later claim or attempt has replaced it."""
        key = (tag.grid_id, tag.case_id)
        entry = self._entries.get(key)
        if entry is None or tag.solve_id > entry.session.tag.solve_id:
            if entry:
                self._close_entry(entry)
            entry = self._entries[key] = _Entry(self._create_session(tag), self._loop.time())
            self._loop.call_later(EXPIRY_SECONDS, self._expire_entry, key, entry)
        if tag != entry.session.tag:
            raise FencedError(f"attempt {tag} has been replaced by {entry.session.tag}")
        entry.used_at = self._loop.time()
        return entry.session

    def end_session(self, tag: CaseTag) -> None:
        self.enter_session(tag)
        self._close_entry(self._entries[tag.grid_id, tag.case_id])

    async def reserve_memory(self, session: Session, byte_count: int) -> None:
        """Wait until the studies of earlier claims leave ``byte_count`` bytes, and evict those of later claims.

        Every worker orders the claims alike and always admits the earliest, so studies cannot deadlock.
        """
        tag = session.tag
        while True:
            session.check_open()
            entry = self._entries[tag.grid_id, tag.case_id]
            entry.used_at = self._loop.time()
            holders = [(key, other) for key, other in self._entries.items() if other.reserved_bytes]
            earlier_bytes = sum(other.reserved_bytes for _, other in holders if other.session.tag.epoch < tag.epoch)
            if not earlier_bytes or earlier_bytes + entry.reserved_bytes + byte_count <= self._budget_bytes:
                break
            await wait_for_event(self._memory_freed, EXPIRY_SECONDS / 2)
        entry.reserved_bytes += byte_count
        for key, other in sorted(holders, key=lambda holder: -holder[1].session.tag.epoch):
            if other.session.tag.epoch > tag.epoch and self.get_reserved_bytes() > self._budget_bytes:
                other.session.is_evicted = True
                self._close_entry(self._entries.pop(key))

    def _expire_entry(self, key: tuple[GridId, str], entry: _Entry) -> None:
        if self._entries.get(key) is not entry:
            return
        if self._loop.time() < entry.used_at + EXPIRY_SECONDS - 1:
            self._loop.call_at(entry.used_at + EXPIRY_SECONDS, self._expire_entry, key, entry)
        else:
            self._close_entry(self._entries.pop(key))

    def _close_entry(self, entry: _Entry) -> None:
        entry.session.close()
        entry.reserved_bytes = 0
        self._memory_freed.set()
        self._memory_freed = asyncio.Event()
