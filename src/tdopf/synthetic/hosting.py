"""Which transmission bus hosts each feeder, and what the feeders draw there in the witness."""

from dataclasses import dataclass

import numpy as np

from tdopf.model.arrays import ComplexArray, FloatArray, IndexArray

_FEEDERS_PER_HUB = 400
_HUB_FEEDER_RANGE = (30, 46)


@dataclass(frozen=True, slots=True)
class FeederDemand:
    bus_index: IndexArray
    volatility: FloatArray
    draw_polynomial_mva: ComplexArray  # [feeder, k] multiplies the feeder's load level ** k.

    def sum_draw_mva(self, feeder_level: FloatArray | float, bus_count: int) -> ComplexArray:
        draw_mva = np.polynomial.polynomial.polyval(feeder_level, self.draw_polynomial_mva.T, tensor=False)
        total_mva = np.zeros(bus_count, dtype=complex)
        np.add.at(total_mva, self.bus_index, draw_mva)
        return total_mva


def choose_host_buses(load_mw: FloatArray, feeder_peak_mw: FloatArray, rng: np.random.Generator) -> IndexArray:
    """Return a bus index for each feeder.

    A few of the largest loads are hubs of 30 to 45 feeders (a third of the feeders, if that is fewer). The other
    feeders go in small groups to buses drawn in proportion to the load that is not yet matched by feeders.
    """
    feeder_count = len(feeder_peak_mw)
    hubs = np.argsort(load_mw, kind="stable")[-max(1, feeder_count // _FEEDERS_PER_HUB) :].tolist()
    unmatched_mw = load_mw.copy()
    hosts = np.zeros(feeder_count, dtype=np.int32)
    pending = rng.permutation(feeder_count)
    while len(pending):
        if hubs:
            bus, group_size = hubs.pop(), min(int(rng.integers(*_HUB_FEEDER_RANGE)), 1 + feeder_count // 3)
        else:
            weight = np.maximum(unmatched_mw - feeder_peak_mw[pending[0]], 1e-6 * (load_mw > 0))
            bus = rng.choice(len(weight), p=weight / weight.sum())
            group_size = int(np.clip(unmatched_mw[bus] // feeder_peak_mw.mean(), 1, rng.geometric(0.4)))
        group, pending = pending[:group_size], pending[group_size:]
        hosts[group] = bus
        unmatched_mw[bus] -= feeder_peak_mw[group].sum()
    return hosts
