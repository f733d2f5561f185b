"""The generator's feasibility claim, re-derived from a grid's files with the importer and the verifier's power flow."""

from dataclasses import dataclass, replace

import numpy as np

from tdopf.model.solution import FeederSolution
from tdopf.synthetic.envelope import LEVEL_MAX
from tdopf.synthetic.feeder_ders import SUPPORT_HEADROOM, SUPPORT_KVAR_PER_KW, SUPPORT_NAME
from tdopf.synthetic.forecast_basis import read_forecast_basis
from tdopf.synthetic.power_flow import PowerFlow
from tdopf.synthetic.transmission_witness import SETPOINT_PU
from testbed.dispatch import solve_dispatch
from testbed.oracle.feeder import FeederModel
from testbed.oracle.monolithic import resolve_forecast


@dataclass(frozen=True)
class WitnessSlacks:
    """The smallest distance to each kind of limit; negative if it is violated."""

    feeder_voltage_pu: float
    feeder_current: float  # Relative.
    bus_voltage_pu: float
    branch_flow: float  # Relative.
    generator_mw: float
    generator_mvar: float


class GridWitness:
    """The coupled witness of a grid whose transmission network was generated."""

    def __init__(self, grid_directory, grid):
        self._grid, self._demand = grid, read_forecast_basis(grid_directory).demand
        models = (FeederModel(feeder, feeder.conditions) for feeder in grid.feeders)
        self._start_voltages = [model.voltage @ model.program.start for model in models]

    def compute_slacks(self, forecast):
        network, feeders, conditions = resolve_forecast(self._grid, forecast)
        buses, generators, hosts = network.buses, network.generators, self._demand.bus_index
        bus_count = len(buses.number)
        levels = [
            each.load_kw.sum() / feeder.conditions.load_kw.sum()
            for feeder, each in zip(feeders, conditions, strict=True)
        ]
        solutions = list(map(_dispatch_ders, feeders, levels, self._demand.volatility, self._start_voltages))

        def sum_by_bus(values):
            return np.bincount(generators.bus_index, values * generators.in_service, bus_count)

        power_flow, capacity_mw, is_regulated = PowerFlow(network), sum_by_bus(generators.p_max_mw), sum_by_bus(1) > 0
        draw_mva = self._demand.sum_draw_mva(np.array(levels), bus_count)
        start = np.full(bus_count, SETPOINT_PU), np.zeros(bus_count)
        for _ in range(3):  # Each pass cuts the boundary mismatch about a hundredfold.
            point = power_flow.solve(buses.load_mw + 1j * buses.load_mvar + draw_mva, capacity_mw, is_regulated, *start)
            start = point.voltage_pu, point.angle_rad
            source_pu = point.voltage_pu[hosts] * [feeder.source_ratio for feeder in feeders]
            flows = list(map(solve_dispatch, feeders, conditions, solutions, source_pu))
            solutions = [replace(each, voltage_pu=flow.voltage_pu) for each, flow in zip(solutions, flows, strict=True)]
            draw_mva = np.zeros(bus_count, complex)
            np.add.at(draw_mva, hosts, [flow.draw_mva for flow in flows])

        q_bounds = [sum_by_bus(bound)[is_regulated] for bound in (generators.q_min_mvar, generators.q_max_mvar)]
        p_bounds = [bound[capacity_mw > 0] for bound in (sum_by_bus(generators.p_min_mw), capacity_mw)]
        return WitnessSlacks(
            feeder_voltage_pu=min(
                _compute_slack(np.abs(flow.voltage_pu), each.voltage_min_pu, each.voltage_max_pu)
                for flow, each in zip(flows, conditions, strict=True)
            ),
            feeder_current=1 - max(flow.loading for flow in flows),
            bus_voltage_pu=_compute_slack(point.voltage_pu, buses.voltage_min_pu, buses.voltage_max_pu),
            branch_flow=1 - (point.flow_mva / network.branches.rating_mva).max(),
            generator_mw=_compute_slack(point.dispatch_fraction * p_bounds[1], *p_bounds),
            generator_mvar=_compute_slack(point.generation_mvar[is_regulated], *q_bounds),
        )


def _dispatch_ders(feeder, level, volatility, voltage_pu):
    ders = feeder.circuit.ders
    share = (ders.name == SUPPORT_NAME.encode()) * level / (SUPPORT_HEADROOM * LEVEL_MAX * (1 + volatility))
    p_kw = np.minimum(share, 1) * ders.nominal_kw
    return FeederSolution(voltage_pu, p_kw, SUPPORT_KVAR_PER_KW * p_kw, feeder.conditions.device_setting)


def _compute_slack(value, lower, upper):
    return min((value - lower).min(), (upper - value).min())
