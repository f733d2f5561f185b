"""Size a generated network's compensators and limits so that its witness is feasible for every forecast.

In the witness, all generators deliver the same fraction of their capacity and hold one voltage setpoint.
"""

from collections.abc import Callable
from dataclasses import replace

import numpy as np

from tdopf.model.arrays import BoolArray, ComplexArray, FloatArray
from tdopf.model.transmission import Generators, TransmissionNetwork
from tdopf.synthetic.envelope import BUS_NOISE, HOST_WINDOW, LEVEL_MAX, LEVEL_MIN
from tdopf.synthetic.hosting import FeederDemand
from tdopf.synthetic.power_flow import OperatingPoint, PowerFlow, VoltageCollapseError

SETPOINT_PU = 1.02
_LEVELS = np.linspace(LEVEL_MIN, LEVEL_MAX, 3)
_NOISE_SAMPLE_COUNT = 6
# Times the RMS effect of noise drawn at its bounds, which is over twice the standard deviation of a forecast's noise.
_NOISE_MARGIN = 3
_FLOW_MARGIN = 1.05
_DERATED_SHARE = 0.1
_LARGE_DEMAND_MW = 80


def size_network(
    network: TransmissionNetwork, feeders: FeederDemand, rng: np.random.Generator
) -> tuple[TransmissionNetwork, FloatArray]:
    """Return the network with its final limits, and the centre of each bus's range of witness voltages."""
    buses, branches = network.buses, network.branches
    indices = np.arange(len(buses.number))
    is_host = np.isin(indices, feeders.bus_index)
    is_regulated = np.isin(indices, network.generators.bus_index)
    is_regulated |= buses.load_mw + feeders.sum_draw_mva(1.0, len(indices)).real > _LARGE_DEMAND_MW
    while True:
        try:
            witness = _Witness(network, feeders, is_regulated, rng)
            low, high = witness.compute_range(lambda point: point.voltage_pu)
        except VoltageCollapseError as error:
            low = high = error.voltage_pu
        excess = np.maximum(buses.voltage_min_pu - low, high - buses.voltage_max_pu)
        excess = np.maximum(excess, is_host * (high - low - HOST_WINDOW * (high + low)))
        if excess.max() <= 0:
            break
        # A compensator goes to each violated bus that has no worse neighbour.
        worst_nearby = excess.copy()
        np.maximum.at(worst_nearby, branches.from_index, excess[branches.to_index])
        np.maximum.at(worst_nearby, branches.to_index, excess[branches.from_index])
        is_regulated |= (excess > 0) & (excess == worst_nearby)

    # Derated branches stand for corridors that were built for today's flows; an economic dispatch congests them.
    _, flow_mva = witness.compute_range(lambda point: point.flow_mva)
    rating_mva = branches.rating_mva * np.where(rng.random(len(flow_mva)) < _DERATED_SHARE, 0.1, 1)
    _, angle_rad = witness.compute_range(
        lambda point: np.abs(point.angle_rad[branches.from_index] - point.angle_rad[branches.to_index])
    )
    angle_deg = np.maximum(branches.angle_max_deg, np.ceil(_FLOW_MARGIN * np.degrees(angle_rad)))
    rating_mva = np.ceil(np.maximum(rating_mva, _FLOW_MARGIN * flow_mva))
    branches = replace(branches, rating_mva=rating_mva, angle_min_deg=-angle_deg, angle_max_deg=angle_deg)
    generators = _size_generators(network.generators, is_regulated, witness)
    return replace(network, branches=branches, generators=generators), (low + high) / 2


class _Witness:
    """Power flows over the range of load levels, with and without the largest generator, and under sampled noise."""

    def __init__(
        self, network: TransmissionNetwork, feeders: FeederDemand, is_regulated: BoolArray, rng: np.random.Generator
    ) -> None:
        buses, generators = network.buses, network.generators
        bus_count = len(buses.number)
        power_flow = PowerFlow(network)
        capacity_mw = np.bincount(generators.bus_index, generators.p_max_mw, bus_count).astype(float)
        firm_capacity_mw = capacity_mw * (np.arange(bus_count) != capacity_mw.argmax())

        def compute_demand(level: float, noise: float) -> ComplexArray:
            bus_level = level * (1 + noise * BUS_NOISE * rng.choice([-1, 1], bus_count))
            feeder_level = level * (1 + noise * feeders.volatility * rng.choice([-1, 1], len(feeders.volatility)))
            return bus_level * (buses.load_mw + 1j * buses.load_mvar) + feeders.sum_draw_mva(feeder_level, bus_count)

        self._points: list[OperatingPoint] = []
        for capacity in (capacity_mw, firm_capacity_mw):
            start: tuple[FloatArray, FloatArray] = (np.full(bus_count, SETPOINT_PU), np.zeros(bus_count))
            for level in _LEVELS:
                self._points.append(power_flow.solve(compute_demand(level, 0), capacity, is_regulated, *start))
                start = (self._points[-1].voltage_pu, self._points[-1].angle_rad)
        self._noisy_points = [
            power_flow.solve(compute_demand(LEVEL_MAX, 1), firm_capacity_mw, is_regulated, *start)
            for _ in range(_NOISE_SAMPLE_COUNT)
        ]

    def compute_range(self, measure: Callable[[OperatingPoint], FloatArray]) -> tuple[FloatArray, FloatArray]:
        values = np.array([measure(point) for point in self._points])
        deviations = np.array([measure(point) for point in self._noisy_points]) - values[-1]
        margin = _NOISE_MARGIN * np.sqrt(np.mean(deviations**2, axis=0))
        return values.min(axis=0) - margin, values.max(axis=0) + margin


def _size_generators(generators: Generators, is_regulated: BoolArray, witness: _Witness) -> Generators:
    """Widen the limits to the witness's range, and append the compensators as generators of zero capacity.

    The largest generator's bus gets a compensator too, so that it stays regulated when that generator is lost.
    """
    needs_compensator = is_regulated.copy()
    needs_compensator[np.delete(generators.bus_index, generators.p_max_mw.argmax())] = False
    bus_index = np.concatenate([generators.bus_index, np.flatnonzero(needs_compensator)]).astype(np.int32)
    padding = (0, needs_compensator.sum())
    p_low, _ = witness.compute_range(lambda point: point.dispatch_fraction * generators.p_max_mw)
    _, fraction_max = witness.compute_range(lambda point: np.array(point.dispatch_fraction))
    if fraction_max >= 1:
        raise RuntimeError(f"the witness needs {fraction_max:.2f} times the generators' capacity")
    q_low, q_high = witness.compute_range(lambda point: point.generation_mvar[bus_index])
    q_margin = 1 + 0.05 * (q_high - q_low)
    return replace(
        generators,
        bus_index=bus_index,
        in_service=np.ones(len(bus_index), dtype=bool),
        p_min_mw=np.pad(np.minimum(generators.p_min_mw, np.floor(0.9 * p_low)), padding),
        p_max_mw=np.pad(generators.p_max_mw, padding),
        q_min_mvar=np.floor(np.minimum(np.pad(generators.q_min_mvar, padding), q_low - q_margin)),
        q_max_mvar=np.ceil(np.maximum(np.pad(generators.q_max_mvar, padding), q_high + q_margin)),
        cost_polynomial=np.pad(generators.cost_polynomial, (padding, (0, 0))),
    )
