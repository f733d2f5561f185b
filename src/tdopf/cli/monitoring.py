"""The commands that show the health of a cluster and the convergence of a solve."""

import sys
from collections import Counter
from typing import TYPE_CHECKING

import click

from tdopf.cli.connection import pass_client
from tdopf.cli.output import ExitStatus, print_json
from tdopf.cli.summaries import print_freshness
from tdopf.cli.terminal import print_table

if TYPE_CHECKING:
    from tdopf.api.types import ClusterHealth, NodeHealth
    from tdopf.client import Client


@click.command("health")
@pass_client
def show_health(client: "Client", as_json: bool) -> None:
    """Show node health and each grid's replication. Exits with 1 if there is a problem."""
    health = client.get_health()
    if as_json:
        print_json(health)
    else:
        _print_health(health)
    if health.problems:
        sys.exit(ExitStatus.FAILED)


@click.command("progress")
@click.argument("grid")
@click.option("--case", "case_id", help="One of several running cases, such as a study ID.")
@pass_client
def show_convergence(client: "Client", grid: str, case_id: str | None, as_json: bool) -> None:
    """Show the iterations so far of the running case of GRID, or those of its last case."""
    from tdopf.api.freshness import get_freshness

    progress = client.get_progress(grid, case_id)
    if as_json:
        print_json(progress)
        return
    print_freshness(get_freshness(progress))
    click.echo(f"{progress.case_id}: {progress.phase}")
    rows = []
    for record in progress.iterations:
        residuals = (record.barrier, record.primal_residual, record.dual_residual, record.boundary_mismatch_pu)
        cells = ["not finite" if residual is None else f"{residual:.1e}" for residual in residuals]
        rows.append([record.iteration, round(record.elapsed_seconds, 2), record.objective, *cells])
    print_table(["Iteration", "Time (s)", "Objective ($/h)", "Barrier", "Primal", "Dual", "Boundary (pu)"], rows)


def _print_health(health: "ClusterHealth") -> None:
    node_counts = Counter(node.role for node in health.nodes)
    up_counts = Counter(node.role for node in health.nodes if node.is_up)
    print_table(["Role", "Up", "Total"], [[role, up_counts[role], count] for role, count in node_counts.items()])
    if len(site_counts := Counter(node.site for node in health.nodes)) > 1:
        up_counts = Counter(node.site for node in health.nodes if node.is_up)
        click.echo()
        print_table(["Site", "Up", "Total"], [[site, up_counts[site], count] for site, count in site_counts.items()])
    disk_rows = [_format_disk_row(node) for node in health.nodes if "free_bytes" in node.details]
    if disk_rows:
        click.echo()
        print_table(["Storage node", "Stored (GB)", "Free (GB)", "Days until full"], disk_rows)
    grid_rows = [
        [name, grid.leader, grid.feeder_count, grid.warm_feeder_count, grid.replicated_feeder_count]
        for name, grid in health.grids.items()
        if grid
    ]
    if grid_rows:
        click.echo()
        print_table(["Grid", "Leader", "Feeders", "Warm", "Replicated"], grid_rows)
    click.echo()
    click.echo("\n".join(health.problems) or "No problems.")
    for warning in health.warnings:
        click.echo(f"Warning: {warning}")


def _format_disk_row(node: "NodeHealth") -> list[object]:
    days = node.details["days_until_full"]
    sizes_gb = [node.details[key] / 1e9 for key in ("stored_bytes", "free_bytes")]
    return [node.name, *sizes_gb, "not growing" if days is None else f"{days:,.1f}"]
