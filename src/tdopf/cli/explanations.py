"""The commands that show branch flows and price components, and compare results."""

from pathlib import Path
from typing import TYPE_CHECKING

import click

from tdopf.cli.connection import pass_client
from tdopf.cli.output import append_model_name, json_option, print_json
from tdopf.cli.parameters import INPUT_DIRECTORY, time_option
from tdopf.cli.results import print_binding_limits
from tdopf.cli.summaries import print_freshness
from tdopf.cli.terminal import print_fields, print_table

if TYPE_CHECKING:
    from tdopf.api.explanation import Comparison
    from tdopf.api.result import Result
    from tdopf.client import Client

_LISTED_EXCESS_COUNT = 5
_rows_option = click.option("--limit", type=click.IntRange(min=0), default=20, help="The largest count of rows.")
_changes_option = click.option(
    "--limit", type=click.IntRange(min=0), default=5, help="The largest count of rows for each column."
)


@click.command("branches")
@click.argument("grid")
@time_option
@_rows_option
@pass_client
def show_branch_flows(client: "Client", grid: str, time: str, limit: int, as_json: bool) -> None:
    """List the most loaded transmission branches in a result of GRID."""
    result = client.get_result(grid, time)
    flows = result.list_branch_flows(limit=limit)
    if as_json:
        print_json(flows)
        return
    print_freshness(result.freshness)
    print_table(
        ["Branch", "From", "To", "P (MW)", "Q (Mvar)", "Loss (MW)", "Rating (MVA)", "Loading (%)", "$/h per MVA"],
        [
            [
                append_model_name(row.branch, row.name),
                *(row.from_bus, row.to_bus, row.p_from_mw, row.q_from_mvar, row.loss_mw, row.rating_mva),
                row.loading and 100 * row.loading,
                row.shadow_price,
            ]
            for row in flows.branches
        ],
    )
    click.echo(f"{len(flows.branches)} of {flows.total_count} branches; losses {flows.loss_mw:,.2f} MW in all")


@click.command("prices")
@click.argument("grid")
@time_option
@_rows_option
@pass_client
def show_bus_prices(client: "Client", grid: str, time: str, limit: int, as_json: bool) -> None:
    """List the price components of the most congested buses in a result of GRID."""
    result = client.get_result(grid, time)
    prices = result.list_bus_prices(limit=limit)
    if as_json:
        print_json(prices)
        return
    print_freshness(result.freshness)
    print_table(
        ["Bus", "Price ($/MWh)", "Energy", "Loss", "Congestion", "Reactive ($/Mvarh)"],
        [
            [
                append_model_name(row.bus, row.name),
                row.price_per_mwh,
                row.energy_per_mwh,
                row.loss_per_mwh,
                row.congestion_per_mwh,
                row.price_per_mvarh,
            ]
            for row in prices.buses
        ],
    )
    click.echo(f"{len(prices.buses)} of {prices.total_count} buses")
    if result.summary.violation_count:
        _print_priced_excesses(result)


def _print_priced_excesses(result: "Result") -> None:
    """List the feeders whose excesses of one kind would cost most if their values changed by 1%."""
    from tdopf.formats.result.files import decode_table

    costs: dict[tuple[str, str], tuple[float, str]] = {}
    for row in decode_table(result.read_file("violations.parquet")).to_pylist():  # The worst first.
        if price := row.get("feeder_shadow_price"):
            costs.setdefault((row["feeder"], row["limit"]), (0.01 * price * row["value"], row["element"]))
    if largest := sorted(costs.items(), key=lambda item: -item[1][0])[:_LISTED_EXCESS_COUNT]:
        click.echo(
            "\nThese prices include the cost of the feeders' excesses, which acts through their buses' voltages:"
        )
        rows = [[feeder, limit, element, cost] for (feeder, limit), (cost, element) in largest]
        print_table(["Feeder", "Exceeded limit", "Worst element", "$/h per 1%"], rows)


@click.command("compare")
@click.argument("grid")
@click.argument("base")
@click.argument("time", default="latest")
@_changes_option
@pass_client
def compare_cases(client: "Client", grid: str, base: str, time: str, limit: int, as_json: bool) -> None:
    """Show what changed from the result BASE to the result TIME. Each is a forecast time, a study ID or latest."""
    _print_comparison(client.get_result(grid, time).compare_with(base, limit=limit), as_json)


@click.command("diff")
@click.argument("base_directory", metavar="BASE_DIR", type=INPUT_DIRECTORY)
@click.argument("result_directory", metavar="RESULT_DIR", type=INPUT_DIRECTORY)
@_changes_option
@json_option
def compare_directories(base_directory: Path, result_directory: Path, limit: int, as_json: bool) -> None:
    """Show what changed from the result in BASE_DIR to the one in RESULT_DIR."""
    import msgspec

    from tdopf.api.explanation import Comparison
    from tdopf.formats.result.files import read_result_directory
    from tdopf.results.comparison import COMPARED_FILES, compare_results

    base, other = (read_result_directory(path, COMPARED_FILES) for path in (base_directory, result_directory))
    _print_comparison(msgspec.convert(compare_results(base, other, limit), Comparison), as_json)


def _print_comparison(comparison: "Comparison", as_json: bool) -> None:
    from tdopf.api.freshness import get_freshness

    if as_json:
        print_json(comparison)
        return
    print_freshness(get_freshness(comparison))
    unmatched = ", ".join(f"{count} in {table}" for table, count in comparison.unmatched_row_counts.items())
    print_fields(
        {
            "Objective": f"{comparison.base_objective:,.2f} to {comparison.objective:,.2f} $/h "
            f"({comparison.objective_change:+z,.2f})",
            "Secondary cost": f"{comparison.secondary_cost_change:+z,.2f} $/h",
            "Penalty cost": f"{comparison.penalty_cost_change:+z,.2f} $/h" if comparison.penalty_cost_change else None,
            "Shed load": f"{comparison.unserved_mw_change:+z,.3f} MW" if comparison.unserved_mw_change else None,
            "Model": None if comparison.is_same_model else "differs; rows are matched by name or number",
            "Rows in one result only": unmatched or None,
        }
    )
    for column in comparison.columns:
        if column.changed_count:
            click.echo(f"\n{column.table}.{column.column}: {column.changed_count} of {column.row_count} rows changed")
            rows = [[row.feeder, row.element, row.base_value, row.value, row.change] for row in column.largest]
            print_table(["Feeder", "Element", "Base", "Value", "Change"], rows)
    for title, binding in (("began", comparison.added_limits), ("ceased", comparison.removed_limits)):
        if binding.total_count:
            click.echo(f"\nLimits that {title} to bind: {binding.total_count}")
            print_binding_limits(binding.limits)
