"""The commands that submit and list cases."""

import sys
from pathlib import Path
from typing import TYPE_CHECKING

import click

from tdopf.cli.connection import pass_client
from tdopf.cli.output import ExitStatus, print_json
from tdopf.cli.parameters import INPUT_FILE
from tdopf.cli.summaries import print_case, print_cases
from tdopf.cli.terminal import show_progress

if TYPE_CHECKING:
    from tdopf.api.types import Case
    from tdopf.client import Client

_deadline_option = click.option(
    "--deadline", type=click.FloatRange(min=0, min_open=True), default=90, help="Seconds from the submission's arrival."
)
_wait_option = click.option("--wait", is_flag=True, help="Wait until the case is published or has ended otherwise.")


@click.command("submit")
@click.argument("grid")
@click.argument("file", type=INPUT_FILE)
@click.option("--time", required=True, help="Forecast time, such as 2025-06-21T10:05:00Z.")
@click.option("--correct", is_flag=True, help="Replace the newest forecast, which has this time, by a new revision.")
@_deadline_option
@_wait_option
@pass_client
def submit_forecast(
    client: "Client", grid: str, file: Path, time: str, correct: bool, deadline: float, wait: bool, as_json: bool
) -> None:
    """Submit the CSV or Parquet forecast FILE for GRID. Submitting the same file again is safe."""
    submit = client.correct_forecast if correct else client.submit_forecast
    _report_case(client, submit(grid, file, time, deadline=deadline), wait, as_json)


@click.command("withdraw")
@click.argument("grid")
@click.argument("time")
@pass_client
def withdraw_case(client: "Client", grid: str, time: str, as_json: bool) -> None:
    """Withdraw the unpublished case for TIME, so that it neither blocks earlier times nor makes the result stale."""
    case = client.withdraw_case(grid, time)
    if as_json:
        print_json(case)
    else:
        print_case(case)


@click.command("study")
@click.argument("grid")
@click.argument("file", type=INPUT_FILE)
@click.option("--time", help="The forecast time to record in the result.  [default: now]")
@_deadline_option
@_wait_option
@pass_client
def submit_study(
    client: "Client", grid: str, file: Path, time: str | None, deadline: float, wait: bool, as_json: bool
) -> None:
    """Solve the forecast FILE on GRID as a study, which never becomes the latest result.

    Its case ID is accepted wherever a command takes a forecast time.
    """
    _report_case(client, client.submit_study(grid, file, time, deadline=deadline), wait, as_json)


@click.command("replay")
@click.argument("grid")
@click.argument("time")
@click.option("--forecast", type=INPUT_FILE, help="A table that replaces the case's own.")
@_deadline_option
@_wait_option
@pass_client
def replay_case(
    client: "Client", grid: str, time: str, forecast: Path | None, deadline: float, wait: bool, as_json: bool
) -> None:
    """Solve the case for TIME again as a study, on its own model version and from its own initial state."""
    _report_case(client, client.replay_case(grid, time, forecast=forecast, deadline=deadline), wait, as_json)


@click.command("status")
@click.argument("grid")
@click.argument("time")
@_wait_option
@pass_client
def show_case(client: "Client", grid: str, time: str, wait: bool, as_json: bool) -> None:
    """Show the case for TIME, which is a forecast time or a study ID. Exits with 1 if it ended unpublished."""
    _report_case(client, client.get_case(grid, time), wait, as_json)


@click.command("cases")
@click.argument("grid")
@click.option("--studies", is_flag=True, help="List studies and replays instead of forecasts.")
@click.option("--before", metavar="CASE", help="Start after this case, the last one of the previous page.")
@click.option("--limit", type=click.IntRange(min=1), default=20, help="The largest count of cases.")
@pass_client
def list_cases(client: "Client", grid: str, studies: bool, before: str | None, limit: int, as_json: bool) -> None:
    """List the cases of GRID, newest first."""
    cases = client.list_cases(grid, studies=studies, before=before, limit=limit)
    if as_json:
        print_json(cases)
    else:
        print_cases(cases)


def _report_case(client: "Client", case: "Case", wait: bool, as_json: bool) -> None:
    for warning in case.warnings:
        click.echo(f"Warning: {warning}", err=True)
    if wait:
        with show_progress(f"Solving {case.case_id}"):
            case = client.wait_for_case(case)
    if as_json:
        print_json(case)
    else:
        print_case(case)
    if case.status.is_final and case.status != "published":
        sys.exit(ExitStatus.FAILED)
