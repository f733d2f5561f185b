"""``tdopf export``: a case in the formats of other tools."""

from contextlib import nullcontext, suppress
from pathlib import Path
from typing import TYPE_CHECKING

import click

from tdopf.cli.connection import pass_client
from tdopf.cli.parameters import OUTPUT_DIRECTORY, time_option
from tdopf.cli.summaries import print_freshness, print_json_with_freshness
from tdopf.cli.terminal import show_progress

if TYPE_CHECKING:
    from tdopf.api.freshness import Freshness
    from tdopf.client import Client

_FILE_NAME_LIMIT = 255  # In bytes.

_output_file_option = click.option(
    "--output", "output_path", type=click.Path(dir_okay=False, path_type=Path), required=True, help="The file to write."
)


@click.group("export")
def command() -> None:
    """Export a result as CSV or for MATPOWER or OpenDSS, the inputs or violations of a case, or a bundle."""


@command.command("csv")
@click.argument("grid")
@time_option
@click.option("--table", "tables", multiple=True, help="A table such as buses; repeatable.  [default: all but nodes]")
@click.option("--output", "output_directory", type=OUTPUT_DIRECTORY, required=True, help="The directory to write to.")
@pass_client
def export_csv(
    client: "Client", grid: str, time: str, tables: tuple[str, ...], output_directory: Path, as_json: bool
) -> None:
    """Write TABLE.csv for the tables of a result, including branch flows and price components."""
    result = client.get_result(grid, time)
    _report_files(result.export_csv(output_directory, tables), result.freshness, as_json)


@command.command("matpower")
@click.argument("grid")
@time_option
@_output_file_option
@pass_client
def export_matpower(client: "Client", grid: str, time: str, output_path: Path, as_json: bool) -> None:
    """Write the solved transmission case, with the feeders' draws added to the bus loads."""
    result = client.get_result(grid, time)
    _write_file(output_path, result.export_matpower().encode(), result.freshness, as_json)


@command.command("opendss")
@click.argument("grid")
@time_option
@click.option("--feeder", "feeders", multiple=True, help="A feeder to export; repeatable.  [default: all]")
@click.option("--output", "output_directory", type=OUTPUT_DIRECTORY, required=True, help="The directory to write to.")
@pass_client
def export_opendss(
    client: "Client", grid: str, time: str, feeders: tuple[str, ...], output_directory: Path, as_json: bool
) -> None:
    """Write FEEDER.dss, which reproduces the result when OpenDSS runs it after the feeder's own model."""
    from tdopf.api.errors import AccessDeniedError

    try:
        result = client.get_result(grid, time)
    except AccessDeniedError:
        if not feeders:
            raise
        _export_own_scripts(client, grid, time, feeders, output_directory, as_json)
        return
    names = feeders or [feeder.name for feeder in result.list_feeders()]
    files = {}
    with show_progress("Exporting") as report_progress:
        for index, script in enumerate(result.export_opendss_scripts(names)):
            files[_format_script_name(names[index])] = script.encode(errors="surrogateescape")
            report_progress(index + 1, len(names))
    _report_files(result.write_export(output_directory, "opendss", files), result.freshness, as_json)


def _export_own_scripts(
    client: "Client", grid: str, time: str, feeders: tuple[str, ...], output_directory: Path, as_json: bool
) -> None:
    """A token that is limited to feeders learns the case and its staleness from a feeder's setpoints."""
    from tdopf.api.freshness import get_freshness
    from tdopf.api.result import write_marked_export

    setpoints = client.get_feeder_setpoints(grid, feeders[0], time)
    freshness, digest = get_freshness(setpoints), setpoints.result_digest or setpoints.case_id or ""
    scripts = {_format_script_name(name): client.export_opendss(grid, name, setpoints) for name in feeders}
    files = {name: script.encode(errors="surrogateescape") for name, script in scripts.items()}
    _report_files(write_marked_export(output_directory, "opendss", digest, freshness, files), freshness, as_json)


def _follow_corrections(client: "Client", grid: str, time: str) -> str:
    """Return the case that a bare ``time`` names under ``results/``: its newest published revision, or its newest."""
    from tdopf.api.errors import NotFoundError
    from tdopf.api.inputs import is_bare_time
    from tdopf.model.case_status import CaseStatus

    if not is_bare_time(time):
        return time
    revisions = [client.get_case(grid, time)]
    with suppress(NotFoundError):
        while True:
            revisions.append(client.get_case(grid, f"{time}-r{len(revisions)}"))
    case = max(revisions, key=lambda case: (case.status is CaseStatus.PUBLISHED, case.revision))
    if len(revisions) > 1:
        click.echo(f"Warning: {time} has corrections; this is case {case.result_id}", err=True)
    return case.result_id


def _format_script_name(feeder: str) -> str:
    """Return the percent-encoded file name. One that is too long is truncated, and gets a digest of ``feeder``."""
    import hashlib

    from tdopf.api.gateways import quote_segment

    stem = quote_segment(feeder.lower())
    if len(name := f"{stem}.dss") <= _FILE_NAME_LIMIT:
        return name
    suffix = f"-{hashlib.sha256(stem.encode()).hexdigest()[:16]}.dss"
    return stem[: _FILE_NAME_LIMIT - len(suffix)] + suffix


@command.command("forecast")
@click.argument("grid")
@time_option
@_output_file_option
@click.option("--submitted", is_flag=True, help="Omit the contributions that were merged into the table.")
@pass_client
def export_forecast(client: "Client", grid: str, time: str, output_path: Path, submitted: bool, as_json: bool) -> None:
    """Write the CSV or Parquet table that a case has solved."""
    table = client.read_forecast(grid, _follow_corrections(client, grid, time), submitted=submitted)
    _write_file(output_path, table, table.freshness, as_json)


@command.command("initial-state")
@click.argument("grid")
@time_option
@_output_file_option
@pass_client
def export_initial_state(client: "Client", grid: str, time: str, output_path: Path, as_json: bool) -> None:
    """Write the Parquet table of the state that a case started from, also if it failed."""
    table = client.read_initial_state(grid, _follow_corrections(client, grid, time))
    _write_file(output_path, table, table.freshness, as_json)


@command.command("bundle")
@click.argument("grid")
@click.option("--model", "model_number", type=int, help="A model version.  [default: the current one]")
@_output_file_option
@pass_client
def export_bundle(client: "Client", grid: str, model_number: int | None, output_path: Path, as_json: bool) -> None:
    """Write the .tar.zst archive from which a model version was imported. Needs the admin token."""
    _write_file(output_path, client.read_bundle(grid, model=model_number), None, as_json)


@command.command("violations")
@click.argument("grid")
@time_option
@_output_file_option
@pass_client
def export_violations(client: "Client", grid: str, time: str, output_path: Path, as_json: bool) -> None:
    """Write the Parquet table of every limit that an infeasible or degraded case exceeds."""
    table = client.read_violations(grid, _follow_corrections(client, grid, time))
    _write_file(output_path, table, table.freshness, as_json)


def _write_file(path: Path, data: bytes, freshness: "Freshness | None", as_json: bool) -> None:
    from tdopf.api.freshness import mark_stale_files

    path.parent.mkdir(parents=True, exist_ok=True)
    # /dev/stdout is a link to a regular file if the output is redirected.
    is_descriptor = path.parent == Path("/dev") or any(map(path.is_relative_to, ("/dev/fd", "/proc")))
    is_stream = is_descriptor or (path.exists() and not path.is_file())
    with nullcontext() if is_stream else mark_stale_files(path.with_name(f"{path.name}.stale.json"), freshness):
        path.write_bytes(data)
    _report_files([path], freshness, as_json)


def _report_files(paths: list[Path], freshness: "Freshness | None", as_json: bool) -> None:
    if as_json:
        print_json_with_freshness({"files": list(map(str, paths))}, freshness)
    else:
        print_freshness(freshness)
        click.echo(f"Wrote {paths[0]}" if len(paths) == 1 else f"Wrote {len(paths)} files")
