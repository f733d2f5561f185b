"""``tdopf grid``: add, check, list, configure and delete grids."""

import math
import sys
from pathlib import Path
from typing import TYPE_CHECKING, Any

import click

from tdopf.cli.connection import pass_client
from tdopf.cli.output import ExitStatus, json_option, print_json
from tdopf.cli.parameters import Duration, cache_option, format_duration, grid_directory_argument, processes_option
from tdopf.cli.solve import forecast_option, read_grid
from tdopf.cli.terminal import print_fields, print_table, show_progress

if TYPE_CHECKING:
    from tdopf.api.types import GridInfo
    from tdopf.client import Client


@click.group("grid")
def command() -> None:
    """Add, check, list, configure and delete grids."""


@command.command("add")
@grid_directory_argument
@pass_client
def add_grid(client: "Client", grid_directory: Path, as_json: bool) -> None:
    """Upload a grid directory, as a new grid or a new model version.

    Only feeders whose files changed are imported again; the others keep their warm starts.
    """
    with show_progress("Uploading and importing") as report_progress:
        grid_import = client.add_grid(grid_directory, report_progress=report_progress)
    if as_json:
        print_json(grid_import)
        return
    for warning in grid_import.warnings:
        click.echo(f"Warning: {warning}", err=True)
    _print_grid(grid_import.grid, grid_import.imported_feeder_count)


@command.command("check")
@grid_directory_argument
@forecast_option
@processes_option
@cache_option
@json_option
def check_directory(
    grid_directory: Path, forecast_path: Path | None, process_count: int | None, uses_cache: bool, as_json: bool
) -> None:
    """Find the feeders whose limits cannot hold. Needs no cluster.

    Prints the limits that would admit each one and what was not checked. Exits with 1 if there is such a feeder.
    With [emergency_limits], any excess is permitted, so only the feeders' power flows are checked.
    """
    from tdopf.formats.forecast.reader import read_forecast
    from tdopf.local.check import check_grid, list_unchecked_conditions
    from tdopf.solver.interface import SolveError

    warnings: list[str] = []
    grid, _ = read_grid(grid_directory, process_count, uses_cache, warnings)
    forecast = read_forecast(forecast_path, grid) if forecast_path else None
    for warning in forecast.warnings if forecast else ():
        click.echo(f"Warning: {warning}", err=True)
        warnings.append(warning)
    unchecked = list_unchecked_conditions(grid, forecast)
    try:
        with show_progress("Checking feeders"):
            findings = check_grid(grid, process_count, forecast)
    except SolveError as error:
        raise click.ClickException(str(error)) from error
    if as_json:
        print_json(
            {
                "grid": grid.header.name,
                "feeder_count": len(grid.feeders),
                "findings": findings,
                "not_checked": unchecked,
                "warnings": warnings,
            }
        )
    elif findings:
        for finding in findings:
            click.echo(f"{finding.feeder}: {finding.reason}")
        source = (
            "feeders.csv, in place of the forecast's own voltage limits and ampacity_scale,"
            if forecast
            else "feeders.csv"
        )
        click.echo(f"\nThese values in {source} would admit them:")
        columns = ["feeder", "voltage_min_pu", "voltage_max_pu", "ampacity_scale"]
        print_table(columns, [[getattr(finding, column) for column in columns] for finding in findings])
        if names := ", ".join(finding.feeder for finding in findings if finding.replaces_voltage_levels):
            click.echo(f"\nFor {names}, the voltage limits must be the feeder's only row in the voltage_levels table.")
    elif grid.header.settings.emergency_limits:
        click.echo(f"Grid {grid.header.name} is valid, and all {len(grid.feeders)} feeders have a power flow.")
    else:
        click.echo(f"Grid {grid.header.name} is valid, and the limits of all {len(grid.feeders)} feeders can hold.")
    if not as_json:
        click.echo("\nNot checked:\n" + "\n".join(f"  {condition}" for condition in unchecked))
    if findings:
        sys.exit(ExitStatus.FAILED)


@command.command("elements")
@grid_directory_argument
@json_option
def list_elements(grid_directory: Path, as_json: bool) -> None:
    """List the bus numbers and rows of the transmission model, with their names. Needs no cluster."""
    from tdopf.formats.grid.definition import list_element_names

    names = list_element_names(grid_directory)
    if as_json:
        print_json(names)
    else:
        print_table(["Element", "Identifier", "Name"], [[name.element, name.id, name.name] for name in names])


@command.command("list")
@pass_client
def list_grids(client: "Client", as_json: bool) -> None:
    """List the grids of a cluster."""
    grids = client.list_grids()
    if as_json:
        print_json(grids)
        return
    print_table(
        ["Grid", "Version", "Buses", "Feeders", "Priority", "Latest result", "Stale"],
        [
            [
                grid.name,
                grid.model.number,
                grid.model.bus_count,
                grid.model.feeder_count,
                "yes" if grid.policy.is_priority else "no",
                grid.error or (grid.latest_forecast_time and grid.latest_forecast_time.isoformat()),
                {True: "yes", False: "no", None: None}[grid.stale],
            ]
            for grid in grids
        ],
    )


@command.command("versions")
@click.argument("grid")
@pass_client
def list_versions(client: "Client", grid: str, as_json: bool) -> None:
    """List the model versions of GRID."""
    models = client.list_model_versions(grid)
    if as_json:
        print_json(models)
        return
    rows = [
        [model.number, model.created_at.isoformat(timespec="seconds"), model.feeder_count, model.model_digest]
        for model in models
    ]
    print_table(["Version", "Added", "Feeders", "Digest"], rows)


@command.command("policy")
@click.argument("grid")
@click.option("--priority/--no-priority", "is_priority", default=None, help="Whether other work yields to this grid.")
@click.option("--interval", "interval_seconds", type=Duration(), help="The time between forecasts, such as 5m.")
@click.option(
    "--retention",
    "result_retention_seconds",
    type=Duration(allow_forever=True),
    help="How long to keep results, such as 365d, or forever.",
)
@click.option(
    "--nodes-retention",
    "nodes_retention_seconds",
    type=Duration(allow_forever=True),
    help="How long to keep node voltages, such as 7d, or forever.",
)
@click.option(
    "--contingencies/--no-contingencies",
    "screens_contingencies",
    default=None,
    help="Whether each published forecast gets an N-1 screening.",
)
@pass_client
def update_policy(client: "Client", grid: str, as_json: bool, **options: Any) -> None:
    """Show or change the priority, interval, retention and screening of GRID."""
    changes: dict[str, Any] = {
        name: None if value == math.inf else value for name, value in options.items() if value is not None
    }
    info = client.update_policy(grid, **changes) if changes else client.get_grid(grid)
    if as_json:
        print_json(info)
    else:
        _print_grid(info)


@command.command("delete")
@click.argument("grid")
@click.option("--yes", "is_confirmed", is_flag=True, help="Do not ask for confirmation.")
@pass_client
def delete_grid(client: "Client", grid: str, is_confirmed: bool, as_json: bool) -> None:
    """Delete GRID with all of its model versions, cases and results. This cannot be undone."""
    if not is_confirmed:
        click.confirm(f"Delete grid {grid} and all of its results?", abort=True, err=True)
    client.delete_grid(grid)
    _print_deletion(grid, as_json)


@command.command("acknowledge-loss")
@click.argument("grid")
@pass_client
def acknowledge_loss(client: "Client", grid: str, as_json: bool) -> None:
    """Resume serving GRID after etcd lost publications.

    The grid has no latest result until its next forecast is published.
    """
    from tdopf.api.errors import NotFoundError

    client.acknowledge_metadata_loss(grid)
    try:
        info = client.get_grid(grid)
    except NotFoundError:  # etcd had lost the grid's deletion.
        _print_deletion(grid, as_json)
        return
    if as_json:
        print_json(info)
    else:
        _print_grid(info)


def _print_deletion(grid: str, as_json: bool) -> None:
    if as_json:
        print_json({"deleted": grid})
    else:
        click.echo(f"Deleted grid {grid}.")


def _print_grid(grid: "GridInfo", imported_feeder_count: int | None = None) -> None:
    model, policy = grid.model, grid.policy
    print_fields(
        {
            "Grid": grid.name,
            "Model version": model.number,
            "Size": f"{model.bus_count:,} buses, {model.feeder_count:,} feeders, {model.node_count:,} nodes",
            "Imported feeders": imported_feeder_count,
            "Priority": "yes" if policy.is_priority else "no",
            "Interval": format_duration(policy.interval_seconds),
            "Retention": format_duration(policy.result_retention_seconds),
            "Nodes retention": format_duration(policy.nodes_retention_seconds or policy.result_retention_seconds),
            "N-1 screening": "yes" if policy.screens_contingencies else "no",
        }
    )
