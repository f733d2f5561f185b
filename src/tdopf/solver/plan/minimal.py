"""Horizons without feeders."""

from collections.abc import Sequence

import numpy as np

from tdopf.model.arrays import FloatArray
from tdopf.model.plan import Batteries, DerGroups, FeederTotals, Horizon
from tdopf.model.transmission import TransmissionNetwork


def create_network_horizon(
    networks: Sequence[TransmissionNetwork], duration_hours: FloatArray, ramp_mw_per_hour: FloatArray
) -> Horizon:
    """Return the horizon of ``networks`` without feeders and batteries."""
    index, row, table = np.empty(0, np.int64), np.empty(0), np.empty((len(networks), 0))
    return Horizon(
        duration_hours,
        tuple(networks),
        ramp_mw_per_hour,
        FeederTotals(index, row > 0, table > 0, table.astype(complex), table, table),
        DerGroups(index, table, table, table, table),
        Batteries(index, index, row, row, row, row, table, table, table, table, table, table, table),
    )
