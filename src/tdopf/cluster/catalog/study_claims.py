"""A study coordinator's exclusive right to solve one queued study. It ends with the coordinator's lease."""

import asyncio
from collections import Counter
from collections.abc import Container, Iterable
from dataclasses import dataclass

from msgspec import json

from tdopf.cluster.catalog import keys
from tdopf.cluster.catalog.records import Progress
from tdopf.cluster.catalog.study_keys import LAST_PROGRESS, StudyName, format_progress_key
from tdopf.cluster.etcd.client import EtcdClient
from tdopf.cluster.etcd.messages import Compare, Delete, Get, KeyValue, Operation, Put


@dataclass(frozen=True, slots=True)
class Claim:
    study: StudyName
    epoch: int  # The revision that created the claim's key.
    lease: int

    @property
    def fence(self) -> Compare:
        """The condition, for a transaction, that the claim has not ended."""
        return Compare.create_revision(self.study.claim_key, self.epoch)


def select_candidates(items: Iterable[KeyValue], lease: int, grids: Container[str]) -> list[StudyName]:
    """Return the studies to claim next, oldest first, given the ``items`` under ``keys.STUDY_QUEUE``.

    Single studies precede batches. Within each kind, the grid or batch that has the fewest claims is next. A grid
    that is not among ``grids`` is last, since it is being restored or was deleted. A claim under the caller's own
    ``lease`` stems from a delayed request, and does not count.
    """
    revisions, claimed = {}, set()
    for item in items:
        if item.key.startswith(keys.STUDY_ENTRIES):
            revisions[StudyName.from_key(item.key)] = item.create_revision
        elif item.lease != lease:
            claimed.add(StudyName.from_key(item.key))
    claim_counts = Counter((study.grid, study.batch_id) for study in claimed)
    groups: dict[tuple[str, str | None], list[StudyName]] = {}
    for study in sorted(revisions.keys() - claimed, key=lambda study: (revisions[study], study)):
        groups.setdefault((study.grid, study.batch_id), []).append(study)
    ranks = {group: (group[0] not in grids, bool(group[1]), claim_counts[group]) for group in groups}
    return groups[min(groups, key=ranks.__getitem__)] if groups else []


async def claim_study(etcd: EtcdClient, study: StudyName, owner: str, lease: int) -> Claim | None:
    """Return None if ``study`` has left the queue, or another lease has claimed it."""
    key = study.claim_key
    result = await etcd.transact(
        [Compare.create_revision(key, 0), Compare.create_revision(study.entry_key, 0, "GREATER")],
        [Put(key, owner.encode(), lease), Get(key)],
        [Get(key)],
    )
    return next((Claim(study, item.create_revision, lease) for item in result.reads[0] if item.lease == lease), None)


async def is_claim_current(etcd: EtcdClient, claim: Claim) -> bool:
    """Return whether ``claim`` has not ended, and its study is still in the queue."""
    item, entry = await asyncio.gather(etcd.get(claim.study.claim_key), etcd.get(claim.study.entry_key))
    return entry is not None and item is not None and item.create_revision == claim.epoch


async def put_study_progress(etcd: EtcdClient, claim: Claim, progress: Progress) -> None:
    await etcd.transact([claim.fence], [Put(format_progress_key(*claim.study), json.encode(progress), claim.lease)])


async def release_claim(etcd: EtcdClient, claim: Claim, final_progress: Progress | None = None) -> None:
    writes: list[Operation] = [Delete(claim.study.claim_key), Delete(format_progress_key(*claim.study))]
    if final_progress:
        writes.append(Put(format_progress_key(claim.study.grid, LAST_PROGRESS), json.encode(final_progress)))
    await etcd.transact([claim.fence], writes)
