"""Generate a grid directory and its forecasts. docs/reference/generator.md states why every forecast is feasible."""

import multiprocessing
import os
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from tdopf.cpu import count_cores
from tdopf.model.errors import InputError
from tdopf.prctl import exit_with_parent
from tdopf.synthetic.attachment import attach_to_generated_network, attach_to_given_case
from tdopf.synthetic.envelope import RandomStream, create_rng
from tdopf.synthetic.feeder import GeneratedFeeder, generate_feeder
from tdopf.synthetic.feeder_plan import NODE_COUNT_MIN, FeederPlan, plan_feeders
from tdopf.synthetic.forecasts import DEFAULT_SCHEDULE, ForecastFormat, ForecastSchedule, ForecastSeries
from tdopf.synthetic.given_case import GivenCase
from tdopf.synthetic.grid_files import write_grid_files
from tdopf.synthetic.transmission_topology import BUS_COUNT_MIN

_NODES_PER_PROCESS_MIN = 20_000  # Less work than this does not repay starting a process.
_MAX_FORECAST_THREAD_COUNT = 8  # Each holds a whole table in memory.


@dataclass(frozen=True, slots=True)
class GeneratedGrid:
    name: str
    bus_count: int
    feeder_count: int
    node_count: int
    load_count: int
    der_count: int
    forecasts: dict[str, Path]  # By RFC 3339 time, in ascending order.


def generate_grid(
    directory: Path,
    *,
    bus_count: int = 12_000,
    feeder_count: int = 2400,
    node_range: tuple[int, int] = (400, 3000),
    forecast_count: int = 24,
    seed: int = 1,
    name: str = "synthetic",
    transmission: Path | None = None,
    schedule: ForecastSchedule = DEFAULT_SCHEDULE,
    forecast_format: ForecastFormat = "parquet",
    process_count: int | None = None,
    report_progress: Callable[[int, int], None] | None = None,
) -> GeneratedGrid:
    """Write a grid into ``directory``, which must be empty or absent. The files do not depend on ``process_count``.

    ``transmission`` is a MATPOWER case to use instead of a generated network of ``bus_count`` buses.
    ``report_progress`` receives the completed and total counts of feeders and forecasts.
    """
    _validate_arguments(directory, bus_count, feeder_count, node_range, forecast_count, seed)
    given_case = GivenCase(transmission) if transmission else None
    report_progress = report_progress or (lambda completed_count, total_count: None)
    process_count = process_count or count_cores()
    directory.mkdir(parents=True, exist_ok=True)

    plans = plan_feeders(feeder_count, node_range, seed)
    feeders = []
    for feeder in _generate_feeders(directory, plans, process_count):
        feeders.append(feeder)
        report_progress(len(feeders), feeder_count + forecast_count)
    rng = create_rng(seed, RandomStream.TRANSMISSION)
    if given_case:
        attachment = attach_to_given_case(given_case, feeders, rng)
    else:
        attachment = attach_to_generated_network(bus_count, feeders, rng)
    write_grid_files(directory, name, seed, feeders, attachment)

    series, forecasts = ForecastSeries(directory, schedule), {}
    (directory / "forecasts").mkdir()
    encode_forecast = partial(series.encode_forecast, forecast_format=forecast_format)
    with ThreadPoolExecutor(min(process_count, _MAX_FORECAST_THREAD_COUNT)) as executor:
        for index, data in enumerate(executor.map(encode_forecast, range(forecast_count))):
            time = series.format_time(index)
            forecasts[time] = directory / "forecasts" / f"{time.replace('-', '').replace(':', '')}.{forecast_format}"
            forecasts[time].write_bytes(data)
            report_progress(feeder_count + index + 1, feeder_count + forecast_count)
    return GeneratedGrid(
        name=name,
        bus_count=len(attachment.network.buses.number),
        feeder_count=feeder_count,
        node_count=sum(plan.node_count for plan in plans),
        load_count=sum(feeder.load_count for feeder in feeders),
        der_count=sum(plan.der_count for plan in plans),
        forecasts=forecasts,
    )


def _validate_arguments(
    directory: Path, bus_count: int, feeder_count: int, node_range: tuple[int, int], forecast_count: int, seed: int
) -> None:
    bounds = (
        ("bus_count", bus_count, BUS_COUNT_MIN),
        ("feeder_count", feeder_count, 0),
        ("the start of node_range", node_range[0], NODE_COUNT_MIN),
        ("the end of node_range", node_range[1], node_range[0]),
        ("forecast_count", forecast_count, 0),
        ("seed", seed, 0),
    )
    problems = [f"{name} is {value}; the minimum is {minimum}" for name, value, minimum in bounds if value < minimum]
    if directory.exists() and (not directory.is_dir() or any(directory.iterdir())):
        problems.append(f"{directory}: exists and is not an empty directory")
    if problems:
        raise InputError(*problems)


def _generate_feeders(directory: Path, plans: Sequence[FeederPlan], process_count: int) -> Iterator[GeneratedFeeder]:
    generate = partial(generate_feeder, directory.resolve())
    process_count = min(process_count, sum(plan.node_count for plan in plans) // _NODES_PER_PROCESS_MIN)
    if process_count <= 1:
        yield from map(generate, plans)
        return
    context = multiprocessing.get_context("spawn")
    with ProcessPoolExecutor(process_count, context, exit_with_parent, (os.getpid(),)) as executor:
        yield from executor.map(generate, plans)
