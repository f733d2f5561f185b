"""The commands that solve and verify on one machine."""

import sys
from pathlib import Path
from typing import TYPE_CHECKING

import click

from tdopf.cli.output import ExitStatus, json_option, print_json
from tdopf.cli.parameters import (
    INPUT_DIRECTORY,
    INPUT_FILE,
    OUTPUT_DIRECTORY,
    cache_option,
    grid_directory_argument,
    processes_option,
)
from tdopf.cli.summaries import print_summary
from tdopf.cli.terminal import print_fields, show_progress
from tdopf.cpu import count_cores

if TYPE_CHECKING:
    from tdopf.formats.result.contingencies import ContingencyReport
    from tdopf.model.forecast import Forecast
    from tdopf.model.grid import Grid

_MAX_PRINTED_VIOLATIONS = 50

forecast_option = click.option(
    "--forecast", "forecast_path", type=INPUT_FILE, help="A CSV or Parquet forecast.  [default: the grid's own values]"
)


def read_grid(
    grid_directory: Path, process_count: int | None, uses_cache: bool, warnings: list[str] | None = None
) -> tuple["Grid", str]:
    """Return the grid and its model digest. The import's warnings are printed, and appended to ``warnings``."""
    from tdopf.filesystem.disk_cache import open_user_cache
    from tdopf.formats.grid.directory import import_grid_directory

    disk_cache = open_user_cache("feeders") if uses_cache else None
    warnings = [] if warnings is None else warnings
    try:
        with show_progress("Importing feeders") as report_progress:
            return import_grid_directory(
                grid_directory,
                process_count=process_count,
                disk_cache=disk_cache,
                report_progress=report_progress,
                report_warning=warnings.append,
            )
    finally:
        for warning in warnings:
            click.echo(f"Warning: {warning}", err=True)


def _load_initial_state(
    path: Path, grid: "Grid", forecast: "Forecast | None", forecast_time: str | None
) -> bytes | None:
    from tdopf.formats.forecast.initial_state import check_initial_state, check_undecided_devices, read_initial_state
    from tdopf.formats.result.decoding import decode_summary
    from tdopf.formats.result.files import read_result_directory
    from tdopf.model.element_index import index_grid
    from tdopf.model.errors import InputError
    from tdopf.model.forecast_time import parse_time
    from tdopf.results.lifecycle import derive_initial_state, record_elapsed_time

    index, settings = index_grid(grid), grid.header.settings
    if not path.is_dir():
        warnings, table = check_initial_state(path, index), read_initial_state(path)
        if settings.optimize_discrete_controls:
            warnings += check_undecided_devices(index, table, forecast, str(path), is_result=False)
        for warning in warnings:
            click.echo(f"Warning: {warning}", err=True)
        return table
    files = read_result_directory(path)
    summary = decode_summary(files)
    origin, end = (parse_time(t) if t else None for t in (summary.get("forecast_time"), forecast_time))
    if origin and end and end < origin and settings.generator_ramp_mw is not None:
        raise InputError(
            f"{path}: generators cannot ramp from its time, {summary['forecast_time']}, back to --time {forecast_time}"
        )
    if summary.get("grid") != grid.header.name:
        click.echo(f"Warning: {path} is a result of grid {summary.get('grid')!r}, not {grid.header.name!r}", err=True)
    state = derive_initial_state(settings, files)
    if state is not None and settings.optimize_discrete_controls:
        check_undecided_devices(index, state, forecast, str(path), is_result=True)
    return record_elapsed_time(settings, state, origin, end)


def _remove_regular_file(path: Path) -> None:
    """Keep a pipe, a device, and a link such as /dev/stdout."""
    if path.is_file() and not path.is_symlink():
        path.unlink()


def _describe_report(report: "ContingencyReport | None") -> str | None:
    if report is None or (counts := report.summary) is None:
        return None
    return (
        f"outages: {counts.outage_count:,}, {counts.violating_count:,} with violations, "
        f"{counts.islanding_count:,} islanding, {counts.unsolved_count:,} without a power flow"
    )


@click.command("solve")
@grid_directory_argument
@forecast_option
@click.option("--output", "output_directory", type=OUTPUT_DIRECTORY, required=True, help="The result directory.")
@click.option(
    "--violations",
    "violations_path",
    type=click.Path(dir_okay=False, path_type=Path),
    help="The Parquet file for the limits that the case exceeds, written if it is infeasible and removed otherwise.",
)
@click.option("--time", help="The forecast time to record in the result.")
@click.option(
    "--initial-state",
    "initial_state_path",
    type=click.Path(exists=True, path_type=Path),
    help="What the case starts from: an initial state table, or the previous interval's result directory.",
)
@click.option(
    "--coupling",
    type=click.Choice(["default", "exact", "single-step"]),
    default="default",
    help="How far feeders solve between master steps.",
)
@click.option("--explain", "is_explained", is_flag=True, help="Also write branches.parquet and prices.parquet.")
@click.option(
    "--csv", "csv_directory", type=OUTPUT_DIRECTORY, help="Also write every table, and those of --explain, as CSV here."
)
@click.option(
    "--contingencies", "is_screened", is_flag=True, help="Also write the N-1 report, to the subdirectory contingencies."
)
@click.option("--verbose", "is_verbose", is_flag=True, help="Print one line per iteration to standard error.")
@processes_option
@cache_option
@json_option
def solve_locally(
    grid_directory: Path,
    forecast_path: Path | None,
    output_directory: Path,
    violations_path: Path | None,
    time: str | None,
    initial_state_path: Path | None,
    coupling: str,
    is_explained: bool,
    csv_directory: Path | None,
    is_screened: bool,
    is_verbose: bool,
    process_count: int | None,
    uses_cache: bool,
    as_json: bool,
) -> None:
    """Solve and verify one forecast on this machine. A solve that fails writes no result."""
    import msgspec

    from tdopf.api.types import Summary
    from tdopf.cli.iteration_log import IterationLog
    from tdopf.filesystem.export_directory import write_export
    from tdopf.formats.forecast.reader import read_forecast_with_digest
    from tdopf.formats.result.csv_output import write_csv_directory
    from tdopf.formats.result.files import DERIVED_FILES, INITIAL_STATE_FILE, SUMMARY_FILE, write_result_directory
    from tdopf.formats.result.names import add_names
    from tdopf.formats.result.violations import count_violations, encode_violations
    from tdopf.local.contingencies import screen_result
    from tdopf.local.solve import solve_grid
    from tdopf.model.element_index import index_grid
    from tdopf.model.forecast import create_empty_forecast
    from tdopf.model.forecast_time import format_time, parse_time
    from tdopf.results.case_forecast import resolve_result_forecast
    from tdopf.results.derived_files import derive_file
    from tdopf.solver.couplings import get_coupling_options
    from tdopf.solver.interface import Coupling, InfeasibleError, SolveError

    forecast_time = format_time(parse_time(time)) if time else None
    grid, model_digest = read_grid(grid_directory, process_count, uses_cache)
    forecast, forecast_digest = read_forecast_with_digest(forecast_path, grid)
    initial_state = (
        _load_initial_state(initial_state_path, grid, forecast, forecast_time) if initial_state_path else None
    )
    try:
        with show_progress("Solving, iteration", is_enabled=not is_verbose) as report_progress:
            files = solve_grid(
                grid,
                forecast,
                model_digest=model_digest,
                forecast_digest=forecast_digest,
                forecast_time=forecast_time,
                initial_state=initial_state,
                options=get_coupling_options(Coupling(coupling)),
                process_count=process_count,
                observe_iteration=IterationLog(grid.header.feeder_names).print_report
                if is_verbose
                else lambda report: report_progress(report.iteration, None),
            )
    except SolveError as error:
        violations = error.violations if isinstance(error, InfeasibleError) else {}
        if violations_path and violations:
            violations_path.parent.mkdir(parents=True, exist_ok=True)
            violations_path.write_bytes(add_names(grid.header, encode_violations(violations)))
        elif violations_path:
            _remove_regular_file(violations_path)
        if as_json:
            print_json(
                {
                    "grid": grid.header.name,
                    "status": "failed",
                    "reason": str(error),
                    "violation_count": count_violations(violations),
                }
            )
        for warning in forecast.warnings if forecast else ():  # Those of a result are in its summary.
            click.echo(f"Warning: {warning}", err=True)
        click.echo(f"Error: {error}", err=True)
        sys.exit(ExitStatus.FAILED)
    if violations_path:
        _remove_regular_file(violations_path)
    if is_explained or csv_directory or is_screened:
        stated = forecast or create_empty_forecast(grid.header)
        forecast = resolve_result_forecast(index_grid(grid), stated, files.get(INITIAL_STATE_FILE))
    network = (forecast or grid.header).transmission
    derived = {
        name: derive_file(name, grid.header, network, files) for name in DERIVED_FILES if is_explained or csv_directory
    }
    report = None
    if is_screened:
        assert forecast is not None
        with show_progress("Screening outages"):
            report = screen_result(grid.header, forecast, files, process_count or count_cores())
    write_result_directory(output_directory, files | derived if is_explained else files)
    if csv_directory:
        write_csv_directory(csv_directory, files | derived)
    summary = msgspec.json.decode(files[SUMMARY_FILE], type=Summary)
    if (directory := output_directory / "contingencies").is_dir() or report:  # An earlier result's report is removed.
        report_files = {name: [data] for name, data in report.files.items()} if report else {}
        write_export(directory, "contingencies", summary.digest, report_files)
    if as_json:
        print_json(summary)
    else:
        print_summary(summary, contingencies=_describe_report(report), files=output_directory)


@click.command("verify")
@grid_directory_argument
@click.argument("result_directory", metavar="RESULT_DIR", type=INPUT_DIRECTORY)
@forecast_option
@processes_option
@cache_option
@json_option
def verify_directory(
    grid_directory: Path,
    result_directory: Path,
    forecast_path: Path | None,
    process_count: int | None,
    uses_cache: bool,
    as_json: bool,
) -> None:
    """Run the release check on a result directory. Exits with 1 if an equation or a limit is violated."""
    from tdopf.local.verify import verify_result_directory

    grid, _ = read_grid(grid_directory, process_count, uses_cache)
    with show_progress("Verifying"):
        report = verify_result_directory(grid, result_directory, forecast_path, process_count or count_cores())
    if as_json:
        print_json(report.to_dict())
    else:
        for warning in report.warnings:
            click.echo(f"Warning: {warning}", err=True)
        for violation in report.violations[:_MAX_PRINTED_VIOLATIONS]:
            click.echo(violation)
        verdict = (
            "passed, but its digests are not those of these inputs, so it may not be optimal for them"
            if report.warnings
            else "passed"
        )
        fields = {"Verification": verdict if report.passed else f"failed with {len(report.violations)} violations"}
        if report.objective is not None:
            fields |= {
                "Objective": f"{report.objective:,.2f} $/h",
                **({"Security": report.security.status} if report.security else {}),
                "Boundary mismatch": f"{report.max_boundary_mismatch_pu:.1e} pu",
                "Limit violation": f"{report.max_limit_violation_pu:.1e} pu",
                "Voltage error": f"{report.max_voltage_error_pu:.1e} pu",
            }
        print_fields(fields)
    if not report.passed:
        sys.exit(ExitStatus.FAILED)
