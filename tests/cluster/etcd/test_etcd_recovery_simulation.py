"""The start rules against a model of Raft with crashes, partitions and damaged disks."""

import copy
import itertools
import random
from contextlib import suppress
from dataclasses import dataclass, field

import pytest

from tdopf.cluster.etcd.recovery_plan import (
    Assurance,
    MemberDisk,
    RecoveryBlockedError,
    StartMode,
    count_token_holders,
    plan_recovery,
)
from tdopf.cluster.etcd.wal import LogPosition


class WriteLostError(Exception):
    pass


@dataclass
class Disk:
    log: list = field(default_factory=lambda: [(1, ("bootstrap", None))])  # Pairs of a term and a unique value.
    term: int = 1
    has_voted: bool = False
    is_emptied: bool = False  # By its supervisor, after a barrier write.
    tokens: dict = field(default_factory=dict)  # By the holder's name.
    commit_index: int = 0  # When the tokens were left.

    @property
    def position(self):
        return LogPosition(self.log[-1][0], len(self.log)) if self.log else LogPosition(0, 0)


@dataclass
class Member:
    name: str
    disk: Disk = field(default_factory=Disk)
    backup: Disk = field(default_factory=Disk)
    is_running: bool = True
    is_leader: bool = False
    has_evidence: bool = True
    is_damaged: bool = False
    held_tokens: dict = field(default_factory=dict)  # By the stopped member's name.


class Simulation:
    """Each step involves a random subset of the members, which stands for any partition or pause."""

    recognizes_copies = False

    def __init__(self, seed, member_count, max_damaged_count, max_absent_count, assurance=Assurance.NONE):
        self.random = random.Random(seed)
        self.members = {str(index): Member(str(index)) for index in range(member_count)}
        self.majority = member_count // 2 + 1
        self.max_damaged_count, self.max_absent_count, self.assurance = max_damaged_count, max_absent_count, assurance
        self.acknowledged = []
        self.values = itertools.count()
        self.recovery_counts = {"all": 0, "some": 0}

    def run(self, step_count):
        steps = [self.elect, self.write, self.crash, self.copy_disk, self.damage_disk, self.restart, self.recover]
        for step in self.random.choices(steps, [4, 6, 2, 2, 2, 4, 2], k=step_count):
            step(self.random.choice(list(self.members.values())))

    def choose_peers(self, member):
        others = [other for other in self.members.values() if other.is_running and other is not member]
        return [other for other in others if self.random.random() < 0.7]

    def elect(self, candidate):
        term = candidate.disk.term + 1
        voters = [
            peer
            for peer in self.choose_peers(candidate)
            if (peer.disk.term, peer.disk.has_voted) < (term, True) and peer.disk.position <= candidate.disk.position
        ]
        if candidate.is_running and candidate.disk.log:
            for voter in (candidate, *voters):
                voter.disk.term, voter.disk.has_voted, voter.is_leader = term, True, False
            candidate.is_leader = len(voters) + 1 >= self.majority

    def write(self, leader, rejoining_name=None):
        """Return whether the write was acknowledged."""
        if not leader.is_leader:
            return False
        log, term = leader.disk.log, leader.disk.term
        log.append((term, (next(self.values), rejoining_name)))
        followers = [peer for peer in self.choose_peers(leader) if peer.disk.term <= term]
        for follower in followers:
            # As in Raft, a follower keeps the entries whose index and term match.
            pairs = enumerate(zip(follower.disk.log, log, strict=False), 1)
            count = max((index for index, (own, new) in pairs if own[0] == new[0]), default=0)
            has_voted = follower.disk.has_voted and follower.disk.term == term
            follower.disk, follower.is_leader = Disk(follower.disk.log[:count] + log[count:], term, has_voted), False
        if len(followers) + 1 < self.majority:
            return False
        for member in (leader, *followers):
            if member.disk.log != log or log[: len(self.acknowledged)] != self.acknowledged:
                raise WriteLostError(f"acknowledged {self.acknowledged}, but a serving member has {member.disk.log}")
            member.has_evidence, member.is_damaged = True, False
        self.acknowledged = list(log)
        return True

    def crash(self, member):
        """End the process, its host, or every host."""
        is_total = self.random.random() < 0.3
        for victim in self.members.values() if is_total else [member]:
            victim.is_running = victim.is_leader = False
            victim.has_evidence &= not is_total and self.random.random() < 0.5

    def copy_disk(self, member):
        if member.disk.log or member.disk.is_emptied:
            member.backup = copy.deepcopy(member.disk)

    def damage_disk(self, member):
        if sum(other.is_damaged for other in self.members.values() if other is not member) < self.max_damaged_count:
            member.disk = copy.deepcopy(member.backup) if self.random.random() < 0.8 else Disk([], 0)
            member.is_running = member.is_leader = member.has_evidence = False
            member.is_damaged = True

    def restart(self, member):
        """Resume on evidence, or rejoin after a write of the others."""
        if member.has_evidence:
            member.is_running = True
        elif not member.is_running and any(self.write(each, member.name) for each in self.members.values()):
            if not member.disk.log or self.random.random() < 0.2:
                member.disk = Disk([], 0, is_emptied=True)
            # It votes before it has caught up.
            member.is_running, member.is_damaged = True, False

    def recover(self, _):
        absent_count = self.random.randint(0, self.max_absent_count)
        self.recover_members(self.random.sample(list(self.members), len(self.members) - absent_count), self.assurance)

    def list_token_holders(self, member):
        return ()

    def recover_members(self, names, assurance):
        disks, absent_count = {}, len(self.members) - len(names)
        for name in names:
            member, disk = self.members[name], self.members[name].disk
            member.is_running = member.is_leader = member.has_evidence = False
            vote_term = max(disk.term - (not disk.has_voted), disk.position.term)
            is_copy = self.recognizes_copies and member.is_damaged
            disks[name] = MemberDisk(
                disk.position if disk.log or disk.is_emptied else None,
                vote_term=vote_term,
                is_copy=is_copy,
                token_holders=self.list_token_holders(member),
            )
        with suppress(RecoveryBlockedError):
            plan = plan_recovery(disks, absent_count, assurance)
            assert set(plan.values()) == {StartMode.RESUME}
            for name in plan:  # The coordinator may fail between two start commands.
                self.members[name].is_running = self.random.random() < 0.95
            self.recovery_counts["some" if absent_count else "all"] += 1


class TokenSimulation(Simulation):
    """Adds orderly stops, which leave restart tokens, and an operator whose statements are true."""

    checks_barrier = consumes_token = voids_with_evidence = waits_for_expiry = True

    def __init__(self, seed, member_count):
        super().__init__(seed, member_count, 1, member_count // 2)
        self.redemption_count, self.connected = 0, set(self.members)

    def run(self, step_count):
        weights = {self.serve: 10, self.partition: 2, self.elect: 0.3, self.crash: 0.05, self.restore_image: 1.5}
        weights |= {
            self.restart: 8,
            self.recover: 0.1,
            self.stop: 0.7,
            self.redeem: 3,
            self.resume: 0.2,
            self.expire: 0.05,
        }
        for step in self.random.choices(list(weights), list(weights.values()), k=step_count):
            step(self.random.choice(list(self.members.values())))
            for member in self.members.values():
                if member.is_running:
                    member.disk.tokens = {}
                if not member.has_evidence and self.voids_with_evidence:
                    member.held_tokens.clear()

    def choose_peers(self, member):
        peers = [each for each in self.members.values() if each.is_running and each is not member]
        return [peer for peer in peers if {member.name, peer.name} <= self.connected or self.random.random() < 0.1]

    def partition(self, _):
        count = self.random.choice([self.majority, self.majority, len(self.members)])
        self.connected = set(self.random.sample(list(self.members), count))

    def serve(self, member):
        if not any(map(self.write, self.members.values())):
            self.elect(member)
            self.write(member)

    def restore_image(self, member):
        if member.backup.tokens:
            self.damage_disk(member)
            self.partition(member)
            self.redeem(member)
            self.serve(member)

    def stop(self, member):
        holders = [peer for peer in self.choose_peers(member) if peer.has_evidence]
        holder_count, token = count_token_holders(len(self.members)), next(self.values)
        if member.has_evidence and len(holders) >= holder_count:
            for holder in holders:
                holder.held_tokens[member.name] = token
            member.disk.tokens = {holder.name: token for holder in self.random.sample(holders, holder_count)}
            pairs = zip(member.disk.log, self.acknowledged, strict=False)
            member.disk.commit_index = sum(own == committed for own, committed in pairs)
            self.copy_disk(member)
        member.is_running = member.is_leader = member.has_evidence = False
        self.partition(member)
        self.random.choice([self.restart, self.redeem, self.resume, self.serve])(member)

    def redeem(self, member):
        disk, redeemed_count = member.disk, 0
        for holder in [] if member.is_running else self.choose_peers(member):
            has_barrier = any(name == member.name for _, (_, name) in holder.disk.log[disk.commit_index :])
            is_held = holder.name in disk.tokens and holder.held_tokens.get(member.name) == disk.tokens[holder.name]
            if is_held and holder.has_evidence and not (has_barrier and self.checks_barrier):
                redeemed_count += 1
                if self.consumes_token:
                    del holder.held_tokens[member.name]
        if 0 < redeemed_count == len(disk.tokens):
            member.is_running = member.has_evidence = True
            self.redemption_count += 1

    def expire(self, member):
        for holder in self.members.values():
            holder.held_tokens.pop(member.name, None)
        member.disk.tokens = {}

    def resume(self, _):
        names = self.random.sample(list(self.members), self.majority)
        if not any(each.is_damaged and (each.is_running or each.name in names) for each in self.members.values()):
            self.recover_members(names, Assurance.DISKS_ARE_CURRENT)

    def list_token_holders(self, member):
        return tuple(member.disk.tokens) if self.waits_for_expiry else ()


@pytest.mark.parametrize("member_count", [3, 4, 5])
def test_restart_tokens_lose_no_write_to_an_image_of_a_stopped_member(member_count):
    simulations = [TokenSimulation(seed, member_count) for seed in range(500)]
    for simulation in simulations:
        simulation.run(300)
    assert sum(simulation.redemption_count for simulation in simulations) > 100


@pytest.mark.parametrize("member_count", range(2, 8))
def test_every_majority_without_the_stopped_member_includes_a_token_holder(member_count):
    peers = range(1, member_count)
    for holders in itertools.combinations(peers, count_token_holders(member_count)):
        assert all(set(holders) & set(quorum) for quorum in itertools.combinations(peers, member_count // 2 + 1))


@pytest.mark.parametrize("rule", ["checks_barrier", "consumes_token", "voids_with_evidence", "waits_for_expiry"])
def test_simulation_finds_the_loss_that_each_rule_of_the_restart_tokens_prevents(rule):
    with pytest.raises(WriteLostError):
        for seed in range(2000):
            simulation = TokenSimulation(seed, 3)
            setattr(simulation, rule, False)
            simulation.run(300)


@pytest.mark.parametrize("member_count", [3, 5])
def test_bare_majority_loses_no_write_if_every_old_disk_is_recognized(member_count):
    partial_recovery_count = 0
    for seed in range(200):
        simulation = Simulation(seed, member_count, 1, member_count // 2, Assurance.NO_DISK_IMAGES)
        simulation.recognizes_copies = True
        simulation.run(300)
        partial_recovery_count += simulation.recovery_counts["some"]
    assert partial_recovery_count > 200


@pytest.mark.parametrize(
    ("member_count", "max_damaged_count", "max_absent_count"), [(3, 1, 1), (5, 1, 2), (5, 2, 0), (7, 1, 3), (7, 3, 0)]
)
def test_no_acknowledged_write_is_lost(member_count, max_damaged_count, max_absent_count):
    write_count = partial_recovery_count = 0
    for seed in range(200):
        simulation = Simulation(seed, member_count, max_damaged_count, max_absent_count)
        simulation.run(300)
        write_count += len(simulation.acknowledged)
        partial_recovery_count += simulation.recovery_counts["some"]
    assert write_count > 400
    assert (partial_recovery_count > 0) == (member_count > 3 and max_absent_count > 0)


@pytest.mark.parametrize("member_count", [5, 7])
def test_any_minority_of_recognized_copies_loses_no_write_whoever_is_absent(member_count):
    partial_recovery_count = 0
    for seed in range(200):
        simulation = Simulation(seed, member_count, member_count // 2, member_count // 2)
        simulation.recognizes_copies = True
        simulation.run(300)
        partial_recovery_count += simulation.recovery_counts["some"]
    assert partial_recovery_count > 0


def test_simulation_finds_the_loss_that_a_rejoin_without_a_barrier_causes():
    class SimulationWithoutBarrier(Simulation):
        def restart(self, member):
            member.is_running = True

    with pytest.raises(WriteLostError):
        for seed in range(200):
            SimulationWithoutBarrier(seed, 3, 1, 0).run(300)


def test_simulation_finds_the_loss_that_a_false_assurance_causes():
    with pytest.raises(WriteLostError):
        for seed in range(200):
            Simulation(seed, 3, 1, 1, Assurance.DISKS_ARE_CURRENT).run(300)


@pytest.mark.parametrize("member_count", [3, 5, 7])
def test_every_possible_quorum_holds_the_write_whoever_is_absent_or_old(member_count):
    """Absent members may be running, and a member without the write may have any older log."""
    majority, names = member_count // 2 + 1, [str(index) for index in range(member_count)]
    writers = set(names[:majority])
    for old, absent_count, is_reversed in itertools.product(names, range(1, majority), (False, True)):
        holders = writers - {old}
        indices = {name: 99 if name in holders else int(name) * (-1) ** is_reversed for name in names}
        for absent in itertools.combinations(names, absent_count):
            disks = {name: MemberDisk(LogPosition(1, indices[name])) for name in names if name not in absent}
            if len(disks) > majority:
                voters = [*plan_recovery(disks, absent_count), *absent]
                assert all(holders.intersection(quorum) for quorum in itertools.combinations(voters, majority))
            else:
                with pytest.raises(RecoveryBlockedError) as blocked:
                    plan_recovery(disks, absent_count)
                assert blocked.value.required_assurance is Assurance.DISKS_ARE_CURRENT


def test_term_that_an_absent_member_may_have_won_is_not_reused():
    disks = {name: MemberDisk(LogPosition(2, 9), vote_term=2) for name in "abc"}
    assert set(plan_recovery(disks | {"d": MemberDisk(LogPosition(2, 8), vote_term=2)}, 1)) == set("abc")
    with pytest.raises(RecoveryBlockedError, match="may have won an election"):
        plan_recovery(disks | {"d": MemberDisk(LogPosition(2, 8), vote_term=3)}, 1)
