"""The smallest feeder whose check calls every kernel."""

import numpy as np

from tdopf.model.circuit import GROUND, AdmittanceElements, Circuit, Ders, Lines, Loads, Nodes, Source, VoltageLimits
from tdopf.model.grid import Feeder, FeederConditions


def build_minimal_feeder() -> Feeder:
    """Return one node with one load, which is on the edge of its model at 1 pu."""
    names, indices, floats, matrices = np.empty(0, "S1"), np.empty(0, np.int32), np.empty(0), np.empty(0, complex)
    zero, one, port = np.zeros(1, np.int32), np.ones(1), np.array([[0, GROUND]], np.int32)
    load_offset = np.array([0, 1], np.int32)
    circuit = Circuit(
        nodes=Nodes(np.array([b"bus.1"]), zero, one),
        source=Source(zero, np.ones(1, complex), np.ones((1, 1), complex)),
        lines=Lines(names, zero, indices, indices, matrices, matrices, floats),
        elements=AdmittanceElements(names, zero, indices, matrices, floats),
        loads=Loads(
            np.array([b"load.a"]), load_offset, port, zero + 3, 2 * one, one / 4, one / 2, one, np.zeros((1, 7))
        ),
        ders=Ders(names, zero, port[:0], indices, *[floats] * 10),
        voltage_limits=VoltageLimits(port, np.zeros(1, bool)),
        regulators=(),
        capacitors=(),
    )
    conditions = FeederConditions(one, one, floats, floats, floats, floats, 0.9, 1.1, 1.0, floats, floats, floats)
    return Feeder("minimal", 1, 1.0, circuit, conditions)
