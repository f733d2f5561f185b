"""The smallest models, on which kernels are run once to compile them."""

import numpy as np

from tdopf.model.circuit import (
    GROUND,
    AdmittanceElements,
    Circuit,
    Ders,
    Lines,
    Loads,
    Nodes,
    RatedCurrents,
    Source,
    VoltageLimits,
)
from tdopf.model.der_rules import create_neutral_rules
from tdopf.model.grid import Feeder, FeederConditions
from tdopf.model.transmission import Branches, Buses, Generators, TransmissionNetwork


def build_minimal_feeder() -> Feeder:
    """Return one node with one load, which is on the edge of its model at 1 pu."""
    names, indices, floats, matrices = np.empty(0, "S1"), np.empty(0, np.int32), np.empty(0), np.empty(0, complex)
    zero, one, port = np.zeros(1, np.int32), np.ones(1), np.array([[0, GROUND]], np.int32)
    load_offset = np.array([0, 1], np.int32)
    der_arrays = (floats, floats, floats, floats, floats, floats, floats, floats, floats, floats)
    circuit = Circuit(
        nodes=Nodes(np.array([b"bus.1"]), zero, one),
        source=Source(zero, np.ones(1, complex), np.ones((1, 1), complex)),
        lines=Lines(names, zero, indices, indices, matrices, matrices, floats, floats > 0),
        elements=AdmittanceElements(
            names, zero, indices, matrices, RatedCurrents(indices, matrices, floats, indices, floats > 0, floats > 0)
        ),
        loads=Loads(
            np.array([b"load.a"]),
            load_offset,
            port,
            zero + 3,
            2 * one,
            one / 4,
            one / 2,
            one,
            np.zeros((1, 7)),
            zero > 0,
        ),
        ders=Ders(names, zero, port[:0], indices, *der_arrays, create_neutral_rules(0), floats > 0),
        voltage_limits=VoltageLimits(port, one),
        regulators=(),
        capacitors=(),
    )
    conditions = FeederConditions(
        one, one, floats, floats, floats, floats, floats, floats, floats, floats, 0.9, 1.1, 1.0, floats, floats, floats
    )
    return Feeder("minimal", 1, 1.0, circuit, conditions)


def build_minimal_network() -> TransmissionNetwork:
    """Return buses 1 and 2, each with a load, one branch and one generator."""
    one, pair, zero, true = np.ones(1), np.ones(2), np.zeros(1, np.int32), np.ones(1, bool)
    numbers = np.array([1, 2])
    return TransmissionNetwork(
        100.0,
        Buses(numbers, numbers > 0, numbers == 1, pair, pair, pair, pair, pair, 0.9 * pair, 1.1 * pair),
        Generators(zero, true, 0 * one, 99 * one, -99 * one, 99 * one, np.ones((1, 3)), zero[:0], one[:0], one[:0]),
        Branches(zero, zero + 1, true, one / 100, one / 10, 0 * one, one, 0 * one, 99 * one, -30 * one, 30 * one),
    )
