"""Two sites and a witness in network namespaces, and the loss of a site. Requires root and `ip`."""

import itertools
from collections.abc import Iterator
from contextlib import AbstractContextManager, contextmanager, nullcontext
from pathlib import Path
from typing import Any

from tdopf.cluster.config.schema import Role
from testbed.deployment import RunningDeployment, start_deployment
from testbed.link_delays import delay_links
from testbed.network import create_network

SITES = {"east": ["a", "b"], "west": ["c", "d"]}
WITNESS_NAME = "e"
HOST_NAMES = "abcde"


@contextmanager
def start_sites(directory: Path, round_trip_seconds: float = 0.0, **options: Any) -> Iterator[RunningDeployment]:
    """Each two of the three sites are ``round_trip_seconds`` apart. ``options`` are those of ``start_deployment``."""
    site_pairs = itertools.combinations([*SITES.values(), [WITNESS_NAME]], 2)
    delays = {link: round_trip_seconds for pair in site_pairs for link in itertools.product(*pair)}
    with (
        create_network(HOST_NAMES) as network,
        delay_links(network, delays) if round_trip_seconds else nullcontext(),
        start_deployment(
            directory, HOST_NAMES, network=network, sites=SITES, witness_name=WITNESS_NAME, **options
        ) as deployment,
    ):
        yield deployment


def list_site_hosts(deployment: RunningDeployment, site: str) -> list[str]:
    return [host.name for host in deployment.config.hosts if host.site == site]


def list_site_urls(deployment: RunningDeployment, site: str) -> list[str]:
    addresses = [deployment.network.addresses[name] for name in list_site_hosts(deployment, site)]
    return [url for url in deployment.urls if any(f"//{address}:" in url for address in addresses)]


def count_witness_blobs(deployment: RunningDeployment) -> int:
    (node,) = [node for node in deployment.config.get_nodes(Role.STORAGE) if node.host == WITNESS_NAME]
    status = deployment.run(lambda context: context.get_node_statuses([node], timeout=60))[node.name]
    return status.details["blob_count"]


def isolate_site(deployment: RunningDeployment, site: str) -> AbstractContextManager[None]:
    """Cut the site off from every other. Its hosts still reach each other."""
    names = list_site_hosts(deployment, site)
    return deployment.network.cut_links(itertools.product(names, deployment.network.addresses.keys() - names))


@contextmanager
def kill_site(deployment: RunningDeployment, site: str) -> Iterator[None]:
    """As in a power loss, no connection is closed. The hosts start again on exit."""
    with isolate_site(deployment, site):
        for name in list_site_hosts(deployment, site):
            deployment.get_host(name).kill_all()
        yield
    for name in list_site_hosts(deployment, site):
        deployment.start_host(name)
