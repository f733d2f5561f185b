"""``tdopf contingencies``: the N-1 screening of a result."""

from pathlib import Path
from typing import TYPE_CHECKING, get_args

import click

from tdopf.cli.connection import pass_client
from tdopf.cli.output import CommandError, append_model_name, print_json
from tdopf.cli.parameters import OUTPUT_DIRECTORY, time_option
from tdopf.cli.summaries import describe_security, print_freshness
from tdopf.cli.terminal import print_fields, print_table

if TYPE_CHECKING:
    from tdopf.api.contingencies import BindingOutage, Contingencies, ContingencySummary, ContingencyViolation
    from tdopf.client import Client


@click.command("contingencies")
@click.argument("grid")
@time_option
@click.option("--limit", type=click.IntRange(0, 10000), default=20, help="The largest count of rows per list.")
@click.option("--wait", type=click.FloatRange(0, 600), default=60, help="Seconds to wait for a pending screening.")
@click.option("--output", "output_directory", type=OUTPUT_DIRECTORY, help="Download both tables to this directory.")
@pass_client
def show_contingencies(
    client: "Client", grid: str, time: str, limit: int, wait: float, output_directory: Path | None, as_json: bool
) -> None:
    """Show what the outage of one branch or generator would do to a result of GRID.

    Exits with 1 if the result has no completed screening.
    """
    from tdopf.api.contingencies import ContingencyTableName
    from tdopf.formats.result.files import SUMMARY_FILE

    if output_directory and (output_directory / SUMMARY_FILE).exists():
        raise click.BadParameter(
            f"{output_directory} holds a result, which has its own violations.parquet", param_hint="--output"
        )
    result = client.get_result(grid, time)
    screening = result.get_contingencies(limit=limit, wait=wait)
    if screening.summary is None:
        raise CommandError(f"the screening of case {screening.case_id} is {screening.status}: {screening.reason}")
    if output_directory:
        files = {f"{name}.parquet": result.read_contingency_file(name) for name in get_args(ContingencyTableName)}
        result.write_export(output_directory, "contingencies", files)
    if as_json:
        print_json(screening)
    else:
        print_freshness(result.freshness)
        _print_screening(screening, screening.summary, describe_security(result.summary))


def _print_screening(screening: "Contingencies", summary: "ContingencySummary", security: str | None) -> None:
    print_fields(
        {
            "Case": screening.case_id,
            "Security": security,
            "Outages": f"{summary.outage_count:,}" + (f" in {summary.seconds:.1f} s" if summary.seconds else ""),
            "Violations": f"{summary.violation_count:,} after {summary.violating_count:,} outages",
            "Islanding": f"{summary.islanding_count:,}",
            "Not converged": f"{summary.unsolved_count:,}",
        }
    )
    if screening.binding_outages:
        click.echo()
        print_table(
            ["Binding outage", "Element", "Limit", "After", "Bound", "Unit", "Price ($/h per unit)"],
            [
                [*_name_elements(row), row.limit, row.value, row.bound, row.unit, row.shadow_price]
                for row in screening.binding_outages
            ],
        )
    if screening.violations:
        click.echo()
        print_table(
            ["Outage", "Element", "Limit", "Before", "After", "Bound", "Unit"],
            [
                [*_name_elements(row), row.limit, row.base_value, row.value, row.bound, row.unit]
                for row in screening.violations
            ],
        )
    if screening.outages:
        click.echo()
        print_table(
            ["Outage", "Status", "Lost buses", "Lost load (MW)", "Lost generation (MW)"],
            [
                [
                    append_model_name(row.outage, row.outage_name),
                    row.status,
                    row.lost_bus_count,
                    row.lost_load_mw,
                    row.lost_generation_mw,
                ]
                for row in screening.outages
            ],
        )


def _name_elements(row: "BindingOutage | ContingencyViolation") -> list[str]:
    return [append_model_name(row.outage, row.outage_name), append_model_name(row.element, row.name)]
