"""Sites: groups of hosts that can be lost together. journal/decisions/sites.md explains the witness."""

from collections import Counter
from collections.abc import Collection, Iterator, Mapping, Sequence

from msgspec import ValidationError, convert
from msgspec.structs import replace

from tdopf.cluster.config.schema import DEFAULT_SITE, ClusterConfig, HostConfig, Name, Role, compute_majority
from tdopf.model.errors import InputError


def assign_sites(
    hosts: Sequence[HostConfig], sites: Mapping[str, Collection[str]], witness_name: str | None = None
) -> list[HostConfig]:
    """Return ``hosts``, with the site under which ``sites`` lists their names. A witness defaults to its own site."""
    listed = Counter(name for names in sites.values() for name in names)
    if unknown := (listed.keys() | {witness_name}) - {None, *(host.name for host in hosts)}:
        raise InputError(f"there is no host named {', '.join(sorted(map(repr, unknown)))}")
    if repeated := [name for name, count in listed.items() if count > 1]:
        raise InputError(f"host {repeated[0]} is given a site {listed[repeated[0]]} times")
    host_sites = {witness_name: witness_name} if witness_name else {}
    for site, names in sites.items():
        try:
            host_sites |= dict.fromkeys(names, convert(site, Name))
        except ValidationError as error:
            raise InputError(f"{site!r} is not a valid name of a site: {error}") from error
    return [
        replace(host, site=host_sites.get(host.name, host.site), witness=host.witness or host.name == witness_name)
        for host in hosts
    ]


def require_sites(existing: Sequence[HostConfig], added: Sequence[HostConfig]) -> None:
    """Refuse a new host without a site, which would count as a further site, unless another host has none either."""
    names = [host.name for host in added if host.site == DEFAULT_SITE]
    sites = {host.site for host in (*existing, *added) if not host.witness} - {DEFAULT_SITE}
    if names and sites and all(host.site != DEFAULT_SITE for host in existing):
        raise InputError(f"host {names[0]} has no site, but others are in {', '.join(sorted(sites))}: use --site")


def interleave_sites(hosts: Sequence[HostConfig]) -> list[HostConfig]:
    """Order ``hosts`` so that each prefix is spread over the sites as evenly as possible."""
    counts: Counter[str] = Counter()
    ranks = {}
    for host in hosts:
        ranks[host] = counts[host.site]
        counts[host.site] += 1
    return sorted(hosts, key=ranks.__getitem__)


def find_essential_site(replica_sites: Sequence[str]) -> str | None:
    """Return the site without which the replicas, one in each of ``replica_sites``, have no majority."""
    for site, count in Counter(replica_sites).most_common(1):
        if len(replica_sites) - count < compute_majority(len(replica_sites)):
            return site
    return None


def find_site_risks(config: ClusterConfig) -> Iterator[str]:
    """Describe what the loss of each single site would stop. A cluster in one site has no such risk to remove."""
    if not config.has_several_sites:
        return
    replica_sets = {"etcd": config.get_nodes(Role.ETCD)}
    replica_sets |= {f"storage group {number}": nodes for number, nodes in config.storage_groups.items()}
    for name, nodes in replica_sets.items():
        if site := find_essential_site(list(map(config.get_site, nodes))):
            yield (
                f"the loss of site {site} would leave {name} without a majority: "
                "use `cluster move-node`, to a third site or a witness if there are only two"
            )
    for role in (Role.COORDINATOR, Role.GATEWAY, Role.WORKER):
        if len(sites := {config.get_site(node) for node in config.get_nodes(role) if not node.draining}) == 1:
            command = "cluster scale" if role is Role.WORKER else "cluster move-node"
            yield f"the loss of site {sites.pop()} would leave no {role}: use `{command}`"
