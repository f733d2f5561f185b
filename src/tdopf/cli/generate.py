"""``tdopf generate``: a synthetic grid and its forecasts."""

from pathlib import Path
from typing import Any

import click

from tdopf.cli.output import json_option, print_json
from tdopf.cli.parameters import INPUT_FILE, OUTPUT_DIRECTORY, CountRange, processes_option
from tdopf.cli.terminal import print_fields, show_progress


@click.command("generate")
@click.argument("directory", metavar="DIR", type=OUTPUT_DIRECTORY)
@click.option("--buses", "bus_count", default=12000, help="Count of transmission buses.")
@click.option("--feeders", "feeder_count", default=2400, help="Count of feeders.")
@click.option("--nodes", "node_range", type=CountRange(), default="400:3000", help="Count of nodes in a feeder.")
@click.option("--forecasts", "forecast_count", default=24, help="Count of forecasts, five minutes apart.")
@click.option("--seed", default=1, help="The same seed gives the same files.")
@click.option("--name", default="synthetic", help="The grid's name.")
@click.option("--transmission", type=INPUT_FILE, help="Attach the feeders to this MATPOWER case instead.")
@click.option("--start", default="2025-06-21T10:00:00Z", help="The time of the first forecast.")
@click.option(
    "--format", "forecast_format", type=click.Choice(["parquet", "csv"]), default="parquet", help="Forecast format."
)
@click.option("--load-step-at", type=click.IntRange(min=0), metavar="INDEX", help="Step the load up at this forecast.")
@click.option(
    "--generator-loss-at",
    type=click.IntRange(min=0),
    metavar="INDEX",
    help="Lose the largest generator at this forecast.",
)
@processes_option
@json_option
def generate_files(
    directory: Path, start: str, load_step_at: int | None, generator_loss_at: int | None, as_json: bool, **options: Any
) -> None:
    """Write a synthetic grid directory to DIR, with its forecasts in DIR/forecasts."""
    from dataclasses import asdict

    from tdopf.model.forecast_time import parse_time
    from tdopf.synthetic.forecasts import ForecastSchedule
    from tdopf.synthetic.generate import generate_grid

    schedule = ForecastSchedule(
        start_time=parse_time(start), load_step_index=load_step_at, generator_loss_index=generator_loss_at
    )
    with show_progress("Generating") as report_progress:
        grid = generate_grid(directory, schedule=schedule, report_progress=report_progress, **options)
    if as_json:
        print_json(asdict(grid) | {"forecasts": {time: str(path) for time, path in grid.forecasts.items()}})
        return
    print_fields(
        {
            "Grid": f"{grid.name} in {directory}",
            "Size": f"{grid.bus_count:,} buses, {grid.feeder_count:,} feeders, {grid.node_count:,} nodes",
            "Elements": f"{grid.load_count:,} loads, {grid.der_count:,} DERs",
            "Forecasts": f"{len(grid.forecasts)} in {directory / 'forecasts'}, from {start}",
        }
    )
