"""N-1 screening on a cluster: its duration and CPU time, its effect on a forecast, and lightsim2grid beside it.

GRID_DIRECTORY needs a ``forecasts`` directory, as `tdopf generate` and `testbed.real_day.grid --forecasts` write it.
"""

import argparse
import itertools
import tempfile
import time
from pathlib import Path

import numpy as np
from lightsim2grid.lightsim2grid_cpp import ContingencyAnalysisCPP

from benchmarks.measurement import print_report, sum_cpu_seconds
from tdopf.client import Client
from tdopf.formats.matpower.reader import parse_matpower
from tdopf.formats.result.decoding import decode_transmission_tables
from tdopf.model.contingency import OperatingPoint, Outage, list_outages
from tdopf.model.result import build_transmission_solution
from tdopf.model.result_tables import SOLUTION_TABLES
from tdopf.solver.contingency.screening import OutageScreener, load_screening_kernels
from tdopf.solver.options import DEFAULT_CONTINGENCY_OPTIONS
from testbed.cluster import start_cluster
from testbed.oracle import outages as oracle
from testbed.service import publish_forecast

REPEAT_COUNT = 3
_SCREENING_HEAD_START_SECONDS = 3.0


def measure_cluster(arguments, report):
    """Return the operating point of the result that was screened, and its unsolved outages."""
    forecasts = enumerate(sorted((arguments.grid_directory / "forecasts").iterdir())[arguments.first_forecast :])
    with (
        tempfile.TemporaryDirectory() as directory,
        start_cluster(Path(directory), worker_count=arguments.workers) as cluster,
        Client(cluster.urls, cluster.tokens.admin, timeout=60) as client,
    ):
        grid = client.add_grid(arguments.grid_directory).grid.name
        publish_forecast(client, grid, *next(forecasts))
        for repeat, is_screening in itertools.product(range(REPEAT_COUNT), (False, True)):
            client.update_policy(grid, screens_contingencies=is_screening)
            time.sleep(_SCREENING_HEAD_START_SECONDS)
            result = publish_forecast(client, grid, *next(forecasts))
            name = f"forecast seconds {'during' if is_screening else 'without'} screening"
            report.setdefault(name, {})[f"run{repeat + 1}"] = result.case.latency_seconds
        cpu_seconds = sum_cpu_seconds(cluster)
        summary = result.get_contingencies(wait=600).summary
        report["screening"] = {name: getattr(summary, name) for name in summary.__struct_fields__}
        report["screening"]["core_seconds"] = sum_cpu_seconds(cluster) - cpu_seconds
        report["report bytes"] = sum(len(result.read_contingency_file(name)) for name in ("outages", "violations"))
        report["listed violations"] = result.read_contingency_table("violations")["limit"].value_counts().to_dict()
        files = {table.file_name: result.read_file(table.file_name) for table in SOLUTION_TABLES if not table.condition}
        solution = build_transmission_solution(decode_transmission_tables(files))
        names = result.read_contingency_table("outages").query("status == 'not_converged'")["outage"]
        unsolved = [Outage(name.startswith("gen"), int(name.split(".")[1]) - 1) for name in names]
        return OperatingPoint(parse_matpower(result.export_matpower(), "export"), solution), unsolved


def compare_states(point, outages):
    reader, voltage_errors, flow_errors = oracle.StateReader(point), [], []
    counts = dict.fromkeys(("only_tdopf_solves", "only_lightsim2grid_solves", "neither_solves"), 0)
    for outage in outages:
        actual, expected = reader.solve_outage(outage), oracle.solve_outage(point, outage)
        if actual and expected:
            voltage_errors.append(np.abs(actual[0] - expected[0]).max())
            flow_errors.append(np.abs(actual[1] - expected[1]).max())
        else:
            counts[
                "only_tdopf_solves" if actual else "only_lightsim2grid_solves" if expected else "neither_solves"
            ] += 1
    errors = {"max_voltage_error_pu": max(voltage_errors, default=0), "max_flow_error_mva": max(flow_errors, default=0)}
    return {"both_solve": len(flow_errors)} | counts | errors


def time_screener(point, outages):
    screener, start_time = OutageScreener(point), time.process_time()
    for outage in outages:
        screener.screen_outage(outage)
    return 1e3 * (time.process_time() - start_time) / len(outages)


def time_lightsim(point, outages):
    """Time its batch analysis with KLU and a distributed slack. It applies no reactive limits, and skips islanding."""
    network, solution = point.network, point.solution
    generators, is_energised, is_closed = network.generators, network.buses.in_service, network.branches.in_service
    rows = np.flatnonzero(generators.in_service)
    p_mw = solution.generator_p_mw[rows]
    weight = generators.p_max_mw[rows] - p_mw
    grid = oracle.build_lightsim_grid(point, is_energised, is_closed, generators.bus_index[rows], p_mw, weight)
    grid.change_algorithm("NR_KLU")
    analysis = ContingencyAnalysisCPP(grid)
    analysis.nb_thread, analysis.init_from_n_powerflow = 1, True
    analysis.change_algorithm("NR_KLU")
    # The oracle gives every branch a tap ratio, so lightsim2grid numbers them in one sequence.
    for outage in outages:
        if outage.is_generator:
            analysis.add_contingency_gen(int(np.searchsorted(rows, outage.row)))
        else:
            analysis.add_n1(int(is_closed[: outage.row].sum()))
    voltage = (solution.voltage_pu * np.exp(1j * np.radians(solution.angle_deg)))[is_energised]
    start_time = time.process_time()
    analysis.compute(voltage, oracle.ITERATION_LIMIT, DEFAULT_CONTINGENCY_OPTIONS.mismatch_tolerance_pu)
    analysis.compute_flows()
    return 1e3 * (time.process_time() - start_time) / analysis.nb_converged()


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("grid_directory", type=Path)
    parser.add_argument("--workers", type=int, default=32)
    parser.add_argument("--first-forecast", type=int, default=0, help="The index of the first of seven forecasts.")
    parser.add_argument("--timed-outages", type=int, default=300)
    parser.add_argument("--compared-outages", type=int, default=40)
    arguments, report = parser.parse_args(), {}
    point, unsolved = measure_cluster(arguments, report)
    load_screening_kernels()
    outages = list(np.random.default_rng(0).permutation(list_outages(point.network)))
    for repeat, (name, measure) in itertools.product(
        range(REPEAT_COUNT), [("tdopf", time_screener), ("lightsim2grid", time_lightsim)]
    ):
        milliseconds = measure(point, outages[: arguments.timed_outages])
        report.setdefault(f"{name} CPU ms per outage", {})[f"run{repeat + 1}"] = milliseconds
    report["random outages"] = compare_states(point, outages[: arguments.compared_outages])
    report["unsolved outages"] = compare_states(point, unsolved[: arguments.compared_outages])
    print_report(report, None, None)


if __name__ == "__main__":
    main()
