"""The commands that read results from a cluster."""

from collections.abc import Sequence
from pathlib import Path
from typing import TYPE_CHECKING

import click

from tdopf.cli.connection import pass_client
from tdopf.cli.output import CommandError, append_model_name, print_json
from tdopf.cli.parameters import OUTPUT_DIRECTORY, time_option
from tdopf.cli.summaries import describe_staleness, print_freshness, print_json_with_freshness, print_summary
from tdopf.cli.terminal import print_table, show_progress
from tdopf.model.result_tables import TABLES_BY_NAME

if TYPE_CHECKING:
    from tdopf.api.result import Result
    from tdopf.api.types import BindingLimit, LatestSummary
    from tdopf.client import Client

_FOLLOW_WARNING_SECONDS = 30.0  # An outage that lasts longer is reported.

_output_option = click.option(
    "--output", "output_directory", type=OUTPUT_DIRECTORY, help="Download the result's files to this directory."
)


@click.command("latest")
@click.argument("grid")
@_output_option
@click.option("--follow", is_flag=True, help="Repeat whenever the result or its staleness changes; JSON on one line.")
@pass_client
def show_latest(client: "Client", grid: str, output_directory: Path | None, follow: bool, as_json: bool) -> None:
    """Show the newest published result of GRID, and whether it is stale."""
    from tdopf.api.errors import ExpiredError, UnavailableError
    from tdopf.api.freshness import get_freshness

    def show_summary(latest: "LatestSummary") -> None:
        if output_directory:
            _download_result(client.get_result(grid, latest), output_directory)
        if as_json:
            print_json(latest, indent=-1 if follow else 2)
        else:
            stale = describe_staleness(get_freshness(latest))
            print_summary(latest, revision=latest.revision or None, stale=stale, files=output_directory)

    if not follow:
        if (latest := client.wait_for_latest(grid, timeout=0)) is None:
            raise CommandError(f"grid {grid!r} has no published result")
        show_summary(latest)
        return
    previous = None
    while True:
        try:
            if latest := client.wait_for_latest(grid, previous, timeout=_FOLLOW_WARNING_SECONDS):
                show_summary(latest)
                previous = latest
        except (UnavailableError, ExpiredError) as error:  # A result can expire once a newer one is published.
            click.echo(f"Warning: {error}; trying again", err=True)


@click.command("result")
@click.argument("grid")
@click.argument("time")
@_output_option
@pass_client
def show_result(client: "Client", grid: str, time: str, output_directory: Path | None, as_json: bool) -> None:
    """Show the result of GRID for TIME, which is a forecast time or a study ID."""
    from tdopf.api.errors import NotFoundError

    try:
        result = client.get_result(grid, time)
    except NotFoundError:
        case = client.get_case(grid, time)
        raise CommandError(f"case {case.case_id} is {case.status}: {case.reason or 'it has no result yet'}") from None
    if output_directory:
        _download_result(result, output_directory)
    if as_json:
        print_json_with_freshness(result.summary, result.freshness)
    else:
        print_summary(result.summary, stale=describe_staleness(result.freshness), files=output_directory)


@click.command("limits")
@click.argument("grid")
@time_option
@click.option("--feeder", help="Only this feeder's limits.")
@click.option("--transmission", is_flag=True, help="Only transmission limits.")
@click.option("--limit", type=click.IntRange(min=0), default=1000, help="The largest count of rows.")
@pass_client
def show_binding_limits(
    client: "Client", grid: str, time: str, feeder: str | None, transmission: bool, limit: int, as_json: bool
) -> None:
    """List the limits that bind in a result of GRID, and without --json those that it exceeds."""
    if feeder and transmission:
        raise click.UsageError("--feeder and --transmission exclude each other")
    result = client.get_result(grid, time)
    binding = result.list_binding_limits(feeder="" if transmission else feeder, limit=limit)
    if as_json:
        print_json(binding)
        return
    print_freshness(result.freshness)
    print_binding_limits(binding.limits)
    click.echo(f"{len(binding.limits)} of {binding.total_count} binding limits")
    if result.summary.violation_count:
        exceeded = client.list_violations(grid, result.case.case_id, feeder="" if transmission else feeder, limit=limit)
        if exceeded.total_count:
            click.echo()
            print_binding_limits(exceeded.limits)
            click.echo(f"{len(exceeded.limits)} of {exceeded.total_count} exceeded limits")


@click.command("table")
@click.argument("grid")
@click.argument("name", type=click.Choice(list(TABLES_BY_NAME)), metavar="NAME")
@time_option
@click.option("--feeder", help="Only this feeder's rows.")
@click.option("--limit", type=click.IntRange(min=0), default=1000, help="The largest count of rows.")
@pass_client
def show_table(
    client: "Client", grid: str, name: str, time: str, feeder: str | None, limit: int, as_json: bool
) -> None:
    """List the first rows of the table NAME, such as shedding, in a result of GRID."""
    result = client.get_result(grid, time)
    table = result.list_rows(name, feeder=feeder, limit=limit)
    if as_json:
        print_json(table)
        return
    print_freshness(result.freshness)
    names = [column.name for column in table.columns]
    print_table(names, [[row[name] for name in names] for row in table.rows])
    click.echo(f"{len(table.rows)} of {table.total_count} rows")


def print_binding_limits(limits: "Sequence[BindingLimit]") -> None:
    print_table(
        ["Feeder", "Element", "Limit", "Value", "Bound", "Unit", "$/h per unit", "For the feeder"],
        [
            [
                row.feeder,
                append_model_name(row.element, row.name),
                row.limit,
                row.value,
                row.bound,
                row.unit,
                row.shadow_price,
                row.feeder_shadow_price,
            ]
            for row in limits
        ],
    )


def _download_result(result: "Result", output_directory: Path) -> None:
    with show_progress("Downloading") as report_progress:
        result.download_files(output_directory, report_progress=report_progress)
    for name in result.info.expired_files:
        click.echo(f"Warning: {name} is past its retention period and was not downloaded", err=True)


@click.command("series")
@click.argument("grid")
@click.argument("element")
@click.option("--start", required=True, metavar="TIME", help="The first forecast time.")
@click.option("--end", required=True, metavar="TIME", help="The last forecast time.")
@pass_client
def show_series(client: "Client", grid: str, element: str, start: str, end: str, as_json: bool) -> None:
    """List the values of ELEMENT, such as bus.7, gen.3 or feeder.NAME, in each result of GRID in a range of times."""
    series = client.get_series(grid, element, start, end)
    if as_json:
        print_json(series)
        return
    names = [column.name for column in series.columns if column.name != "forecast_time"]
    print_table(names, [[row[name] for name in names] for row in series.rows])
