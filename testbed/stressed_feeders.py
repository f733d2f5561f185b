"""Seeded grids of three to eight buses whose feeders are near or beyond their emergency limits."""

from dataclasses import dataclass

import numpy as np

from testbed.grids import write_grid_directory

EMERGENCY_LIMITS = {"voltage_min_pu": 0.9, "voltage_max_pu": 1.1, "rating_scale": 1.25}
_KV, _UNLIMITED_MW = 12.47, 1000
_TRANSMISSION = """mpc.version = '2';
mpc.baseMVA = 100;
mpc.bus = [1 3 0 0 0 0 1 1 0 138 1 1.05 0.9; 2 1 {0} 0 0 0 1 1 0 138 1 1.1 0.85; 3 1 {1} 0 0 0 1 1 0 138 1 1.1 0.85];
mpc.gen = [1 0 0 300 -300 1 100 1 {capacity_mw} 0];
mpc.branch = [1 2 {2} 0.03 0 0 0 0 0 0 1 -360 360; 2 3 {3} 0.03 0 {rating_mva} 0 0 0 0 1 -360 360];
mpc.gencost = [2 0 0 2 30 0];
"""
_FEEDER = """New Circuit.example basekv=12.47 bus1=head mvasc3=5000 mvasc1=5000
New Transformer.head buses=[head top] kvs=[12.47 12.47] kvas=[60000 60000] xhl=0.1 %loadloss=0.01
New Line.trunk bus1=top bus2=town r1={ohms} x1={ohms} r0={ohms} x0={ohms} c1=0 c0=0 length=1 normamps={amps}
New Load.town bus1=town kv=12.47 kw={kw} kvar={kvar} model={model} vminpu=0.6 vmaxpu=1.3
{commands}
Set VoltageBases=[12.47]
CalcVoltageBases
"""


@dataclass(frozen=True)
class StressedCase:
    feeder_models: list[str]
    feeder_buses: list[int]
    feeder_mw: np.ndarray
    bus_mw: np.ndarray
    resistance_pu: np.ndarray
    capacity_mw: float
    rating_mva: float  # Of the branch to bus 3, or 0.

    def write_grid(self, directory, *, is_short, **settings):
        """Unless ``is_short``, the generator and the branches are unlimited."""
        capacity_mw, rating_mva = (self.capacity_mw, self.rating_mva) if is_short else (_UNLIMITED_MW, 0)
        network = _TRANSMISSION.format(
            *self.bus_mw, *self.resistance_pu, capacity_mw=capacity_mw, rating_mva=rating_mva
        )
        return _write_case(directory, network, self, settings)


@dataclass(frozen=True)
class PocketCase:
    """The last bus is a pocket behind one branch. Its load falls with its voltage, which the other feeders share."""

    feeder_models: list[str]
    feeder_buses: list[int]
    feeder_mw: np.ndarray
    bus_mw: np.ndarray
    generator_mvar: dict[int, float]  # By bus number. Only bus 1 has much active power.
    branches: list[tuple[int, int, float, float]]  # Two bus numbers, the resistance and the reactance.
    rating_mva: float
    has_fixed_bus: bool = False  # A remote generator holds 1 pu, as some bus of a large network is at a limit.

    def write_grid(self, directory, *, is_short, **settings):
        """Unless ``is_short``, the pocket's branch is unlimited."""
        generators, pocket = self.generator_mvar, len(self.bus_mw)
        tables = {
            "bus": [
                f"{bus} {3 if bus == 1 else 1} {load_mw} 0 0 0 1 1 0 138 1 {1.05 if bus in generators else 1.1} 0.85"
                for bus, load_mw in enumerate(self.bus_mw, 1)
            ],
            "gen": [
                f"{bus} 0 0 {q} {-q} 1 100 1 {_UNLIMITED_MW if bus == 1 else 5} 0" for bus, q in generators.items()
            ],
            "branch": [
                f"{start} {end} {r} {x} 0 {self.rating_mva * is_short * (end == pocket)} 0 0 0 0 1 -360 360"
                for start, end, r, x in self.branches
            ],
            "gencost": ["2 0 0 2 30 0"] * len(generators),
        }
        if self.has_fixed_bus:
            tables["bus"].append(f"{pocket + 1} 1 0 0 0 0 1 1 0 138 1 1 1")
            tables["gen"].append(f"{pocket + 1} 0 0 100 -100 1 100 1 0 0")
            tables["branch"].append(f"1 {pocket + 1} 0.01 0.3 0 0 0 0 0 0 1 -360 360")
            tables["gencost"].append("2 0 0 2 30 0")
        network = "".join(f"mpc.{name} = [{'; '.join(rows)}];\n" for name, rows in tables.items())
        return _write_case(directory, f"mpc.version = '2';\nmpc.baseMVA = 100;\n{network}", self, settings)


def _write_case(directory, network, case, settings):
    directory.mkdir(parents=True, exist_ok=True)
    (directory / "case.m").write_text(network)
    rows = []
    for index, (model, bus) in enumerate(zip(case.feeder_models, case.feeder_buses, strict=True)):
        (directory / f"f{index}.dss").write_text(model)
        rows.append({"feeder": f"f{index}", "bus": bus, "model": f"f{index}.dss"})
    write_grid_directory(directory, "case.m", rows, optimize_discrete_controls=True, max_tap_moves=32, **settings)
    return directory


def create_pocket_case(seed, *, has_fixed_bus=False):
    rng = np.random.default_rng(seed)
    bus_count = int(rng.integers(4, 9))
    further_generators = [bus for bus in range(2, bus_count) if rng.random() < 0.2]
    generator_mvar = {1: 300} | {bus: float(rng.choice([10, 100])) for bus in further_generators}
    ends = [(int(rng.integers(max(1, bus - 2), bus)), bus) for bus in range(2, bus_count + 1)]
    if rng.random() < 0.4 and bus_count > 4:
        ends.append((1, int(rng.integers(3, bus_count))))
    branches = [(*pair, round(rng.uniform(0, 0.012), 4), round(rng.uniform(0.01, 0.06), 4)) for pair in ends]
    bus_mw = (rng.uniform(2, 20, bus_count) * (rng.random(bus_count) < 0.6)).round(1)
    bus_mw[-1], outside_count = 10, int(rng.integers(1, 4))
    feeder_mw = np.append(10 ** rng.uniform(-1.6, 1, outside_count), rng.uniform(8, 25))
    buses = [*rng.integers(1, bus_count, outside_count).tolist(), bus_count]
    models = [_format_feeder(rng, load_mw, is_healthy=False) for load_mw in feeder_mw[:-1]]
    models.append(_format_feeder(rng, feeder_mw[-1], is_healthy=True).replace("model=1", "model=2"))
    rating_mva = round(rng.uniform(0.75, 1.0) * (bus_mw[-1] + feeder_mw[-1]), 2)
    return PocketCase(models, buses, feeder_mw, bus_mw, generator_mvar, branches, rating_mva, has_fixed_bus)


def create_stressed_case(seed, *, is_healthy=False):
    """If ``is_healthy``, each feeder meets its normal limits at some bus voltage, and has no devices."""
    rng = np.random.default_rng(seed)
    feeder_mw = 10 ** rng.uniform(-1.6, 1.4, rng.integers(1, 5))
    buses = rng.integers(2, 4, len(feeder_mw))
    bus_mw = rng.uniform(5, 50, 2) * (rng.random(2) < 0.7)
    total_mw, remote_mw = bus_mw.sum() + feeder_mw.sum(), bus_mw[1] + feeder_mw[buses == 3].sum()
    drops = rng.uniform(0, 0.02 if is_healthy else 0.07, 2) * (rng.random(2) < 0.6)
    share, is_congested = rng.uniform(0.85, 1.05), rng.random() < 0.4 and remote_mw > 1
    return StressedCase(
        [_format_feeder(rng, load_mw, is_healthy) for load_mw in feeder_mw],
        buses.tolist(),
        feeder_mw,
        bus_mw,
        resistance_pu=drops * 100 / np.maximum([total_mw, remote_mw], 10),
        capacity_mw=_UNLIMITED_MW if is_congested else share * total_mw,
        rating_mva=share * remote_mw if is_congested else 0,
    )


def _format_feeder(rng, load_mw, is_healthy):
    kind = "healthy" if is_healthy else rng.choice(["healthy", "low", "low", "overloaded", "high"])
    drop = rng.uniform(0.07, 0.16) if kind == "low" else rng.uniform(0.002, 0.04)
    loading = rng.uniform(1.1, 2) if kind == "overloaded" else 0.5
    commands = []
    if kind == "high":
        commands.append(f"Edit Transformer.head wdg=2 tap={rng.uniform(1.07, 1.15)}")
    elif not is_healthy and rng.random() < 0.2:
        commands.append("New RegControl.head transformer=head winding=2 vreg=120 ptratio=60 band=2")
    if rng.random() < 0.3:
        commands.append(f"New PVSystem.roof bus1=town kv=12.47 pmpp={50 * load_mw} kva={200 * load_mw}")
    return _FEEDER.format(
        ohms=drop * _KV**2 / (1.2 * load_mw),
        amps=1e3 * load_mw / (3**0.5 * _KV * loading),
        kw=1e3 * load_mw,
        kvar=2e2 * load_mw,
        model=rng.choice([1, 2, 2]),
        commands="\n".join(commands),
    )
