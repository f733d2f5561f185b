"""The small fixture grid at Ipopt's optimum without secondary costs, for tests of results and the release check."""

from copy import deepcopy
from dataclasses import dataclass, replace
from functools import cache

import numpy as np

from tdopf.formats.grid.directory import read_grid_directory
from tdopf.model.grid import Grid
from tdopf.model.shortage import ShortagePolicy
from tdopf.model.solution import FeederSolution, SolveStatistics, TransmissionSolution
from tdopf.model.transmission import find_bus_indices
from tdopf.results.pipeline import FeederFinalizer, assemble_result, finalize_transmission
from testbed.grids import SMALL_GRID_DIRECTORY
from testbed.oracle.monolithic import solve_monolithic_grid
from testbed.secondary_costs import set_secondary_cost_scale
from tests.support.solving import update_conditions


@dataclass
class SolvedGrid:
    grid: Grid
    transmission: TransmissionSolution
    feeders: list[FeederSolution]
    statistics: SolveStatistics

    def get_feeder(self, name):
        """Return the feeder, its solution and the voltage of its transmission bus."""
        index = self.grid.header.feeder_names.index(name)
        feeder = self.grid.feeders[index]
        (bus_index,) = find_bus_indices(self.grid.header.transmission.buses, [feeder.bus_number])
        return feeder, self.feeders[index], self.transmission.voltage_pu[bus_index]

    def finalize_feeders(self):
        """Return each feeder's result and node part."""
        base_mva = self.grid.header.transmission.base_mva
        return [
            FeederFinalizer(feeder).finalize_solution(feeder.conditions, solution, voltage_pu, base_mva)
            for feeder, solution, voltage_pu in map(self.get_feeder, self.grid.header.feeder_names)
        ]

    def assemble_files(self, finalized_feeders=None, network=None, **options):
        header, finalized_feeders = self.grid.header, finalized_feeders or self.finalize_feeders()
        options = {"model_digest": "m", "forecast_digest": "f", "forecast_time": None, "solve_seconds": 1} | options
        results = [result for result, _ in finalized_feeders]
        transmission = finalize_transmission(header, network or header.transmission, self.transmission)
        assembled = assemble_result(transmission, self.statistics, results, **options)
        return assembled.join_files(part for _, part in finalized_feeders)


@cache
def _read_grid():
    return set_secondary_cost_scale(read_grid_directory(SMALL_GRID_DIRECTORY, process_count=1), 0)


def _add_shortage(grid):
    """Bus 10 lacks supply although branches 2 and 4 carry their ratings C. Branch 1 is overloaded less.

    The feeder ``passive`` cannot carry its load.
    """
    network = grid.header.transmission
    rating_mva, emergency_mva = np.array([15.0, 20, 100, 22]), np.array([60.0, 25, 100, 40])
    branches = replace(network.branches, rating_mva=rating_mva, emergency_rating_mva=np.outer(emergency_mva, [1, 1]))
    network.buses.load_mw[3] = 80
    settings = replace(grid.header.settings, shortage=ShortagePolicy(branch_overload_price_per_mvah=5000))
    header = replace(grid.header, transmission=replace(network, branches=branches), settings=settings)
    return update_conditions(replace(grid, header=header), "passive", ampacity_scale=0.1)


@cache
def _solve_grid(has_shortage):
    grid = copy_small_grid()
    # The oracle smooths the edges of load models, and this feeder's optimum is on one unless the edge moves.
    grid.feeders[grid.header.feeder_names.index("regulators")].circuit.loads.vmin_pu[:] = 0.9
    grid = _add_shortage(grid) if has_shortage else grid
    result = solve_monolithic_grid(grid)
    statistics = SolveStatistics(result.objective, result.iteration_count, 0, 1e-9, 1e-9, False)
    return SolvedGrid(grid, result.transmission, result.feeders, statistics)


def copy_small_grid():
    return deepcopy(_read_grid())


def copy_solved_grid(has_shortage=False):
    """Return a copy whose arrays a test may modify; the solution shares none with the grid."""
    solved = _solve_grid(has_shortage)
    return SolvedGrid(*map(deepcopy, (solved.grid, solved.transmission, solved.feeders, solved.statistics)))
