"""Another ``secondary_cost_scale`` for an imported grid, and the movement between two results."""

from dataclasses import replace

import numpy as np

from tdopf.formats.result.files import decode_table
from tdopf.model.conditions import get_device_ranges
from tdopf.model.secondary_costs import compute_der_sizes


def set_secondary_cost_scale(grid, scale):
    settings = replace(grid.header.settings, secondary_cost_scale=float(scale))
    return replace(grid, header=replace(grid.header, settings=settings))


def _measure_changes(files, other_files, table, column):
    first, second = (decode_table(each[f"{table}.parquet"])[column].to_numpy() for each in (files, other_files))
    return abs(first - second)


def measure_largest_move(grid, files, other_files):
    """Return the largest change of a continuous setpoint, relative to its range, or for a DER to its size."""
    generators, buses = grid.header.transmission.generators, grid.header.transmission.buses
    der_size_kva = 1e3 * np.concatenate([[], *(compute_der_sizes(feeder.circuit.ders) for feeder in grid.feeders)])
    ranges = {
        ("generators", "p_mw"): generators.p_max_mw - generators.p_min_mw,
        ("generators", "q_mvar"): generators.q_max_mvar - generators.q_min_mvar,
        ("generators", "vm_pu"): (buses.voltage_max_pu - buses.voltage_min_pu)[generators.bus_index],
        ("ders", "p_kw"): der_size_kva,
        ("ders", "q_kvar"): der_size_kva,
    }
    return max(
        float((_measure_changes(files, other_files, *key)[size > 0] / size[size > 0]).max(initial=0.0))
        for key, size in ranges.items()
    )


def count_device_steps(grid, files, other_files):
    """Return the count of tap and capacitor steps between two results."""
    steps = np.concatenate([[], *(get_device_ranges(feeder.circuit)[:, 2] for feeder in grid.feeders)])
    return round((_measure_changes(files, other_files, "devices", "setting") / steps).sum())
