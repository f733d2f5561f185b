"""Time the work around the solve of a generated grid: reading a forecast, and encoding and verifying its result."""

import argparse
import gc
import multiprocessing
import os
import statistics
import time
from collections.abc import Callable
from functools import partial
from multiprocessing.connection import Connection
from pathlib import Path

import numpy as np
import pandas as pd

from tdopf.formats.codec import decode_value, encode_value
from tdopf.formats.forecast.reader import parse_forecast, read_forecast
from tdopf.formats.grid.directory import read_grid_directory
from tdopf.formats.result.decoding import decode_feeder_tables, decode_summary, decode_transmission_solution
from tdopf.formats.result.files import NODES_FILE, decode_table
from tdopf.local.solve import solve_grid
from tdopf.local.verify import verify_result
from tdopf.model.element_index import index_grid
from tdopf.model.forecast import Forecast, apply_overrides
from tdopf.model.grid import Grid
from tdopf.model.result import build_feeder_solution
from tdopf.model.solution import SolveStatistics
from tdopf.model.transmission import find_bus_indices
from tdopf.results.pipeline import FeederFinalizer, FeederResult, assemble_result, finalize_transmission
from tdopf.verification.grid import sum_secondary_costs

REPEAT_COUNT = 9


def print_timing(name: str, function: Callable[[], object], repeat_count: int = REPEAT_COUNT) -> None:
    function()
    seconds, start_cpu = [], time.process_time()
    for _ in range(repeat_count):
        start_time = time.perf_counter()
        function()
        seconds.append(time.perf_counter() - start_time)
    print(
        f"{name:<52} median {statistics.median(seconds):6.3f} s ({min(seconds):.3f} to {max(seconds):.3f}), "
        f"this process's CPU {(time.process_time() - start_cpu) / repeat_count:.2f} s"
    )


def time_forecasts(grid: Grid, path: Path) -> None:
    index, frame = index_grid(grid), pd.read_parquet(path)
    shuffled = frame.sample(frac=1, random_state=1, ignore_index=True)
    absolute, is_load = shuffled.copy(), shuffled.element.str.match(r"load\.[^*]")
    absolute.loc[is_load, ["scale", "p_mw", "q_mvar"]] = np.random.default_rng(1).random((is_load.sum(), 3)) * [
        np.nan,
        0.01,
        0.003,
    ]
    print(f"{len(frame)} forecast rows, load average {os.getloadavg()[0]:.0f}")
    for name, data in {
        "Parquet": frame.to_parquet(),
        "Parquet, shuffled": shuffled.to_parquet(),
        "Parquet, shuffled, p_mw and q_mvar": absolute.to_parquet(),
        "CSV": frame.to_csv(index=False).encode(),
        "CSV, shuffled, p_mw and q_mvar": absolute.to_csv(index=False).encode(),
    }.items():
        print_timing(f"{name}, {len(data) / 1e6:.0f} MB", partial(parse_forecast, data, index))


def serve_finalizations(connection: Connection, tasks: list[tuple]) -> None:
    prepared = [(FeederFinalizer(feeder), task) for feeder, *task in tasks]
    while connection.recv_bytes():
        connection.send_bytes(encode_value([finalizer.finalize_solution(*task)[0] for finalizer, task in prepared]))


def time_finalization(grid: Grid, forecast: Forecast, files: dict[str, bytes], process_count: int) -> None:
    """Finalize the solution in ``files`` again. Node parts stay in the workers, as they do on a cluster."""
    header, network, summary = grid.header, forecast.transmission, decode_summary(files)
    solution, tables = decode_transmission_solution(header, files), decode_feeder_tables(files, header.feeder_names)
    voltages = solution.voltage_pu[find_bus_indices(network.buses, header.feeder_bus_numbers)]
    tasks = []
    for feeder, overrides, voltage_pu in zip(grid.feeders, forecast.feeders, voltages, strict=True):
        conditions = apply_overrides(feeder, overrides, header.settings)
        tasks.append((feeder, conditions, build_feeder_solution(tables[feeder.name]), voltage_pu, network.base_mva))
    tasks.sort(key=lambda task: len(task[0].circuit.nodes.name))
    context, connections, results = multiprocessing.get_context("fork"), [], {}
    gc.freeze()
    for index in range(process_count):
        connection, child_end = context.Pipe()
        context.Process(target=serve_finalizations, args=(child_end, tasks[index::process_count]), daemon=True).start()
        connections.append(connection)

    def finalize_feeders() -> None:
        for connection in connections:
            connection.send_bytes(b"finalize")
        for connection in connections:
            results.update(
                (item.check.feeder, item) for item in decode_value(connection.recv_bytes(), list[FeederResult])
            )

    print({name: f"{len(data) / 1e6:.2f} MB" for name, data in files.items()}, f"load average {os.getloadavg()[0]:.0f}")
    print_timing(f"encode and verify feeders, {process_count} processes", finalize_feeders)
    identity = {name: summary[name] for name in ("model_digest", "forecast_digest", "forecast_time", "solve_seconds")}
    ordered = [results[name] for name in header.feeder_names]
    control_cost, _ = sum_secondary_costs(network, solution, [result.check for result in ordered])
    solve_statistics = SolveStatistics(summary["objective"] + control_cost, 0, 0, 0.0, summary["kkt_residual"], False)
    print_timing("encode and verify transmission", partial(finalize_transmission, header, network, solution))
    transmission = finalize_transmission(header, network, solution)
    print_timing("assemble", partial(assemble_result, transmission, solve_statistics, ordered, **identity))
    print_timing("one feeder from nodes.parquet", partial(decode_table, files[NODES_FILE], header.feeder_names[-1]))
    print_timing("verify stored files, one process", partial(verify_result, grid, forecast, files), repeat_count=1)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("grid_directory", type=Path)
    parser.add_argument("--processes", type=int, default=os.cpu_count())
    arguments = parser.parse_args()
    grid = read_grid_directory(arguments.grid_directory, process_count=arguments.processes)
    path = min((arguments.grid_directory / "forecasts").glob("*.parquet"))
    time_forecasts(grid, path)
    forecast = read_forecast(path, grid)
    time_finalization(
        grid, forecast, solve_grid(grid, forecast, process_count=arguments.processes), arguments.processes
    )


if __name__ == "__main__":
    main()
