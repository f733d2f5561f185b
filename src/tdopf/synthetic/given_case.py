"""Witness points of a user's transmission case, whose limits the generator must not change."""

from contextlib import suppress
from dataclasses import replace
from pathlib import Path

import numpy as np

from tdopf.formats.matpower.reader import read_matpower
from tdopf.model.arrays import IndexArray
from tdopf.model.errors import InputError
from tdopf.model.transmission import TransmissionNetwork
from tdopf.solver.interface import SolveError
from tdopf.solver.transmission_only import solve_transmission
from tdopf.synthetic.envelope import HOST_WINDOW

_LOAD_SWING_PERCENTS = (2, 4, 8, 15, 30)


class GivenCase:
    def __init__(self, path: Path) -> None:
        self.network = network = read_matpower(path)
        if not (network.buses.load_mw[network.buses.in_service] > 0).any():
            raise InputError(f"{path}: no bus in service has a positive Pd to move into feeders")
        try:
            optimum = solve_transmission(network)
        except SolveError as error:
            raise InputError(f"{path}: no solution was found for the case without feeders: {error}") from error
        self.optimal_voltage_pu = optimum.solution.voltage_pu
        self._warm_start = optimum.warm_start

    def find_load_swing(self, hosts: IndexArray) -> float:
        """Return the largest fraction by which the load can fall, among ``_LOAD_SWING_PERCENTS``.

        The load falls in small warm-started steps, because a cold solve can fail on a feasible load. The result would
        then depend on the solver's version.
        """
        swing, warm_start = 0.0, self._warm_start
        with suppress(SolveError):
            for percent in range(1, max(_LOAD_SWING_PERCENTS) + 1):
                warm_start = solve_transmission(self._restrict_network(hosts, 1 - percent / 100), warm_start).warm_start
                if percent in _LOAD_SWING_PERCENTS:
                    swing = percent / 100
        return swing

    def is_solvable_without(self, lost_generator: int, hosts: IndexArray, load_scale: float) -> bool:
        network = self._restrict_network(hosts, load_scale)
        in_service = network.generators.in_service.copy()
        in_service[lost_generator] = False
        try:
            solve_transmission(replace(network, generators=replace(network.generators, in_service=in_service)))
        except SolveError:
            return False
        return True

    def _restrict_network(self, hosts: IndexArray, load_scale: float) -> TransmissionNetwork:
        """Return the case at ``load_scale``, with the voltages at ``hosts`` within HOST_WINDOW of the optimum's."""
        buses = self.network.buses
        low, high = buses.voltage_min_pu.copy(), buses.voltage_max_pu.copy()
        low[hosts] = np.maximum(low, self.optimal_voltage_pu * (1 - HOST_WINDOW))[hosts]
        high[hosts] = np.minimum(high, self.optimal_voltage_pu * (1 + HOST_WINDOW))[hosts]
        buses = replace(buses, voltage_min_pu=low, voltage_max_pu=high)
        buses = replace(buses, load_mw=load_scale * buses.load_mw, load_mvar=load_scale * buses.load_mvar)
        return replace(self.network, buses=buses)
