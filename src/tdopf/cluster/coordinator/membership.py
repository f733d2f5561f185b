"""Which nodes answer their heartbeats, which of them run this build, and the calls to workers and relays."""

import asyncio
import logging
import math
from collections import Counter, deque
from collections.abc import Callable, Iterable, Mapping, Sequence
from typing import Any
from weakref import WeakSet

from tdopf.cluster.catalog.records import GridId
from tdopf.cluster.config.schema import Address, ClusterConfig, NodeConfig, Role
from tdopf.cluster.coordinator.replication.capacities import compute_slowdowns, update_capacities
from tdopf.cluster.runtime.context import ClusterContext
from tdopf.cluster.runtime.slow_hosts import Cause, SlowHost
from tdopf.cluster.runtime.status import GET_STATUS
from tdopf.cluster.transport.method import EncodedRequest, Method, Reply, Request, RpcError, UnavailableError
from tdopf.cluster.transport.tasks import cancel_tasks, wait_for_event
from tdopf.cluster.transport.versions import BUILD_ID

logger = logging.getLogger(__name__)

# A node is probed early when a call to it fails or stays unanswered, so the periodic heartbeat can be rare.
_HEARTBEAT_INTERVAL_SECONDS = 5.0
_MAX_HEARTBEATS_PER_SECOND = 50
_EARLY_PROBES_PER_INTERVAL = 20
_HEARTBEAT_TIMEOUT_SECONDS = 3.0
_POLL_SECONDS = 0.5
_ROUND_TRIP_SAMPLE_COUNT = 4
_PROBED_ROLES = (Role.WORKER, Role.RELAY, Role.COORDINATOR, Role.STORAGE)
_SLOW_SOLVES_BEFORE_DEMOTION = 2
# If a larger fraction of the workers is slow, or raises errors, the cause is not in the workers.
_MAX_SLOW_FRACTION = 0.25
_MAX_FAULTY_FRACTION = 0.5
_FAILED_ASSIGNMENTS_BEFORE_DEMOTION = 3
_ASSIGNMENT_DEMOTION_SECONDS = 60.0  # Short, because the cause may have been an outage of the storage nodes.
_SLOW_LINK_REASON = "its host has a slow link"


class _Member:
    def __init__(self, node: NodeConfig) -> None:
        self.node = node
        self.incarnation: str | None = None
        self.build: str | None = None  # None while the node does not answer.
        self.has_missed_heartbeat = False
        self.round_trip_samples: deque[float] = deque(maxlen=_ROUND_TRIP_SAMPLE_COUNT)  # Of heartbeats, in seconds.
        self.usable_worker_count = 0  # Of a coordinator: its own count_usable_workers.
        self.calls: dict[asyncio.Future[Any], None] = {}  # Used as an ordered set.
        self._checked_calls: set[asyncio.Future[Any]] = set()
        self.is_suspected = asyncio.Event()

    def finish_call(self, call: asyncio.Future[Any]) -> None:
        self.calls.pop(call, None)
        if not call.cancelled() and call.exception():
            self.is_suspected.set()

    def check_unanswered_calls(self) -> None:
        """Suspect the node if a call has been pending since the previous check."""
        if self.calls.keys() & self._checked_calls:
            self.is_suspected.set()
        self._checked_calls = set(self.calls)


class Membership:
    """Every coordinator runs this, leader or not, so that a new leader finds its connections open."""

    def __init__(self, context: ClusterContext, host_name: str = "") -> None:
        self._context = context
        self._host_name = host_name
        self._loop = asyncio.get_running_loop()
        self._members: dict[str, _Member] = {}
        self._slow_solve_counts: dict[GridId, dict[str, int]] = {}  # The consecutive slow solves of each worker.
        self._failed_assignment_counts: Counter[str] = Counter()
        self._demoted_until: dict[str, float] = {}
        self.workers: dict[str, NodeConfig] = {}  # Every configured worker, reachable or not.
        self.reachable_workers: set[str] = set()  # A worker or relay of another build counts as unreachable.
        self.workers_without_storage: set[str] = set()  # By their last heartbeat, or an error after it.
        self.reachable_relays: dict[str, str] = {}  # The relay of each failure domain.
        self.domain_capacities: dict[str, float] = {}  # Of the failure domains that are slower than the others.
        self.changed_at = self._loop.time()
        self.change_events: WeakSet[asyncio.Event] = WeakSet()  # Each is set whenever changed_at is.
        # The failure domains that seem lost although their heartbeats have not timed out yet, and their workers.
        self.silent_domains: set[str] = set()
        self.silent_workers: frozenset[str] = frozenset()
        self.silence_listeners: dict[Callable[[], None], None] = {}  # An ordered set. Each is called after a change.
        self._slow_hosts: set[str] = set()
        self._hosts_with_slow_link: set[str] = set()  # Empty if this host is one of them.
        self._is_own_host_slow = self.is_own_link_slow = False
        self.has_storage_majority = True  # Whether a majority of any storage group answered its last heartbeat.
        self._storage_majority_changed = asyncio.Event()

    @property
    def config(self) -> ClusterConfig:
        return self._context.config

    async def monitor_nodes(self) -> None:
        """Run until cancelled: follow the configuration, and probe the nodes that take part in solves."""
        probes: dict[str, asyncio.Task[None]] = {}
        config = None
        try:
            while True:
                if config is not self._context.config:
                    config = self._context.config
                    nodes = {node.name: node for node in config.nodes if node.role in _PROBED_ROLES}
                    for name in probes.keys() - nodes.keys():
                        probes.pop(name).cancel()
                        self._members[name].build = None
                        self._mark_unreachable(self._members[name], "removed from the configuration")
                    for name, node in nodes.items():
                        self._members.setdefault(name, _Member(node)).node = node
                        if name not in probes:
                            probes[name] = asyncio.create_task(self._probe_member(self._members[name]))
                    self.workers = {node.name: node for node in config.get_nodes(Role.WORKER)}
                    self.reachable_relays = {
                        nodes[name].failure_domain: name for name in self.reachable_relays.values()
                    }
                    self._record_change()
                for member in self._members.values():
                    member.check_unanswered_calls()
                await asyncio.sleep(_POLL_SECONDS)
        finally:
            await cancel_tasks(probes.values())

    def call_node(
        self, name: str, method: Method[Request, Reply], request: Request | EncodedRequest[Request], timeout: float
    ) -> asyncio.Future[Reply]:
        """Like ``RpcClient.call``, but the call also fails as soon as the node misses a heartbeat."""
        member = self._members[name]
        if self._is_reachable(member.node):
            call = self._context.rpc.call(member.node.address, method, request, timeout=timeout)
            member.calls[call] = None
        else:
            call = self._loop.create_future()
            call.set_exception(UnavailableError(f"{name} is unreachable"))
        call.add_done_callback(member.finish_call)
        return call

    def get_address(self, name: str) -> Address:
        return self._members[name].node.address

    def get_relay(self, worker: str) -> str | None:
        return self.reachable_relays.get(self._members[worker].node.failure_domain)

    def should_yield_to_dedicated_host(self) -> bool:
        """Return whether this host has workers, and that of a live coordinator has none."""
        worker_hosts = {worker.host for worker in self.workers.values()}
        nodes = [node for node in self.list_live_nodes() if node.role is Role.COORDINATOR]
        hosts = {node.host for node in nodes if not self.is_node_silent(node.name)}
        return self._host_name in worker_hosts and not hosts <= worker_hosts

    def get_own_site(self) -> str:
        return self.config.get_host_site(self._host_name)

    def measure_site_delays(self) -> dict[str, float]:
        """Return the round trip to each other site that has answered, in seconds: its shortest recent heartbeat."""
        config, delays = self.config, dict[str, float]()
        for member in self._members.values() if config.has_several_sites else ():
            if member.build and (site := config.get_site(member.node)) != self.get_own_site():
                delays[site] = min(delays.get(site, math.inf), *member.round_trip_samples)
        return delays

    def get_incarnation(self, worker: str) -> str | None:
        """Return a value that changes when ``worker`` restarts, and so loses its state."""
        return self._members[worker].incarnation

    def has_probed_workers(self) -> bool:
        """Return whether each worker has answered or missed a heartbeat."""
        return all(self._members[name].build or self._members[name].has_missed_heartbeat for name in self.workers)

    def list_live_nodes(self) -> list[NodeConfig]:
        """Return the nodes that answered their last heartbeat, whatever their build."""
        return [member.node for member in self._members.values() if member.build]

    def is_node_silent(self, name: str) -> bool:
        return name in self._members and self._members[name].node.failure_domain in self.silent_domains

    def set_silent_domains(self, domains: set[str]) -> None:
        if domains == self.silent_domains:
            return
        if new_domains := domains - self.silent_domains:
            logger.warning("failure domains are silent", extra={"domains": sorted(new_domains)})
        self.silent_domains = domains
        self.silent_workers = frozenset(filter(self.is_node_silent, self.workers))
        for listener in list(self.silence_listeners):
            listener()

    def has_slow_link(self, name: str) -> bool:
        return name in self._members and self._members[name].node.host in self._hosts_with_slow_link

    def set_slow_hosts(self, slow_hosts: Sequence[SlowHost], own_host: str) -> None:
        """Treat the workers behind a slow link like those of a lost host, unless no others answer."""
        names = {host.name for host in slow_hosts}
        link_names = {host.name for host in slow_hosts if host.cause is Cause.LINK}
        is_own_link_slow = own_host in link_names
        link_names = set() if is_own_link_slow else link_names
        if (names, link_names, is_own_link_slow) == (
            self._slow_hosts,
            self._hosts_with_slow_link,
            self.is_own_link_slow,
        ):
            return
        logger.warning("the slow hosts have changed", extra={"faults": [host.describe_fault() for host in slow_hosts]})
        changed_names = link_names ^ self._hosts_with_slow_link
        self._slow_hosts, self._hosts_with_slow_link = names, link_names
        self._is_own_host_slow, self.is_own_link_slow = own_host in names, is_own_link_slow
        for member in self._members.values():
            if member.node.host in changed_names:
                member.is_suspected.set()
                if self._is_avoided(member):
                    self._mark_unreachable(member, _SLOW_LINK_REASON)
        for listener in list(self.silence_listeners):
            listener()

    def mark_stalled(self, worker: str) -> None:
        """Treat ``worker`` as unreachable until it answers a heartbeat."""
        self._mark_unreachable(self._members[worker], "it stalled a round that no standby could complete")
        self._members[worker].is_suspected.set()

    def suspect_storage_nodes(self, domains: set[str]) -> None:
        """Send the storage nodes of ``domains`` their next heartbeat early."""
        for member in self._members.values() if domains else ():
            if member.node.role is Role.STORAGE and member.node.failure_domain in domains:
                member.is_suspected.set()

    async def wait_for_storage_majority(self, *, is_reachable: bool) -> None:
        while self.has_storage_majority != is_reachable:
            await self._storage_majority_changed.wait()

    def find_better_coordinator(self) -> str | None:
        """Return a live coordinator that should lead instead of this one.

        More workers run its build, as happens during an upgrade, or it reaches over twice as many. Its report may be
        seconds old, so a smaller difference may be a loss that it has yet to notice. If neither holds for either of the
        two, a coordinator on a slow host yields to one that is not.
        """
        members = [member for member in self._members.values() if member.build]
        worker_counts = Counter(member.build for member in members if member.node.role is Role.WORKER)
        for member in members:
            if member.node.role is not Role.COORDINATOR or member.node.host in self._hosts_with_slow_link:
                continue
            if worker_counts[member.build] > worker_counts[BUILD_ID] or (
                member.usable_worker_count > 2 * len(self.reachable_workers) and self.has_probed_workers()
            ):
                return member.node.name
            is_equal = worker_counts[member.build] == worker_counts[BUILD_ID]
            is_equal &= 2 * member.usable_worker_count >= len(self.reachable_workers)
            if is_equal and self._is_own_host_slow and member.node.host not in self._slow_hosts:
                return member.node.name
        return None

    def count_usable_workers(self) -> int:
        """Return the workers with which this coordinator could publish."""
        return len(self.reachable_workers) if self.has_storage_majority else 0

    def get_demoted_workers(self) -> set[str]:
        return {name for name, until in self._demoted_until.items() if until > self._loop.time()}

    def record_slow_workers(self, grid: GridId, slow_workers: set[str], demotion_seconds: float) -> None:
        """Record the workers that fell behind in one solve of ``grid``, and demote those that do so repeatedly."""
        previous_counts = self._slow_solve_counts.get(grid, {})
        self._slow_solve_counts[grid] = {name: previous_counts.get(name, 0) + 1 for name in slow_workers}
        for name, count in self._slow_solve_counts[grid].items():
            if count >= _SLOW_SOLVES_BEFORE_DEMOTION:
                self._demote_worker(name, "slow", demotion_seconds, _MAX_SLOW_FRACTION)

    def record_machine_seconds(self, rounds: Iterable[Mapping[str, float]]) -> None:
        """Record one solve's reply times, by round and relay. They affect the next placement."""
        # A distant site has less work, so only the machines of one site are comparable.
        site_rounds: list[dict[str, float]] = []
        for seconds in rounds:
            by_site: dict[str, dict[str, float]] = {}
            for relay, value in seconds.items():
                by_site.setdefault(self.config.get_site(self._members[relay].node), {})[relay] = value
            site_rounds += by_site.values()
        if slowdowns := compute_slowdowns(site_rounds):
            by_domain = {self._members[relay].node.failure_domain: value for relay, value in slowdowns.items()}
            self.domain_capacities = update_capacities(self.domain_capacities, by_domain)
            if self.domain_capacities:
                logger.info("slow failure domains get fewer feeders", extra={"capacities": self.domain_capacities})

    def demote_faulty_workers(self, faulty_workers: set[str], demotion_seconds: float) -> None:
        """Demote the workers that raised an error that no other replica did."""
        for name in sorted(faulty_workers):
            self._demote_worker(name, "raised an error", demotion_seconds, _MAX_FAULTY_FRACTION)

    def record_assignment(self, worker: str, *, has_failed: bool) -> None:
        """Demote a worker that answers its heartbeats but repeatedly fails to load its feeders."""
        self._failed_assignment_counts[worker] = self._failed_assignment_counts[worker] + 1 if has_failed else 0
        if self._failed_assignment_counts[worker] >= _FAILED_ASSIGNMENTS_BEFORE_DEMOTION:
            self._demote_worker(worker, "cannot load its feeders", _ASSIGNMENT_DEMOTION_SECONDS, _MAX_FAULTY_FRACTION)

    def _update_storage_majority(self) -> None:
        missing_names = {name for name, member in self._members.items() if member.has_missed_heartbeat}
        addresses = {node.address for node in self.config.get_nodes(Role.STORAGE) if node.name not in missing_names}
        if self.has_storage_majority != bool(self.config.find_majority_groups(addresses)):
            self.has_storage_majority = not self.has_storage_majority
            self._storage_majority_changed.set()
            self._storage_majority_changed.clear()

    def _demote_worker(self, name: str, reason: str, seconds: float, max_demoted_fraction: float) -> None:
        if len(self.get_demoted_workers() | {name}) <= max_demoted_fraction * len(self.workers):
            logger.warning("demoting a worker", extra={"worker": name, "reason": reason, "seconds": seconds})
            self._demoted_until[name] = self._loop.time() + seconds
            self._record_change()

    def _record_change(self) -> None:
        self.changed_at = self._loop.time()
        for event in self.change_events:
            event.set()

    def _is_reachable(self, node: NodeConfig) -> bool:
        return node.name in self.reachable_workers or self.reachable_relays.get(node.failure_domain) == node.name

    def _is_avoided(self, member: _Member) -> bool:
        return (
            member.node.role in (Role.WORKER, Role.RELAY)
            and self.has_slow_link(member.node.name)
            and not all(map(self.has_slow_link, self.reachable_workers))
        )

    async def _probe_member(self, member: _Member) -> None:
        while True:
            member.is_suspected.clear()
            try:
                start_time = self._loop.time()
                call = self._context.rpc.call(member.node.address, GET_STATUS, None, timeout=_HEARTBEAT_TIMEOUT_SECONDS)
                status = await call
                member.round_trip_samples.append(self._loop.time() - start_time)
                member.build, member.usable_worker_count = status.build, status.details.get("usable_worker_count", 0)
                if self._is_avoided(member):
                    self._mark_unreachable(member, _SLOW_LINK_REASON)
                elif member.build == BUILD_ID:
                    self._mark_reachable(member, status.details.get("incarnation"))
                    self.workers_without_storage.discard(member.node.name)
                    if status.details.get("lacks_storage"):
                        self.workers_without_storage.add(member.node.name)
                else:
                    self._mark_unreachable(member, f"it runs build {member.build}, not {BUILD_ID}")
            except RpcError as error:
                member.build = None
                self._mark_unreachable(member, str(error))
                member.is_suspected.set()
            member.has_missed_heartbeat = member.build is None
            if member.node.role is Role.STORAGE:
                self._update_storage_majority()
            interval = max(_HEARTBEAT_INTERVAL_SECONDS, len(self.workers) / _MAX_HEARTBEATS_PER_SECOND)
            await asyncio.sleep(interval / _EARLY_PROBES_PER_INTERVAL)
            await wait_for_event(member.is_suspected, interval)

    def _mark_reachable(self, member: _Member, incarnation: str | None) -> None:
        node = member.node
        if node.role is Role.RELAY:
            self.reachable_relays.setdefault(node.failure_domain, node.name)
        elif node.role is Role.WORKER and (
            node.name not in self.reachable_workers or incarnation != member.incarnation
        ):
            self.reachable_workers.add(node.name)
            member.incarnation = incarnation
            self._record_change()

    def _mark_unreachable(self, member: _Member, reason: str) -> None:
        node = member.node
        if not self._is_reachable(node):
            return
        logger.warning("node is unreachable", extra={"peer": node.name, "reason": reason})
        if node.role is Role.RELAY:
            del self.reachable_relays[node.failure_domain]
        self.reachable_workers.discard(node.name)
        self._record_change()
        for call in member.calls:
            if not call.done():
                call.set_exception(UnavailableError(f"{node.name} is unreachable: {reason}"))
