"""``tdopf batch``: many studies at once."""

import sys
import uuid
from pathlib import Path
from typing import TYPE_CHECKING

import click

from tdopf.cli.connection import pass_client
from tdopf.cli.output import ExitStatus, print_json
from tdopf.cli.parameters import Duration
from tdopf.cli.summaries import describe_status
from tdopf.cli.terminal import print_fields, print_table, show_progress
from tdopf.model.errors import InputError
from tdopf.model.forecast_time import format_time

if TYPE_CHECKING:
    from tdopf.api.batches import Batch
    from tdopf.client import Client

_TABLE_SUFFIXES = (".csv", ".parquet")
_MAX_REASON_LENGTH = 100

_wait_option = click.option("--wait", is_flag=True, help="Wait until the batch has ended.")


@click.group("batch")
def command() -> None:
    """Solve many studies at once, from one model version and initial state, and summarize them."""


@command.command("submit")
@click.argument("grid")
@click.argument("paths", metavar="PATH...", nargs=-1, required=True, type=click.Path(exists=True, path_type=Path))
@click.option(
    "--id", "batch_id", help="The batch's ID. Repeat it to complete an interrupted upload.  [default: random]"
)
@click.option("--deadline", type=Duration(), default="1d", help="For all studies, from now.")
@click.option("--store-nodes", is_flag=True, help="Store each study's node voltages, which are most of its size.")
@_wait_option
@pass_client
def submit_batch(
    client: "Client",
    grid: str,
    paths: tuple[Path, ...],
    batch_id: str | None,
    deadline: float,
    store_nodes: bool,
    wait: bool,
    as_json: bool,
) -> None:
    """Solve each forecast file as a study of GRID. A directory stands for its CSV and Parquet files."""
    files = [file for path in paths for file in _list_tables(path)]
    has_unique_names = len({file.name for file in files}) == len(set(files))
    tables = {click.format_filename(file, shorten=has_unique_names): file for file in files}
    batch_id = batch_id or uuid.uuid4().hex[-12:]
    click.echo(f"Submitting {len(tables):,} studies as batch {batch_id}", err=True)
    with show_progress("Uploading") as report_progress:
        batch = client.submit_batch(
            grid,
            tables,
            batch_id=batch_id,
            deadline=deadline,
            stores_nodes=store_nodes,
            report_progress=report_progress,
        )
    _report_batch(client, batch, wait, as_json)


@command.command("status")
@click.argument("grid")
@click.argument("batch_id", metavar="BATCH")
@_wait_option
@pass_client
def show_batch(client: "Client", grid: str, batch_id: str, wait: bool, as_json: bool) -> None:
    """Show the progress of BATCH. Exits with 1 if it has ended with a study that is not published."""
    _report_batch(client, client.get_batch(grid, batch_id), wait, as_json)


@command.command("summary")
@click.argument("grid")
@click.argument("batch_id", metavar="BATCH")
@click.option("--output", type=click.Path(dir_okay=False, path_type=Path), help="Write the table to this CSV file.")
@pass_client
def show_summary(client: "Client", grid: str, batch_id: str, output: Path | None, as_json: bool) -> None:
    """Show one row for each study of BATCH."""
    if output:
        output.write_bytes(client.read_batch_summary(grid, batch_id))
    if as_json:
        print_json(client.get_batch_summary(grid, batch_id))
    elif not output:
        _print_summary(client, grid, batch_id)


@command.command("cancel")
@click.argument("grid")
@click.argument("batch_id", metavar="BATCH")
@pass_client
def cancel_batch(client: "Client", grid: str, batch_id: str, as_json: bool) -> None:
    """Withdraw the pending studies of BATCH. The finished ones keep their results."""
    (print_json if as_json else _print_batch)(client.cancel_batch(grid, batch_id))


@command.command("list")
@click.argument("grid")
@pass_client
def list_batches(client: "Client", grid: str, as_json: bool) -> None:
    """List the batches of GRID, newest first."""
    batches = client.list_batches(grid)
    if as_json:
        print_json(batches)
        return
    rows = [
        [each.batch_id, format_time(each.created_at.replace(microsecond=0)), each.status, _format_counts(each)]
        for each in batches
    ]
    print_table(["Batch", "Created", "Status", "Studies"], rows)


def _list_tables(path: Path) -> list[Path]:
    if not path.is_dir():
        return [path]
    files = [
        file for file in path.iterdir() if file.suffix.lower() in _TABLE_SUFFIXES and not file.name.startswith(".")
    ]
    if not files:
        raise InputError(f"directory {path} has no {' or '.join(_TABLE_SUFFIXES)} file")
    return sorted(files)


def _format_counts(batch: "Batch") -> str:
    counts = batch.status_counts | {"not submitted": batch.study_count - sum(batch.status_counts.values())}
    return ", ".join(f"{count:,} {status}" for status, count in counts.items() if count)


def _print_batch(batch: "Batch") -> None:
    print_fields(
        {"Grid": batch.grid, "Batch": batch.batch_id, "Status": batch.status, "Studies": _format_counts(batch)}
    )


def _print_summary(client: "Client", grid: str, batch_id: str) -> None:
    rows = []
    for study in client.get_batch_summary(grid, batch_id):
        reason = study.reason or ""
        reason = reason if len(reason) <= _MAX_REASON_LENGTH else reason[:_MAX_REASON_LENGTH] + "…"
        numbers = (study.objective, study.unserved_mw, study.violation_count, study.master_iterations)
        rows.append([study.label, study.case_id, describe_status(study), *numbers, reason])
    print_table(["Label", "Case", "Status", "Objective ($/h)", "Shed (MW)", "Violations", "Iterations", "Reason"], rows)


def _report_batch(client: "Client", batch: "Batch", wait: bool, as_json: bool) -> None:
    if wait:
        with show_progress(f"Solving {batch.batch_id}") as report_progress:
            batch = client.wait_for_batch(batch, report_progress=report_progress)
    if as_json:
        print_json(batch)
    else:
        if wait:
            _print_summary(client, batch.grid, batch.batch_id)
            click.echo()
        _print_batch(batch)
    if batch.status != "running" and batch.status_counts.get("published") != batch.study_count:
        sys.exit(ExitStatus.FAILED)
