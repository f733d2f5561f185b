"""The faults of a campaign. Each is a context manager that takes the deployment and the host to affect."""

import itertools
import random
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager, ExitStack, contextmanager
from dataclasses import dataclass
from functools import partial

from tdopf.client import Client
from tdopf.cluster.config.schema import Role
from testbed import sites
from testbed.clocks import set_clock_error
from testbed.cluster import INFRASTRUCTURE_ROLES, transfer_etcd_leadership, wait_until
from testbed.deployment import RunningDeployment
from testbed.history.workloads import PROGRESS_TIMEOUT_SECONDS
from testbed.slow_disks import delay_fsyncs
from testbed.solving_cluster import suspend_nodes, suspend_processes

_NODE_FAULT_ROLES = (
    Role.COORDINATOR,
    Role.WORKER,
    Role.GATEWAY,
    Role.WORKER,
    Role.STORAGE,
    Role.COORDINATOR,
    Role.ETCD,
)
_NODE_PAUSE_SECONDS = 3.0  # Longer than a leader's lease.
_NODE_FAULT_GAP_SECONDS = 1.0


@dataclass
class Fault:
    """An injected fault, which was in effect between the Unix times ``started`` and ``ended``."""

    name: str
    url: str  # Of the affected host's gateway.
    started: float
    ended: float
    # Of a second host with a slow disk or link: "disk" or "link", and what ``observe_slow_host`` has seen.
    slow_resource: str | None = None
    slow_host_outcomes: frozenset[str] = frozenset()
    witness_blob_count: int = 0  # At the end of a site's fault.


def _list_peers(deployment: RunningDeployment, host_name: str) -> list[str]:
    return [host.name for host in deployment.config.hosts if host.name != host_name]


def isolate_host(deployment: RunningDeployment, host_name: str) -> AbstractContextManager[None]:
    return deployment.network.cut_links((host_name, peer) for peer in _list_peers(deployment, host_name))


def cut_link(deployment: RunningDeployment, host_name: str) -> AbstractContextManager[None]:
    """Separate the host from one other, preferably a coordinator's. The third host reaches both."""
    coordinator_hosts = {node.host for node in deployment.config.get_nodes(Role.COORDINATOR)}
    peer = max(_list_peers(deployment, host_name), key=lambda name: name in coordinator_hosts)
    return deployment.network.cut_links([(host_name, peer)])


def isolate_all_hosts(deployment: RunningDeployment, _host_name: str) -> AbstractContextManager[None]:
    return deployment.network.cut_links(itertools.combinations(deployment.network.addresses, 2))


def pause_host(deployment: RunningDeployment, host_name: str) -> AbstractContextManager[None]:
    return suspend_processes(deployment.get_host(host_name).list_processes())


@contextmanager
def erase_host(deployment: RunningDeployment, host_name: str) -> Iterator[None]:
    """Kill the host, and restart it without its etcd and storage data."""
    host = deployment.get_host(host_name)
    host.kill_all()
    for node in deployment.config.get_host_nodes(host_name):
        if node.role in INFRASTRUCTURE_ROLES:
            host.erase_disk(node.name)
    yield
    deployment.start_host(host_name)


@contextmanager
def kill_host(deployment: RunningDeployment, host_name: str) -> Iterator[None]:
    """As in a power loss, no connection is closed. The host starts again with its data."""
    with isolate_host(deployment, host_name):
        deployment.get_host(host_name).kill_all()
        yield
    deployment.start_host(host_name)


@contextmanager
def disturb_nodes(deployment: RunningDeployment, host_name: str) -> Iterator[None]:
    """Kill and pause nodes of every role and host, one after another. The block ends after the last of them."""
    nodes = {
        role: itertools.cycle(sorted(deployment.config.get_nodes(role), key=lambda node: node.host != host_name))
        for role in _NODE_FAULT_ROLES
    }

    def inject_faults() -> None:
        for index, role in enumerate(2 * _NODE_FAULT_ROLES):  # Their count is odd, so each is killed and paused.
            time.sleep(_NODE_FAULT_GAP_SECONDS)
            name = next(nodes[role]).name
            if index % 2:
                with suspend_nodes(deployment, [name]):
                    time.sleep(_NODE_PAUSE_SECONDS)
            else:
                deployment.kill_node(name)
            deployment.wait_until_ready(name, timeout=PROGRESS_TIMEOUT_SECONDS)

    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(inject_faults)
        yield
    future.result()


def isolate_site(deployment: RunningDeployment, host_name: str) -> AbstractContextManager[None]:
    return sites.isolate_site(deployment, deployment.config.get_host_site(host_name))


@contextmanager
def erase_site(deployment: RunningDeployment, host_name: str) -> Iterator[None]:
    with ExitStack() as stack:
        for name in sites.list_site_hosts(deployment, deployment.config.get_host_site(host_name)):
            stack.enter_context(erase_host(deployment, name))
        yield


@contextmanager
def kill_all_hosts(deployment: RunningDeployment, _host_name: str) -> Iterator[None]:
    names = list(deployment.network.addresses)
    for name in names:
        deployment.get_host(name).kill_all()
    yield
    for name in names:
        deployment.start_host(name)


@contextmanager
def shift_clock(deployment: RunningDeployment, host_name: str, error_seconds: float) -> Iterator[None]:
    set_clock_error(deployment.get_host(host_name), error_seconds)
    with Client(
        deployment.urls, deployment.tokens.admin, ca_file=deployment.directory.authority_certificate_path
    ) as client:
        wait_until(partial(_has_clock_problem, client), PROGRESS_TIMEOUT_SECONDS)
    yield
    set_clock_error(deployment.get_host(host_name), 0.0)


def _has_clock_problem(client: Client) -> bool:
    return any("clock" in problem for problem in client.get_health().problems)


def slow_down_disk(deployment: RunningDeployment, host_name: str) -> AbstractContextManager[None]:
    """Delay the fsyncs of the host's replicas, and of its supervisor, through which a restarted member stays slow."""
    names = [node.name for node in deployment.config.get_host_nodes(host_name) if node.role in INFRASTRUCTURE_ROLES]
    supervisor = deployment.get_host(host_name).list_processes()[0]
    return delay_fsyncs([supervisor.pid, *map(deployment.get_pid, names)], 0.15)


def slow_down_link(deployment: RunningDeployment, host_name: str) -> AbstractContextManager[None]:
    return deployment.network.limit_link(host_name, 20.0)


def choose_slow_host(deployment: RunningDeployment, excluded_name: str) -> str:
    """Return a host with a coordinator, and make its member etcd's leader. Both leaders then have to move."""
    config = deployment.config
    host_name = next(node.host for node in config.get_nodes(Role.COORDINATOR) if node.host != excluded_name)
    member = next(node for node in config.get_nodes(Role.ETCD) if node.host == host_name)
    transfer_etcd_leadership(deployment, member)
    return host_name


def observe_slow_host(deployment: RunningDeployment, host_name: str, resource: str) -> frozenset[str]:
    """Return what has become of the slow host, as a gateway of another host and its own etcd member report it."""
    config, address = deployment.config, deployment.network.addresses[host_name]
    member = next(node for node in config.get_nodes(Role.ETCD) if node.host == host_name)
    urls, ca_file = (
        [url for url in deployment.urls if f"//{address}:" not in url],
        deployment.directory.authority_certificate_path,
    )
    with Client(urls, deployment.tokens.admin, ca_file=ca_file) as client:
        health = client.get_health()
    status = deployment.run(
        lambda context: context.etcd.endpoints.post_to_member(member.address, "maintenance/status", {})
    )
    leader_hosts = {config.get_node(grid.leader).host for grid in health.grids.values() if grid}
    outcomes = {
        "named by health": resource in health.slow_resources[host_name],
        "etcd led elsewhere": status.get("leader") not in (None, status["header"]["member_id"]),
        "grids led elsewhere": bool(leader_hosts) and host_name not in leader_hosts,
    }
    return frozenset(name for name, has_occurred in outcomes.items() if has_occurred)


Injector = Callable[[RunningDeployment, str], AbstractContextManager[None]]
MINORITY_FAULTS: dict[str, Injector] = {
    "isolate_host": isolate_host,
    "cut_link": cut_link,
    "pause_host": pause_host,
    "erase_host": erase_host,
    "fast_clock": partial(shift_clock, error_seconds=86_400.0),
    "slow_clock": partial(shift_clock, error_seconds=-86_400.0),
}
# In a cluster with sites, each replaces the fault of one host with the same verb.
ERASURE_NAMES = ("erase_host", "erase_site")
SITE_FAULTS: dict[str, Injector] = {"isolate_site": isolate_site, "erase_site": erase_site}
# Further faults of a minority, for a secure scenario.
SECURE_FAULTS: dict[str, Injector] = {"kill_host": kill_host, "disturb_nodes": disturb_nodes}
MAJORITY_FAULTS: dict[str, Injector] = {"isolate_all_hosts": isolate_all_hosts, "kill_all_hosts": kill_all_hosts}
# By resource: the fault of the leader's host, which costs a majority nothing, and what slows a second host during it.
SLOW_FAULTS: dict[str, tuple[str, Injector]] = {
    "link": ("fast_clock", slow_down_link),
    "disk": ("slow_clock", slow_down_disk),
}
SLOW_HOST_OUTCOMES = frozenset({"named by health", "etcd led elsewhere", "grids led elsewhere"})


@dataclass(frozen=True)
class Scenario:
    """The hosts and the faults of one campaign."""

    host_count: int = 3
    has_sites: bool = False  # Five hosts are then two sites and a witness.
    # A key of SLOW_FAULTS, which is then the only fault. Its cycles take several times as long as another fault's.
    slow_resource: str | None = None
    # Campaigns with each ``part_index`` below ``part_count`` together inject every fault. Each begins by erasing
    # disks, so that the majorities of all its other faults depend on the refilled ones.
    part_index: int = 0
    part_count: int = 1
    # With any, the only workload is a closed loop on a secure grid. From 167, a plan is screened after publication.
    secure_bus_count: int = 0
    fault_names: tuple[str, ...] = ()  # If there are any, only these are injected, in this order.

    @property
    def is_secure(self) -> bool:
        return self.secure_bus_count > 0

    def select_faults(self) -> dict[str, Injector]:
        if self.slow_resource:
            name, _ = SLOW_FAULTS[self.slow_resource]
            return {name: MINORITY_FAULTS[name]}
        injectors = {}
        for name, inject_fault in (
            MINORITY_FAULTS | MAJORITY_FAULTS | (SECURE_FAULTS if self.is_secure else {})
        ).items():
            site_name = name.replace("_host", "_site")
            is_replaced = self.has_sites and site_name in SITE_FAULTS
            injectors |= {site_name: SITE_FAULTS[site_name]} if is_replaced else {name: inject_fault}
        if self.fault_names:
            return {name: injectors[name] for name in self.fault_names}
        part_names = {*list(injectors)[self.part_index :: self.part_count], *ERASURE_NAMES}
        return {name: inject_fault for name, inject_fault in injectors.items() if name in part_names}

    def order_faults(self, generator: random.Random) -> list[tuple[str, Injector]]:
        injectors = list(self.select_faults().items())
        if not self.fault_names:
            generator.shuffle(injectors)
        return sorted(injectors, key=lambda item: self.part_count == 1 or item[0] not in ERASURE_NAMES)
