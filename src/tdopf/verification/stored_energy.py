"""The check of the energy that a stored result passes on to the next case."""

import numpy as np

from tdopf.model.arrays import FloatArray, NameArray
from tdopf.model.der_bounds import list_stored_energy
from tdopf.model.grid import Feeder, FeederConditions
from tdopf.verification.findings import Violation


def verify_stored_energy(
    feeder: Feeder, conditions: FeederConditions, names: NameArray, stated_kwh: FloatArray
) -> list[Violation]:
    """Compare the column ``stored_kwh``, whose rows have each DER's name once, with the case's own."""
    expected_kwh = list_stored_energy(feeder.circuit.ders, conditions.der_stored_kwh)
    stated_kwh = stated_kwh[np.argsort(names)[np.argsort(np.argsort(feeder.circuit.ders.name))]]
    return [
        Violation(
            feeder.name,
            feeder.circuit.ders.name[row].decode(),
            "stored_kwh",
            None,
            detail=f"stated {stated_kwh[row]:g} kWh, but the case started from {expected_kwh[row]:g} kWh",
        )
        for row in np.flatnonzero(~np.isclose(stated_kwh, expected_kwh, rtol=1e-9, equal_nan=True))
    ]
