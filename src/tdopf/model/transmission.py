"""The balanced transmission network, in MATPOWER's units and row order, out-of-service rows included.

An absent limit is an infinity. A forecast yields a modified copy of the network.
"""

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np

from tdopf.model.arrays import BoolArray, FloatArray, IndexArray, IntegerArray


@dataclass(frozen=True, slots=True)
class Buses:
    number: IntegerArray
    in_service: BoolArray
    is_reference: BoolArray  # Exactly one bus of each in-service island; its angle is zero.
    load_mw: FloatArray
    load_mvar: FloatArray
    shunt_mw: FloatArray  # Gs: consumed at 1 pu.
    shunt_mvar: FloatArray  # Bs: injected at 1 pu.
    base_kv: FloatArray
    voltage_min_pu: FloatArray
    voltage_max_pu: FloatArray


@dataclass(frozen=True, slots=True)
class Generators:
    """A generator's cost in $/h is its polynomial plus the maximum over its segments, if it has any."""

    bus_index: IndexArray
    in_service: BoolArray  # False if the bus is out of service.
    p_min_mw: FloatArray
    p_max_mw: FloatArray
    q_min_mvar: FloatArray
    q_max_mvar: FloatArray
    cost_polynomial: FloatArray  # [generator, k] multiplies p_mw ** k; at least three columns.
    segment_generator: IndexArray  # Ascending generator index of each convex piecewise-linear cost segment.
    segment_slope: FloatArray  # $/MWh
    segment_intercept: FloatArray  # $/h at p_mw = 0


@dataclass(frozen=True, slots=True)
class Branches:
    from_index: IndexArray
    to_index: IndexArray
    in_service: BoolArray  # False if either bus is out of service.
    resistance_pu: FloatArray
    reactance_pu: FloatArray
    charging_pu: FloatArray  # Total susceptance.
    tap_ratio: FloatArray  # 1 for a line.
    shift_deg: FloatArray
    rating_mva: FloatArray
    angle_min_deg: FloatArray
    angle_max_deg: FloatArray


@dataclass(frozen=True, slots=True)
class TransmissionNetwork:
    base_mva: float
    buses: Buses
    generators: Generators
    branches: Branches


def find_bus_indices(buses: Buses, bus_numbers: Sequence[int]) -> IntegerArray:
    """Return the row of each of ``bus_numbers``, which must all exist."""
    order = np.argsort(buses.number)
    return order[np.searchsorted(buses.number, bus_numbers, sorter=order)]
