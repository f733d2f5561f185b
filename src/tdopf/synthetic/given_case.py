"""Witness points of a user's transmission case, whose limits the generator must not change."""

from dataclasses import replace
from pathlib import Path

import numpy as np

from tdopf.formats.matpower import read_matpower
from tdopf.model.arrays import IndexArray
from tdopf.model.errors import InputError
from tdopf.solver.interface import SolveError
from tdopf.solver.transmission_only import solve_transmission
from tdopf.synthetic.envelope import HOST_WINDOW


class GivenCase:
    def __init__(self, path: Path) -> None:
        self.network = network = read_matpower(path)
        if not (network.buses.load_mw[network.buses.in_service] > 0).any():
            raise InputError(f"{path}: no bus in service has a positive Pd to move into feeders")
        try:
            self.optimal_voltage_pu = solve_transmission(network).solution.voltage_pu
        except SolveError as error:
            raise InputError(f"{path}: no solution was found for the case without feeders: {error}") from error

    def is_solvable(self, hosts: IndexArray, load_scale: float, lost_generator: int | None = None) -> bool:
        """Return whether a solution is found with the voltages at ``hosts`` within HOST_WINDOW of the optimum's."""
        buses, generators = self.network.buses, self.network.generators
        low, high = buses.voltage_min_pu.copy(), buses.voltage_max_pu.copy()
        low[hosts] = np.maximum(low, self.optimal_voltage_pu * (1 - HOST_WINDOW))[hosts]
        high[hosts] = np.minimum(high, self.optimal_voltage_pu * (1 + HOST_WINDOW))[hosts]
        buses = replace(buses, voltage_min_pu=low, voltage_max_pu=high)
        buses = replace(buses, load_mw=load_scale * buses.load_mw, load_mvar=load_scale * buses.load_mvar)
        in_service = generators.in_service & (np.arange(len(generators.in_service)) != lost_generator)
        network = replace(self.network, buses=buses, generators=replace(generators, in_service=in_service))
        try:
            solve_transmission(network)
        except SolveError:
            return False
        return True
