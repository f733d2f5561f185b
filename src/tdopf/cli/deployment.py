"""The ``tdopf cluster`` commands that create and change a cluster of several hosts."""

from collections.abc import Awaitable, Callable
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, Any, TypeVar

import click

from tdopf.cli.cluster_options import (
    MAX_WORKER_COUNT,
    Settings,
    data_directory_option,
    relays_option,
    replicas_option,
    report_cluster_errors,
    settings_option,
)
from tdopf.cli.output import json_option, print_json

if TYPE_CHECKING:
    from tdopf.cluster.runtime.context import ClusterContext

T = TypeVar("T")

_HOST_SYNTAX = "[NAME=]ADDRESS[:PORT]"

_workers_option = partial(
    click.option, "--workers", "worker_count", type=click.IntRange(0, MAX_WORKER_COUNT), help="Workers per host."
)
_listen_option = click.option(
    "--listen", "listen_host", metavar="IP", help="Interface to bind, such as 0.0.0.0.  [default: the host's address]"
)
_data_loss_option = click.option(
    "--accept-data-loss",
    "accepts_data_loss",
    is_flag=True,
    help="Proceed even if a majority of the replicas is lost for good.",
)


def _parse_sites(_context: click.Context, _parameter: click.Parameter, values: tuple[str, ...]) -> dict[str, list[str]]:
    sites: dict[str, list[str]] = {}
    for value in values:
        site, _, names = value.partition("=")
        if not names:
            raise click.BadParameter(f"{value!r} is not of the form SITE=HOST,HOST")
        sites.setdefault(site.strip(), []).extend(map(str.strip, names.split(",")))
    return sites


@click.command("init")
@click.argument("hosts", nargs=-1, required=True, metavar=f"{_HOST_SYNTAX}...")
@data_directory_option
@_workers_option(required=True)
@_listen_option
@click.option(
    "--site",
    "sites",
    multiple=True,
    callback=_parse_sites,
    metavar="SITE=HOST,...",
    help="Hosts that can be lost together; may be repeated.",
)
@click.option("--witness", "witness_name", metavar="HOST", help="A host in a third site that only votes.")
@click.option("--port", "gateway_port", type=click.IntRange(1, 65535), default=7380, help="Port of the gateways.")
@replicas_option
@relays_option
@settings_option
@json_option
def initialize_cluster(
    hosts: tuple[str, ...],
    data_directory: Path,
    worker_count: int,
    listen_host: str | None,
    sites: dict[str, list[str]],
    witness_name: str | None,
    settings: Settings,
    as_json: bool,
    **options: Any,
) -> None:
    """Write the configuration and certificates of several hosts.

    Each host uses consecutive ports from its PORT (default 7400), one per node.
    """
    from tdopf.cluster.config import layout
    from tdopf.cluster.config.directory import ClusterDirectory
    from tdopf.cluster.config.provisioning import initialize_deployment
    from tdopf.cluster.config.sites import assign_sites
    from tdopf.cluster.runtime.settings import validate_settings

    host_configs = assign_sites([layout.parse_host(host, listen_host) for host in hosts], sites, witness_name)
    config = layout.plan_deployment(host_configs, worker_count, **options)
    config = layout.merge_settings(config, settings)
    validate_settings(config)
    paths = initialize_deployment(ClusterDirectory(data_directory), config)
    _print_host_directories(paths, as_json)


@click.command("add-host")
@click.argument("host", metavar=_HOST_SYNTAX)
@data_directory_option
@_workers_option()
@_listen_option
@click.option("--site", metavar="SITE", help="Required if the other hosts have sites.")
@click.option(
    "--witness", "is_witness", is_flag=True, help="The host only votes, once replicas are moved or added to it."
)
@_data_loss_option
@json_option
def add_host(
    host: str,
    data_directory: Path,
    listen_host: str | None,
    site: str | None,
    is_witness: bool,
    as_json: bool,
    **options: Any,
) -> None:
    """Add a host to a running cluster, and write its directory."""
    from tdopf.cluster.config.layout import parse_host
    from tdopf.cluster.config.sites import assign_sites
    from tdopf.cluster.supervisor import operations

    if options["worker_count"] is None and not is_witness:
        raise click.UsageError("Missing option '--workers'.")
    options["worker_count"] = options["worker_count"] or 0
    name = (host_config := parse_host(host, listen_host)).name
    (host_config,) = assign_sites([host_config], {} if site is None else {site: [name]}, name if is_witness else None)
    path = _run_change(data_directory, lambda context: operations.add_host(context, host_config, **options))
    _print_host_directories([path], as_json)


@click.command("set-site")
@click.argument("site")
@click.argument("host_names", nargs=-1, required=True, metavar="HOST...")
@data_directory_option
@json_option
def set_site(data_directory: Path, as_json: bool, **options: Any) -> None:
    """Put hosts in a site, while serving.

    Standbys then move to another site than their primaries. `tdopf health` names the other nodes to move.
    """
    from tdopf.cluster.supervisor import operations

    _print_distribution(_run_change(data_directory, partial(operations.set_site, **options)), as_json)


@click.command("remove-host")
@click.argument("host_name", metavar="HOST")
@data_directory_option
@json_option
def remove_host(host_name: str, data_directory: Path, as_json: bool) -> None:
    """Remove a host that runs only workers and a relay."""
    from tdopf.cluster.supervisor import operations

    _print_distribution(_run_change(data_directory, partial(operations.remove_host, host_name=host_name)), as_json)


@click.command("move-node")
@click.argument("node_name", metavar="NODE")
@click.argument("host_name", metavar="HOST")
@data_directory_option
@_data_loss_option
@json_option
def move_node(data_directory: Path, as_json: bool, **options: Any) -> None:
    """Replace a node by one on another host, while serving.

    An etcd member or storage node starts there with an empty directory, and copies its data from the other replicas.
    The command refuses unless a majority of those is ready and holds that data.
    """
    from tdopf.cluster.supervisor import operations

    operation = partial(operations.move_node, **options)
    _print_distribution(_run_change(data_directory, operation), as_json)


@click.command("apply")
@data_directory_option
@json_option
def apply_config(data_directory: Path, as_json: bool) -> None:
    """Validate the edited cluster.toml, and put it into effect on every host."""
    from tdopf.cluster.supervisor import operations

    _print_distribution(_run_change(data_directory, operations.apply_edited_config), as_json)


@click.command("renew-certificates")
@data_directory_option
@json_option
def renew_certificates(data_directory: Path, as_json: bool) -> None:
    """Make every host's certificate valid for another ten years, while serving.

    It needs secrets/ca.key. A host's own secrets/https.pem is not renewed: replace that file, and its gateway loads it.
    """
    from tdopf.cluster.supervisor import operations

    renewal = _run_change(data_directory, operations.renew_certificates)
    if as_json:
        print_json(renewal)
        return
    click.echo("The certificates were renewed. Save each host's secrets/ again.")
    if renewal.has_new_authority:
        click.echo(f"Give the clients the new {data_directory / 'secrets' / 'ca.pem'} before their copy expires.")
    for name, path in renewal.secrets_directories.items():
        click.echo(f"Host {name} was not reached: copy the files in {path} to its secrets/, and restart `tdopf node`.")


def _run_change(data_directory: Path, operation: Callable[["ClusterContext"], Awaitable[T]]) -> T:
    from tdopf.cluster.supervisor.local_cluster import run_with_context

    with report_cluster_errors():
        return run_with_context(data_directory, operation)


def _print_host_directories(paths: list[Path], as_json: bool) -> None:
    if as_json:
        print_json({"host_directories": {path.name: str(path) for path in paths}})
        return
    click.echo("Move each directory to its host, and run `tdopf node --data-dir DIRECTORY` there:")
    for path in paths:
        click.echo(f"  {path}")


def _print_distribution(unreached_hosts: list[str], as_json: bool) -> None:
    if as_json:
        print_json({"unreached_hosts": unreached_hosts})
    elif unreached_hosts:
        click.echo(f"Not reached: {', '.join(unreached_hosts)}. They will fetch the change from any host that has it.")
    else:
        click.echo("Every host has the new configuration.")


DEPLOYMENT_COMMANDS = [initialize_cluster, add_host, set_site, remove_host, move_node, apply_config, renew_certificates]
