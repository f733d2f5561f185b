"""Forecasts whose optimum does not depend on what earlier cases did to the batteries."""

import io

import pandas as pd

from tdopf.model.der_bounds import find_energy_limited


def add_stored_energy(table, grid):
    """Return the Parquet bytes ``table`` with each battery's energy in the model."""
    rows = [
        {"feeder": feeder.name, "element": name.decode(), "stored_kwh": stored_kwh}
        for feeder in grid.feeders
        for ders in [feeder.circuit.ders]
        for name, stored_kwh, is_limited in zip(ders.name, ders.stored_kwh, find_energy_limited(ders), strict=True)
        if is_limited
    ]
    frame = pd.concat(
        [pd.read_parquet(io.BytesIO(table)).astype({"feeder": object, "element": object}), pd.DataFrame(rows)]
    )
    return (
        frame.groupby(["feeder", "element"], as_index=False, dropna=False, sort=False).first().to_parquet(index=False)
    )
