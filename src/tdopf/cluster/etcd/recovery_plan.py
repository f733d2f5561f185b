"""Which etcd members start after the quorum was lost, as pure functions. docs/etcd-safety.md has the argument."""

import random
from collections.abc import Mapping
from enum import IntEnum, StrEnum

import msgspec

from tdopf.cluster.config.schema import compute_majority
from tdopf.cluster.etcd.wal import LogPosition
from tdopf.cluster.transport.method import RefusedError


class StartMode(StrEnum):
    RESUME = "resume"  # On the member's own directory.
    EMPTY = "empty"  # With its identity and no log: it can vote for a member that has one, but cannot campaign.
    BOOTSTRAP = "bootstrap"  # As a founder of a new cluster.


class Assurance(IntEnum):
    """What the operator has stated, in place of evidence."""

    NONE = 0
    DISKS_ARE_CURRENT = 1  # No reachable member's directory is an old copy.
    LOSS_IS_ACCEPTED = 2


class MemberDisk(msgspec.Struct, frozen=True):
    log_position: LogPosition | None  # None if the directory is empty or belongs to an unfinished rejoin.
    may_bootstrap: bool = False
    is_rejoining: bool = False  # It discarded its log only after a majority of the others held every write.
    vote_term: int = 0
    is_copy: bool = False  # The directory is known to be a copy, so it may be an old one.


class MemberActivity(msgspec.Struct, frozen=True):
    is_running: bool  # Or about to be started.
    is_serving: bool
    is_starting: bool = False  # Running, and still within the time that it may take to serve.


class RecoveryBlockedError(RefusedError):
    """No start is safe. It becomes possible with ``required_assurance`` or, if that is None, with more members."""

    def __init__(self, reason: str, required_assurance: Assurance | None) -> None:
        super().__init__(reason)
        self.required_assurance = required_assurance


def needs_recovery(members: list[MemberActivity], is_election_overdue: bool, absent_count: int = 0) -> bool:
    if any(member.is_serving for member in members):
        return False
    if sum(member.is_running for member in members) < compute_majority(len(members) + absent_count):
        return True
    return is_election_overdue and not any(member.is_starting for member in members)


def plan_recovery(
    disks: Mapping[str, MemberDisk], absent_count: int = 0, assurance: Assurance = Assurance.NONE
) -> dict[str, StartMode]:
    """Choose which of the stopped members in ``disks`` start now; the others rejoin once those serve.

    ``absent_count`` further members are unreachable, and may be running. Exactly a majority starts, with the newest
    logs, so an election needs the vote of a member that holds every acknowledged write. More start only if all of them
    have the newest log.
    """
    member_count = len(disks) + absent_count
    majority = compute_majority(member_count)
    if len(disks) < majority:
        raise RecoveryBlockedError(f"only {len(disks)} of {member_count} etcd members are reachable", None)
    logs = {name: disk.log_position for name, disk in disks.items() if disk.log_position is not None}
    if len(logs) < majority:
        return _plan_without_majority_of_logs(disks, absent_count, assurance)
    ranking = sorted(logs, key=lambda name: (logs[name], disks[name].vote_term), reverse=True)
    started = ranking[: max(majority, sum(position == logs[ranking[0]] for position in logs.values()))]
    if absent_count and assurance < Assurance.DISKS_ARE_CURRENT:
        copies = [name for name in logs if disks[name].is_copy]
        if len(logs) - max(len(copies), 1) < majority:
            old_disks = f"the copied directories of {', '.join(copies)}" if copies else "one old disk"
            reason = f"the {len(logs)} reachable logs of {member_count} etcd members cannot outvote {old_disks}"
            raise RecoveryBlockedError(reason, Assurance.DISKS_ARE_CURRENT)
        # An absent member may have won a term with a vote that an old disk has forgotten. That term must not be reused.
        if max(disks[name].vote_term for name in started) < max(disks[name].vote_term for name in logs):
            reason = "an unreachable etcd member may have won an election that the newest logs do not record"
            raise RecoveryBlockedError(reason, Assurance.DISKS_ARE_CURRENT)
    return dict.fromkeys(started, StartMode.RESUME)


def _plan_without_majority_of_logs(
    disks: Mapping[str, MemberDisk], absent_count: int, assurance: Assurance
) -> dict[str, StartMode]:
    if not absent_count and all(disk.may_bootstrap for disk in disks.values()):
        return dict.fromkeys(disks, StartMode.BOOTSTRAP)
    member_count = len(disks) + absent_count
    majority = compute_majority(member_count)
    survivors = [name for name, disk in disks.items() if disk.log_position is not None]
    rejoining = [name for name, disk in disks.items() if disk.is_rejoining]
    lost = [name for name in disks if name not in survivors and name not in rejoining]
    reason = f"only {len(survivors)} of {member_count} etcd members have a log, so writes may have been lost"
    if not survivors:
        raise RecoveryBlockedError(reason, None)
    if (absent_count or len(lost) >= majority) and assurance < Assurance.LOSS_IS_ACCEPTED:
        raise RecoveryBlockedError(reason, Assurance.LOSS_IS_ACCEPTED)
    # An unfinished rejoin may have ended a member's vote. If the choice yields no quorum, the next recovery differs.
    candidates = random.sample(lost, len(lost)) + random.sample(rejoining, len(rejoining))
    empty = candidates[: majority - len(survivors)]
    return dict.fromkeys(survivors, StartMode.RESUME) | dict.fromkeys(empty, StartMode.EMPTY)
