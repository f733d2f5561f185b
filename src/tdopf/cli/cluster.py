"""``tdopf cluster``: starting, inspecting, scaling and stopping a cluster."""

import shlex
from collections.abc import Awaitable, Callable
from contextlib import ExitStack
from pathlib import Path
from typing import TYPE_CHECKING, Any

import click

from tdopf.cli.backup import BACKUP_COMMANDS
from tdopf.cli.cluster_options import (
    MAX_WORKER_COUNT,
    data_directory_option,
    relays_option,
    replicas_option,
    report_cluster_errors,
    settings_option,
)
from tdopf.cli.deployment import DEPLOYMENT_COMMANDS
from tdopf.cli.output import json_option, print_json

if TYPE_CHECKING:
    from tdopf.cluster.runtime.context import ClusterContext
    from tdopf.cluster.supervisor.status import ClusterStatus
    from tdopf.cluster.supervisor.takeover import TakeoverReport

_MAX_LISTED_WORKERS = 8


@click.group("cluster", commands=DEPLOYMENT_COMMANDS + BACKUP_COMMANDS)
def command() -> None:
    """Run a cluster on this machine (up, status, down), or deploy one on several hosts (init)."""


@command.command("up")
@data_directory_option
@click.option(
    "--workers",
    "worker_count",
    type=click.IntRange(1, MAX_WORKER_COUNT),
    help="Number of worker processes.  [default: one per core]",
)
@click.option("--port", type=click.IntRange(1, 65535), help="Port of the first gateway.  [default: any free port]")
@click.option(
    "--failure-domains",
    "failure_domain_count",
    type=click.IntRange(1, MAX_WORKER_COUNT),
    help="Number of simulated machines.  [default: one per worker, from 3 to 8]",
)
@replicas_option
@relays_option
@settings_option
@json_option
def start_cluster(data_directory: Path, as_json: bool, **options: Any) -> None:
    """Start a cluster on this machine, and return when it is ready.

    On an existing data directory, the cluster restarts with its data, and omitted options keep their values.
    """
    from tdopf.cli.terminal import show_progress
    from tdopf.cluster.supervisor.local_cluster import start_local_cluster

    with report_cluster_errors(), show_progress("Starting the cluster (the first start compiles the solver)"):
        status = start_local_cluster(data_directory, **options)
    _print_status(status, as_json)


@command.command("status")
@data_directory_option
@json_option
def show_status(data_directory: Path, as_json: bool) -> None:
    """Show every node, and how clients connect."""
    from tdopf.cluster.supervisor.local_cluster import read_cluster_status

    _print_status(read_cluster_status(data_directory), as_json)


@command.command("down")
@data_directory_option
@json_option
def stop_cluster(data_directory: Path, as_json: bool) -> None:
    """Stop this machine's nodes, keeping their data."""
    from tdopf.cluster.supervisor import local_cluster

    was_running = local_cluster.stop_cluster(data_directory)
    if as_json:
        print_json({"stopped": was_running})
    else:
        click.echo("The cluster has stopped." if was_running else "The cluster is not running.")


@command.command("scale")
@data_directory_option
@click.option(
    "--workers", "worker_count", type=click.IntRange(0, MAX_WORKER_COUNT), required=True, help="Workers per host."
)
@click.option(
    "--host", "host_names", multiple=True, help="Host to scale; may be repeated.  [default: all but a witness]"
)
@json_option
def scale_cluster(data_directory: Path, worker_count: int, host_names: tuple[str, ...], as_json: bool) -> None:
    """Add workers, or drain and remove them, while serving."""
    from tdopf.cluster.supervisor import operations

    _run_operation(data_directory, lambda context: operations.scale_hosts(context, worker_count, host_names), as_json)


@command.command("add-storage-group")
@click.argument("host_names", nargs=-1, metavar="[HOST]...")
@data_directory_option
@json_option
def add_storage_group(host_names: tuple[str, ...], data_directory: Path, as_json: bool) -> None:
    """Add a storage group, which takes an equal share of new data, while serving.

    Name one HOST per replica, or none for the hosts with the fewest storage nodes. A group cannot be removed.
    After an interruption, repeat the command with the same data directory: it completes that addition.
    """
    from tdopf.cluster.supervisor import operations
    from tdopf.cluster.supervisor.local_cluster import read_cluster_status, run_with_context

    def print_status() -> None:
        _print_status(read_cluster_status(data_directory), as_json)

    with report_cluster_errors():
        run_with_context(
            data_directory, lambda context: operations.add_storage_group(context, host_names, print_status)
        )


@command.command("set-address")
@click.argument("host_name", metavar="HOST")
@click.argument("hostname", metavar="ADDRESS")
@click.option("--gateways", "moves_gateways", is_flag=True, help="Move its gateways too, which changes their URLs.")
@data_directory_option
@json_option
def set_address(data_directory: Path, as_json: bool, **options: Any) -> None:
    """Move a host's nodes to another of its addresses, one at a time, while serving.

    The host of `cluster up` is named local, and needs this before other machines can join it.
    """
    from tdopf.cluster.supervisor import growth

    _run_operation(data_directory, lambda context: growth.set_host_address(context, **options), as_json)


@command.command("set-replicas")
@click.argument("replica_count", type=click.Choice([3, 5, 7]))
@data_directory_option
@json_option
def set_replicas(replica_count: int, data_directory: Path, as_json: bool) -> None:
    """Put this many replicas of etcd and of each storage group on different hosts, while serving.

    It also adds coordinators and gateways, and returns once the new replicas have copied all data. The count cannot be
    reduced. After an interruption, repeat the command.
    """
    from tdopf.cluster.supervisor import growth

    _run_operation(data_directory, lambda context: growth.set_replica_count(context, replica_count), as_json)


@command.command("stop-node")
@click.argument("node_name", metavar="NODE")
@data_directory_option
@json_option
def stop_node(node_name: str, data_directory: Path, as_json: bool) -> None:
    """Stop one node until start-node, or until its host restarts."""
    from tdopf.cluster.supervisor import operations

    _run_operation(data_directory, lambda context: operations.stop_node(context, node_name), as_json)


@command.command("start-node")
@click.argument("node_name", metavar="NODE")
@data_directory_option
@json_option
def start_node(node_name: str, data_directory: Path, as_json: bool) -> None:
    """Start a node that stop-node stopped."""
    from tdopf.cluster.supervisor import operations

    _run_operation(data_directory, lambda context: operations.start_node(context, node_name), as_json)


@command.command("resume")
@click.option("--accept-data-loss", is_flag=True, help="Resume even if only a minority of etcd members has a log.")
@click.option(
    "--keep-tokens",
    "keeps_tokens",
    is_flag=True,
    help="With --accept-data-loss: keep the tokens, none of which was rotated after the surviving log or backup.",
)
@data_directory_option
@json_option
def resume_cluster(accept_data_loss: bool, keeps_tokens: bool, data_directory: Path, as_json: bool) -> None:
    """Restart etcd without the hosts that are down, when status says so.

    You confirm that no running host's directory was restored from an old copy. If one was, start the missing hosts
    instead: resuming could lose acknowledged results.
    """
    from tdopf.cluster.etcd.recovery_plan import Assurance
    from tdopf.cluster.supervisor import operations

    assurance = Assurance.LOSS_IS_ACCEPTED if accept_data_loss else Assurance.DISKS_ARE_CURRENT
    _run_operation(
        data_directory,
        lambda context: operations.resume_cluster(context, assurance, keeps_tokens=keeps_tokens),
        as_json,
    )


@command.command("take-over")
@click.option(
    "--address", "hostname", help="This machine's host name or IP address.  [default: the host's current one]"
)
@click.option("--accept-data-loss", is_flag=True, help="Required: give up whatever only the other hosts have.")
@click.option("--keep-tokens", "keeps_tokens", is_flag=True, help="Keep the tokens, if this host missed no rotation.")
@data_directory_option
@json_option
def take_over_cluster(accept_data_loss: bool, data_directory: Path, as_json: bool, **options: Any) -> None:
    """Serve from this host alone, after the other replica hosts are lost for good.

    Run it on the host's own directory, as the user that runs its nodes. The host becomes a new one-machine cluster with
    the data that it has, a new certificate authority and new tokens. The former hosts can never join it.
    """
    from tdopf.cli.terminal import show_progress
    from tdopf.cluster.supervisor import takeover

    def print_report(report: takeover.TakeoverReport) -> None:
        progress.close()
        _print_takeover(report, data_directory, as_json)

    if not accept_data_loss:
        raise click.UsageError("this host may lack acknowledged writes: pass --accept-data-loss to give those up")
    with report_cluster_errors(), ExitStack() as progress:
        progress.enter_context(show_progress("Starting this host as a cluster"))
        takeover.take_over_cluster(data_directory, report_completion=print_report, **options)


def _print_takeover(report: "TakeoverReport", data_directory: Path, as_json: bool) -> None:
    from datetime import UTC, datetime

    from tdopf.cluster.supervisor.local_cluster import read_cluster_status

    status = read_cluster_status(data_directory)
    if as_json:
        print_json({"takeover": report, "status": status})
        return
    if report.last_write_time is None:
        last_write = "This host has no forecast, result or change."
    else:
        last_write = f"This host's last write was at {datetime.fromtimestamp(report.last_write_time, UTC):%FT%TZ}."
    click.echo(
        f"{last_write} "
        "Whatever the other hosts acknowledged without it is lost: results, forecasts, models and settings. "
        "`tdopf cluster backup` names any earlier result whose files it lacks."
    )
    for name, case_id in report.latest_case_ids.items():
        click.echo(f"The latest result of grid {name} is {f'for {case_id}' if case_id else 'absent'}.")
    for loss in report.losses:
        click.echo(f"Lost: {loss}")
    click.echo("Keep the former hosts off, and give the clients the settings below.\n")
    _print_status(status, as_json)


def _run_operation(
    data_directory: Path, operation: Callable[["ClusterContext"], Awaitable[None]], as_json: bool
) -> None:
    """Run ``operation`` on the cluster, and print the resulting status."""
    from tdopf.cluster.supervisor.local_cluster import read_cluster_status, run_with_context

    with report_cluster_errors():
        run_with_context(data_directory, operation)
    _print_status(read_cluster_status(data_directory), as_json)


def _print_status(status: "ClusterStatus", as_json: bool) -> None:
    from tdopf.cli.terminal import print_table

    if as_json:
        print_json(status)
        return
    ready_workers = [node.name for node in status.nodes if (node.role, node.state) == ("worker", "ready")]
    omitted = set(ready_workers[_MAX_LISTED_WORKERS:])
    nodes = [node for node in status.nodes if node.name not in omitted]
    titles = ["Node", "State", "Failure domain", "Address", "PID", "Restarts"]
    rows = [
        [node.name, node.state, node.failure_domain, node.address, str(node.pid or ""), str(node.restart_count)]
        for node in nodes
    ]
    if len({node.site for node in status.nodes}) > 1:
        titles.append("Site")
        for row, node in zip(rows, nodes, strict=True):
            row.append(f"{node.site} (witness)" if node.is_on_witness else node.site)
    print_table(titles, rows)
    if omitted:
        click.echo(f"{len(omitted)} more workers are ready.")
    for problem in dict.fromkeys(node.problem for node in status.nodes if node.problem):
        first_name, *other_names = (node.name for node in status.nodes if node.problem == problem)
        click.echo(f"{first_name}{f' and {len(other_names)} more' if other_names else ''}: {problem}")
    if status.resume_command:
        click.echo(
            "\netcd resumes by itself when the missing members are back. To resume without them, if no running "
            f"host was restored from an old copy:\n  {status.resume_command}"
        )
    if not status.token:
        click.echo("\nNo token is shown, because no majority confirms which ones are current.")
    click.echo(f"\nexport TDOPF_URL={','.join(status.urls)}")
    if status.token:
        click.echo(f"export TDOPF_TOKEN={status.token}")
    if any(url.startswith("https") for url in status.urls):
        click.echo(f"export TDOPF_CA_FILE={shlex.quote(status.ca_file)}")
