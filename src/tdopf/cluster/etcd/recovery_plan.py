"""Which etcd members start after the quorum was lost, as pure functions.

docs/design/etcd-safety.md has the argument.
"""

import random
from collections.abc import Collection, Mapping
from enum import IntEnum, StrEnum

import msgspec
from msgspec.structs import replace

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
    NO_DISK_IMAGES = 1  # Every old copy is recognized as a copy.
    DISKS_ARE_CURRENT = 2  # No running host's directory is an old copy, and no former machine runs.
    LOSS_IS_ACCEPTED = 3


# Of a member whose supervisor emptied its directory after a barrier write, and that has stored no entry since.
EMPTY_LOG_POSITION = LogPosition(0, 0)


class MemberDisk(msgspec.Struct, frozen=True):
    log_position: LogPosition | None  # None if the log is lost or unreadable, or belongs to a learner.
    may_bootstrap: bool = False
    # Directory version 3 made it a learner, after a majority of the others held every write, and did not finish.
    is_rejoining: bool = False
    vote_term: int = 0
    is_copy: bool = False  # The directory is known to be a copy, so it may be an old one.
    commit_index: int = 0
    has_failed: bool = False  # The log is unreadable, or etcd has lately exited on it several times in succession.
    is_witness: bool = False  # Its database is no unverified copy of another member's.
    has_foreign_voter: bool = False  # The voter is that of the host's former machine, which may be running it.
    token_holders: tuple[str, ...] = ()  # The members that may still hold this one's restart tokens.

    @property
    def has_entries(self) -> bool:
        return self.log_position not in (None, EMPTY_LOG_POSITION)


class MemberActivity(msgspec.Struct, frozen=True):
    is_running: bool  # Or about to be started.
    is_serving: bool
    is_starting: bool = False  # Running, and still within the time that it may take to serve.
    awaits_voters: bool = False  # It has lately started alone, and may lack a quorum while another member joins.


class RecoveryBlockedError(RefusedError):
    """No start is safe. It becomes possible with ``required_assurance`` or, if that is None, with more members."""

    def __init__(self, reason: str, required_assurance: Assurance | None) -> None:
        super().__init__(reason)
        self.required_assurance = required_assurance


def needs_recovery(members: list[MemberActivity], is_election_overdue: bool, absent_count: int = 0) -> bool:
    if any(member.is_serving or (member.awaits_voters and not is_election_overdue) for member in members):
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
    have the newest log. After an accepted loss, one member starts, and must become the only voter.
    """
    member_count = len(disks) + absent_count
    majority = compute_majority(member_count)
    if len(disks) < majority:
        raise RecoveryBlockedError(f"only {len(disks)} of {member_count} etcd members are reachable", None)
    disks = _exclude_failed_logs(disks, majority, assurance)
    logs = {name: disk.log_position for name, disk in disks.items() if disk.log_position is not None}
    if len(logs) < majority or not any(disk.has_entries for disk in disks.values()):
        return _plan_without_majority_of_logs(disks, absent_count, assurance)
    ranking = sorted(logs, key=lambda name: (logs[name], disks[name].vote_term), reverse=True)
    ranking = _exclude_foreign_voters(ranking, disks, majority, assurance)
    started = ranking[: max(majority, sum(logs[name] == logs[ranking[0]] for name in ranking))]
    # While a member is being added, the voters are one fewer, and their quorum can omit one of the started members.
    is_growing = member_count % 2 == 0 and member_count > 2
    if is_growing and logs[started[0]] != logs[started[1]] and assurance < Assurance.DISKS_ARE_CURRENT:
        reason = f"only {started[0]} has the newest log, and {member_count} etcd members may still have one voter fewer"
        raise RecoveryBlockedError(reason, Assurance.DISKS_ARE_CURRENT)
    if absent_count and assurance < Assurance.DISKS_ARE_CURRENT:
        copies = [name for name in logs if disks[name].is_copy or disks[name].has_foreign_voter]
        old_count = max(len(copies), int(assurance < Assurance.NO_DISK_IMAGES))
        if len(logs) - old_count < majority:
            old_disks = f"the copied directories of {', '.join(copies)}" if copies else "one old disk"
            reason = f"the {len(logs)} reachable logs of {member_count} etcd members cannot outvote {old_disks}"
            raise RecoveryBlockedError(reason, Assurance.DISKS_ARE_CURRENT)
        # An absent member may have won a term with a vote that an old disk has forgotten. That term must not be reused.
        if old_count and max(disks[name].vote_term for name in started) < max(disks[name].vote_term for name in logs):
            reason = "an unreachable etcd member may have won an election that the newest logs do not record"
            raise RecoveryBlockedError(reason, Assurance.DISKS_ARE_CURRENT)
    if assurance < Assurance.LOSS_IS_ACCEPTED and (holders := list_absent_token_holders(disks)):
        reason = f"{', '.join(holders)} may still hold a restart token, with which an image of a disk could vote"
        raise RecoveryBlockedError(reason, Assurance.LOSS_IS_ACCEPTED)
    return dict.fromkeys(started, StartMode.RESUME)


def list_absent_token_holders(disks: Mapping[str, MemberDisk]) -> list[str]:
    """Return the holders of the restart tokens that a recovery among ``disks`` would leave redeemable."""
    unreached = [disk.token_holders for disk in disks.values() if disks.keys().isdisjoint(disk.token_holders)]
    return sorted(set().union(*unreached))


def count_token_holders(member_count: int) -> int:
    """Return how many other members it takes for every majority without the stopping one to include one of them."""
    return compute_majority(member_count) - 1


def exclude_abandoned_logs(
    disks: Mapping[str, MemberDisk], conflicts: Collection[tuple[str, str]], member_count: int, assurance: Assurance
) -> dict[str, MemberDisk]:
    """Count a log as lost if a majority has committed other entries, as it has after a recovery that lost writes.

    Each of ``conflicts`` is two members with different committed entries at one index. Their ranks are not comparable.
    """
    rivals = {name: {other for pair in conflicts if name in pair for other in pair} - {name} for name in disks}
    abandoned = {name for name in disks if len(rivals[name]) >= compute_majority(member_count)}
    for name in sorted(disks, key=lambda name: disks[name].log_position or EMPTY_LOG_POSITION, reverse=True):
        if name not in abandoned and (remaining := rivals[name] - abandoned):
            if assurance < Assurance.LOSS_IS_ACCEPTED:
                names = " and ".join(sorted({name, *remaining}))
                reason = f"{names} have committed different entries, and no majority shows which history is current"
                raise RecoveryBlockedError(reason, Assurance.LOSS_IS_ACCEPTED)
            abandoned |= remaining
    return {name: replace(disk, log_position=None) if name in abandoned else disk for name, disk in disks.items()}


def _exclude_foreign_voters(
    ranking: list[str], disks: Mapping[str, MemberDisk], majority: int, assurance: Assurance
) -> list[str]:
    """Start no voter that a former machine may be running. Only the operator knows that it is off."""
    own = [name for name in ranking if not disks[name].has_foreign_voter]
    if len(own) >= majority and disks[own[0]].log_position == disks[ranking[0]].log_position:
        return own
    if assurance < Assurance.DISKS_ARE_CURRENT:
        names = ", ".join(name for name in ranking if name not in own)
        reason = f"a copied log is needed, and the former machine of {names} may still vote with it: power that off"
        raise RecoveryBlockedError(reason, Assurance.DISKS_ARE_CURRENT)
    return ranking


def _exclude_failed_logs(
    disks: Mapping[str, MemberDisk], majority: int, assurance: Assurance
) -> Mapping[str, MemberDisk]:
    """Count a log on which etcd fails as a lost one. If a majority fails, the cause is not their logs."""
    failed = {name: disk for name, disk in disks.items() if disk.has_failed}
    other_logs = [disk.log_position for disk in disks.values() if disk.log_position and not disk.has_failed]
    if len(failed) >= majority or max(other_logs, default=EMPTY_LOG_POSITION) == EMPTY_LOG_POSITION:
        return disks
    for name, disk in failed.items():
        is_needed = disk.log_position and max(other_logs) < LogPosition(disk.log_position.term, disk.commit_index)
        if is_needed and max(other_logs).log_index < disk.commit_index and assurance < Assurance.LOSS_IS_ACCEPTED:
            reason = f"etcd fails on the log of {name}, the only reachable one with committed entry {disk.commit_index}"
            raise RecoveryBlockedError(reason, Assurance.LOSS_IS_ACCEPTED)
    return {name: replace(disk, log_position=None) if name in failed else disk for name, disk in disks.items()}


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
    if not any(disk.has_entries for disk in disks.values()):
        if absent_count or assurance < Assurance.LOSS_IS_ACCEPTED:
            raise RecoveryBlockedError(reason, None if absent_count else Assurance.LOSS_IS_ACCEPTED)
        return dict.fromkeys(disks, StartMode.BOOTSTRAP)
    if absent_count or len(lost) >= majority or any(disks[name].has_foreign_voter for name in survivors):
        if assurance < Assurance.LOSS_IS_ACCEPTED:
            raise RecoveryBlockedError(reason, Assurance.LOSS_IS_ACCEPTED)
        return {max(survivors, key=lambda name: disks[name].log_position or EMPTY_LOG_POSITION): StartMode.RESUME}
    # An unfinished rejoin may have ended a member's vote. If the choice yields no quorum, the next recovery differs.
    candidates = random.sample(lost, len(lost)) + random.sample(rejoining, len(rejoining))
    empty = candidates[: majority - len(survivors)]
    return dict.fromkeys(survivors, StartMode.RESUME) | dict.fromkeys(empty, StartMode.EMPTY)
