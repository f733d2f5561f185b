"""Small random transmission networks whose outages are hard for a power flow."""

import numpy as np

from tdopf.formats.matpower.reader import parse_matpower
from tdopf.model.transmission import TransmissionNetwork


def draw_network(seed: int, index: int, *, has_series_capacitors: bool = True) -> TransmissionNetwork:
    """Return a ring of 4-8 buses with chords, off-nominal taps and narrow reactive ranges. It can be infeasible.

    A series capacitor has a bus of its own, and cancels 30-110% of its line's reactance; a third cancel it exactly.
    """
    rng = np.random.default_rng([seed, index])
    bus_count, base_mva = int(rng.integers(4, 9)), rng.choice([10.0, 100.0, 1000.0])
    load_mw = rng.uniform(10, 70, bus_count) * ((rng.random(bus_count) < 0.7) | (np.arange(bus_count) == 2))
    buses = [(mw, mw * rng.uniform(-0.05, 0.35)) for mw in load_mw]
    total_mw, generators, costs = load_mw.sum(), [], []
    generator_buses = [0, *rng.choice(bus_count, rng.integers(2, 4))]
    for bus in generator_buses:
        p_max_mw = total_mw * rng.uniform(1.8, 3.0) / len(generator_buses)
        q_max_mvar, q_min_mvar = p_max_mw * rng.uniform(0.08, 0.5, 2) * [1, -1]
        generators.append((bus + 1, 0, 0, q_max_mvar, q_min_mvar, 1, 100, 1, p_max_mw, 0))
        costs.append((2, 0, 0, 3, rng.uniform(0.005, 0.05), rng.uniform(10, 80), 0))
    ends = [(bus, (bus + 1) % bus_count) for bus in range(bus_count)]
    ends += [tuple(rng.choice(bus_count, 2, replace=False)) for _ in range(rng.integers(1, 4))]
    length, branches = rng.choice([0.3, 1.0, 2.0]) * base_mva / total_mw, []
    for first, second in ends:
        reactance = length * rng.uniform(0.1, 0.45)
        resistance, charging = reactance * rng.uniform(0.02, 0.2), rng.uniform(0, 0.04) * total_mw / base_mva
        rating_mva = total_mw * rng.uniform(0.3, 0.9) * (rng.random() < 0.7)
        tap = rng.uniform(0.97, 1.03) * (rng.random() < 0.4)
        if has_series_capacitors and rng.random() < 0.2:
            buses.append((0, 0))
            is_resonant = rng.random() < 1 / 3
            compensation = 1.0 if is_resonant else rng.uniform(0.3, 1.1)
            branches.append((len(buses), second + 1, 0, -compensation * reactance, 0, 0, 0, 0, 0, 0, 1, -360, 360))
            second = len(buses) - 1
            if is_resonant and rng.random() < 0.5:  # The diagonal block of the capacitor's bus is then zero.
                resistance = charging = tap = 0
        branches.append(
            (first + 1, second + 1, resistance, reactance, charging, rating_mva, 0, 0, tap, 0, 1, -360, 360)
        )
    rows = [
        (number, 3 if number == 1 else 1, *load, 0, 0, 1, 1, 0, 230, 1, 1.1, 0.9)
        for number, load in enumerate(buses, 1)
    ]
    tables = {"bus": rows, "gen": generators, "branch": branches, "gencost": costs}
    text = "".join(
        f"mpc.{name} = [{';'.join(' '.join(f'{cell:.6g}' for cell in row) for row in table)}];\n"
        for name, table in tables.items()
    )
    return parse_matpower(f"mpc.version = '2';\nmpc.baseMVA = {base_mva:g};\n{text}", "random.m")
