"""The start rules against a model of Raft with membership changes, in which replaced machines keep running."""

import copy
import itertools
import random
from contextlib import suppress
from dataclasses import dataclass, field

import pytest

from tdopf.cluster.config.machines import MachineView, intersects_every_majority, select_retired
from tdopf.cluster.config.schema import compute_majority
from tdopf.cluster.etcd.recovery_plan import Assurance, MemberDisk, RecoveryBlockedError, plan_recovery
from tdopf.cluster.etcd.wal import LogPosition


class WriteLostError(Exception):
    pass


@dataclass(eq=False)
class Machine:
    host_name: str
    voter_id: tuple  # The host's name and a tag.
    log: list  # Triples of a term, a unique value and the voters from this entry on.
    term: int = 1
    has_voted: bool = False
    is_running: bool = True
    is_leader: bool = False
    has_evidence: bool = True
    generation: int = 1
    is_admitted: bool = True
    has_own_voter: bool = True
    known_generations: dict = field(default_factory=dict)

    @property
    def position(self):
        return LogPosition(self.log[-1][0], len(self.log)) if self.log else LogPosition(0, 0)

    @property
    def view(self):
        return MachineView(self.generation, self.known_generations)


class Simulation:
    """Each step reaches a random machine of a random subset of the hosts. No retired machine ever stops by itself."""

    replaces_voter = marks_foreign_logs = refuses_copied_majority = True

    def __init__(self, seed, host_count, replaced_count=None):
        self.random, self.numbers = random.Random(seed), itertools.count(2)
        self.host_names = [str(index) for index in range(host_count)]
        voters = frozenset((name, 0) for name in self.host_names)
        self.machines = [Machine(name, (name, 0), [(1, 1, voters)]) for name in self.host_names]
        self.replaced_names = self.host_names[: replaced_count or host_count // 2]
        self.acknowledged = []
        self.replacement_count = self.recovery_count = 0

    def run(self, step_count):
        steps = [self.elect, self.write, self.crash, self.add_machine, self.register, self.restart, self.recover]
        for step in self.random.choices(steps, [6, 8, 1, 0.3, 3, 5, 1], k=step_count):
            step(self.random.choice(self.machines))

    def reach_hosts(self, probability):
        names = [name for name in self.host_names if self.random.random() < probability]
        return [self.random.choice([each for each in self.machines if each.host_name == name]) for name in names]

    def reach_voters(self, sender, voters):
        peers = self.reach_hosts(0.75)
        return [peer for peer in peers if peer.is_running and peer.voter_id in voters - {sender.voter_id}]

    def elect(self, candidate):
        if candidate.is_running and candidate.log and candidate.voter_id in (voters := candidate.log[-1][2]):
            term = candidate.term + 1
            peers = self.reach_voters(candidate, voters)
            peers = [p for p in peers if (p.term, p.has_voted) < (term, True) and p.position <= candidate.position]
            for voter in (candidate, *peers):
                voter.term, voter.has_voted, voter.is_leader = term, True, False
            candidate.is_leader = len(peers) + 1 >= compute_majority(len(voters))

    def write(self, leader, change_voters=lambda voters: voters):
        """Return whether the entry was committed."""
        if not leader.is_leader:
            return False
        voters = change_voters(leader.log[-1][2])
        leader.log.append((leader.term, next(self.numbers), voters))
        followers = [peer for peer in self.reach_voters(leader, voters) if peer.term <= leader.term]
        for follower in followers:
            pairs = enumerate(zip(follower.log, leader.log, strict=False), 1)
            count = max((index for index, (own, new) in pairs if own[0] == new[0]), default=0)
            follower.has_voted &= follower.term == leader.term
            follower.log, follower.term = follower.log[:count] + leader.log[count:], leader.term
            follower.is_leader = False
        if len(followers) + (leader.voter_id in voters) < compute_majority(len(voters)):
            return False
        for machine in (leader, *followers):
            if machine.log != leader.log or machine.log[: len(self.acknowledged)] != self.acknowledged:
                raise WriteLostError(f"acknowledged {self.acknowledged}, but a serving member has {machine.log}")
            machine.has_evidence = True
        self.acknowledged = list(leader.log)
        leader.is_leader = leader.voter_id in voters
        return True

    def crash(self, machine):
        for victim in self.reach_hosts(0.9) if self.random.random() < 0.3 else [machine]:
            victim.is_running = victim.is_leader = False
            victim.has_evidence &= self.random.random() < 0.5

    def add_machine(self, former):
        """Start another machine of the host, with a copy of the directory or without a log."""
        if former.host_name in self.replaced_names:
            successor = copy.deepcopy(former)
            successor.is_running = successor.is_leader = successor.has_evidence = False
            successor.is_admitted = successor.has_own_voter = False
            successor.generation, successor.log = next(self.numbers), self.random.choice([successor.log, []])
            self.machines.append(successor)

    def replace_hosts(self):
        """End every machine's process, and give each of the replaced hosts a registered successor."""
        for machine in self.machines:
            machine.is_running = machine.is_leader = False
        for former in list(self.machines):
            self.add_machine(former)
        for machine in self.machines:
            machine.is_admitted = True

    def register(self, machine):
        peers = [peer for peer in self.reach_hosts(0.8) if peer.host_name != machine.host_name]
        for peer in peers:
            known = peer.known_generations
            known[machine.host_name] = max(known.get(machine.host_name, 0), machine.generation)
        retired = select_retired({each.host_name: each.view for each in (machine, *peers)})
        names = {peer.host_name for peer in peers if peer.is_admitted and peer.host_name not in retired}
        if machine.host_name not in retired and intersects_every_majority(self.host_names, machine.host_name, names):
            machine.is_admitted = True

    def restart(self, machine):
        if machine.has_evidence:
            machine.is_running = True
        elif machine.is_admitted and not machine.is_running:
            leader = next((each for each in self.machines if self.write(each)), None)
            machine.is_running = leader is not None and self.prepare_rejoin(machine, leader)

    def prepare_rejoin(self, machine, leader):
        own_id = machine.voter_id
        if self.replaces_voter and not machine.has_own_voter:
            own_id = (machine.host_name, machine.generation)
        if own_id not in (voters := leader.log[-1][2]):
            predecessors = {voter for voter in voters if voter[0] == machine.host_name}
            if any(tag > machine.generation for _, tag in predecessors):
                return False
            if predecessors and (len(voters) < len(self.host_names) or not self.write(leader, predecessors.__rsub__)):
                return False
            if not self.write(leader, {own_id}.__ror__):
                return False
            self.replacement_count += 1
        if own_id != machine.voter_id:
            machine.voter_id, machine.log = own_id, []
        machine.has_own_voter = True
        return True

    def recover(self, _):
        reached = {machine.host_name: machine for machine in self.reach_hosts(0.95) if machine.is_admitted}
        for name in select_retired({name: machine.view for name, machine in reached.items()}):
            del reached[name]
        disks = {}
        for name, machine in reached.items():
            machine.is_running = machine.is_leader = machine.has_evidence = False
            disks[name] = MemberDisk(
                machine.position if machine.log or machine.has_own_voter else None,
                vote_term=max(machine.term - (not machine.has_voted), machine.position.term),
                has_foreign_voter=self.marks_foreign_logs and not machine.has_own_voter,
            )
        copy_count = sum(disk.has_foreign_voter for disk in disks.values())
        starts_copies = not self.refuses_copied_majority and copy_count >= compute_majority(len(self.host_names))
        assurance = Assurance.DISKS_ARE_CURRENT if starts_copies else Assurance.NONE
        with suppress(RecoveryBlockedError):
            for name in plan_recovery(disks, len(self.host_names) - len(disks), assurance):
                reached[name].is_running = True
            self.recovery_count += 1


@pytest.mark.parametrize("host_count", [3, 5])
def test_no_acknowledged_write_is_lost_beside_running_former_machines(host_count):
    simulations = [Simulation(seed, host_count) for seed in range(200)]
    for simulation in simulations:
        simulation.run(400)
    assert sum(len(simulation.acknowledged) for simulation in simulations) > 1000
    assert sum(simulation.replacement_count for simulation in simulations) > 20
    assert sum(simulation.recovery_count for simulation in simulations) > 200


def simulate_outage(simulation):
    """Return how many entries were acknowledged after the outage."""
    simulation.run(50)
    simulation.replace_hosts()
    entry_count = len(simulation.acknowledged)
    simulation.run(350)
    return len(simulation.acknowledged) - entry_count


@pytest.mark.parametrize(("host_count", "replaced_count"), [(3, 2), (3, 3), (5, 5)])
def test_no_acknowledged_write_is_lost_when_a_majority_of_the_hosts_gets_new_machines(host_count, replaced_count):
    assert sum(simulate_outage(Simulation(seed, host_count, replaced_count)) for seed in range(300)) > 20


def test_simulation_finds_the_loss_that_starting_a_majority_of_copies_causes():
    with pytest.raises(WriteLostError):
        for seed in range(2000):
            simulation = Simulation(seed, 3, 2)
            simulation.refuses_copied_majority = False
            simulate_outage(simulation)


@pytest.mark.parametrize("rule", ["replaces_voter", "marks_foreign_logs"])
def test_simulation_finds_the_loss_that_a_shared_voter_causes(rule):
    with pytest.raises(WriteLostError):
        for seed in range(2000):
            simulation = Simulation(seed, 3)
            setattr(simulation, rule, False)
            simulation.run(400)


@pytest.mark.parametrize("host_count", [2, 3, 4, 5, 7])
def test_every_majority_discards_a_former_machine_once_its_successor_is_admitted(host_count):
    names = [str(index) for index in range(host_count)]
    for aware_names in itertools.chain(*(itertools.combinations(names[1:], count) for count in range(host_count))):
        views = {name: MachineView(1, {"0": 2} if name in aware_names else {}) for name in names}
        majorities = [each for each in itertools.combinations(names, compute_majority(host_count)) if "0" in each]
        is_discarded = all(select_retired({name: views[name] for name in each}) == {"0"} for each in majorities)
        assert intersects_every_majority(names, "0", set(aware_names)) == is_discarded


def test_machine_of_an_earlier_release_counts_until_its_host_has_a_registered_one():
    assert select_retired({"a": MachineView(5, {"a": 5}), "c": MachineView()}) == set()
    assert select_retired({"a": MachineView(5, {"a": 5, "c": 7}), "c": MachineView()}) == {"c"}


def test_recovery_that_needs_the_log_of_a_predecessors_voter_waits_for_the_operator():
    disks = {name: MemberDisk(LogPosition(2, 9)) for name in "ab"}
    assert set(plan_recovery(disks | {"c": MemberDisk(LogPosition(2, 9), has_foreign_voter=True)})) == {"a", "b"}
    disks["c"] = MemberDisk(LogPosition(2, 10), has_foreign_voter=True)
    with pytest.raises(RecoveryBlockedError, match="former machine of c"):
        plan_recovery(disks)
    assert "c" in plan_recovery(disks, assurance=Assurance.DISKS_ARE_CURRENT)


@pytest.mark.parametrize("copied_names", ["bc", "abc"])
def test_recovery_with_a_majority_of_copied_logs_waits_for_the_operator(copied_names):
    disks = {name: MemberDisk(LogPosition(2, 9), has_foreign_voter=name in copied_names) for name in "abc"}
    with pytest.raises(RecoveryBlockedError, match=f"former machine of {', '.join(copied_names)} "):
        plan_recovery(disks)
    assert set(plan_recovery(disks, assurance=Assurance.DISKS_ARE_CURRENT)) == set("abc")
