"""Seeded small grids with an hour of events, whose forecasts are exact."""

import csv
import io
from dataclasses import dataclass, field

import numpy as np

from tdopf.formats.grid.directory import read_grid_directory
from testbed.grids import write_csv, write_grid_directory

INTERVAL_COUNT = 16
STEP_HOURS = 5 / 60
_LAST_EVENT = 11  # Nothing changes later, so a plan prepares for nothing beyond the loop.
_OFFSETS = [(1, 2, 3, 4, 5, 6, 7, 8), (1, 2, 3, 4, 5, 6), (1, 2, 4, 8), (1, 4, 8), (1, 2, 3, 5, 8, 12)]  # In intervals.
_COLUMNS = ("scale", "p_mw", "p_min_mw", "in_service", "cost_per_mwh", "min_stored_kwh", "measured_p_mw", "stored_kwh")
_FEEDER = """New Circuit.example basekv=12.47 bus1=head pu=1 MVAsc3=2000 MVAsc1=2000
New Line.trunk bus1=head bus2=a r1=0.3 x1=0.6 r0=0.6 x0=1.8 c1=0 c0=0 length=1 normamps={amps}
New Load.a bus1=a kv=12.47 kw=200 kvar=50 vminpu=0.7 vmaxpu=1.3
{regulator}
New Line.lateral bus1={lateral_bus} bus2=c r1=0.3 x1=0.6 r0=0.6 x0=1.8 length={length} normamps=900
New Load.c bus1=c kv=12.47 kw={kw} kvar={kvar} model={model} vminpu=0.7 vmaxpu=1.3
New XYCurve.inverter npts=4 xarray=[.1 .2 .4 1.0] yarray=[.86 .9 .93 .97]
{ders}
Solve
"""
_REGULATOR = """New Transformer.reg phases=3 windings=2 buses=[a r] kvs=[12.47 12.47] kvas=[9000 9000] xhl=0.1
New RegControl.reg transformer=reg winding=2 vreg=120 ptratio=60"""


@dataclass
class Scenario:
    seed: int
    offsets: tuple[int, ...]
    series: dict = field(default_factory=dict)  # By (feeder, element, column): a value per interval.
    origin_mw: dict = field(default_factory=dict)  # By generator, before the first interval.
    energy_value: float = 0.0  # $/MWh
    has_obligation: bool = False  # A later minimum load or floor, which costs more than ignoring it.
    grid: object = None

    def encode_forecast(self, index, *, has_advisory=True, load_scale=1.0, state=None):
        """``state`` has further binding cells by (feeder, element, column)."""
        rows = {}
        for offset in (0, *self.offsets) if has_advisory else (0,):
            for (feeder, element, column), values in self.series.items():
                value = values[min(index + offset, INTERVAL_COUNT - 1)]
                is_load = column == "scale" and element.startswith(("bus", "load"))
                rows.setdefault((5 * offset, feeder, element), {})[column] = value * load_scale if is_load else value
        origins = {("", name, "measured_p_mw"): value for name, value in self.origin_mw.items() if not index}
        for (feeder, element, column), value in (origins | (state or {})).items():
            rows.setdefault((0, feeder, element), {})[column] = value
        writer = csv.writer(text := io.StringIO())
        writer.writerow(["offset_minutes", "feeder", "element", *_COLUMNS])
        writer.writerows([*key, *(cells.get(name, "") for name in _COLUMNS)] for key, cells in rows.items())
        return text.getvalue().encode()


def _draw_change(rng, first, second, *, may_return=True):
    """Return a series that moves from ``first`` to ``second`` in one or a few intervals, and may move back."""
    start, length = rng.integers(4, 8), rng.choice([1, 1, 2, 3])
    points = [(start, first), (start + length, second)]
    if may_return and rng.random() < 0.5 and (end := start + length + rng.integers(1, 4)) < _LAST_EVENT:
        points += [(end, second), (end + 1, first)]
    return np.interp(np.arange(INTERVAL_COUNT), *zip(*points, strict=True))


def _draw_step(rng, first, second):
    return [first] * (start := int(rng.integers(4, 9))) + [second] * (INTERVAL_COUNT - start)


def _add_feeder(rng, scenario, directory, name):
    """Return its row of feeders.csv, and its MW."""
    kw, has_regulator, peak = rng.uniform(1000, 2000), rng.random() < 0.4, rng.uniform(1.1, 1.7)
    ders, battery_count = [], rng.choice([0, 1, 1, 2])
    for index in range(battery_count):
        kwh = rng.choice([60, 300, 1000] if index else [400, 1000, 2000])
        ders.append(
            f"New Storage.b{index} bus1=c kv=12.47 kva=880 kwrated=800 kvarmax=0 kvarmaxabs=0 kwhrated={kwh} "
            f"%stored={rng.uniform(15, 100):.0f} %reserve=10 %idlingkw={rng.choice([0, 1])} "
            + "EffCurve=inverter"
            * (rng.random() < 0.3)
        )
    if battery_count:
        scenario.series[name, "storage.*", "cost_per_mwh"] = [scenario.energy_value] * INTERVAL_COUNT
        if rng.random() < 0.15:
            scenario.series[name, "storage.b0", "min_stored_kwh"] = _draw_step(rng, 0, rng.uniform(100, 380))
            scenario.has_obligation = True
    if rng.random() < 0.3:
        ders.append("New PVSystem.roof bus1=c kv=12.47 pmpp=400 kva=400 irradiance=1 %cutin=0 %cutout=0")
        scenario.series[name, "pvsystem.roof", "scale"] = _draw_change(rng, *rng.uniform(0, 1, 2))
    # With batteries, the trunk or the voltage may need them at the peak.
    peak_kw, need = (kw + 200) * peak, rng.choice(["none", "current", "voltage"]) if battery_count else "none"
    limit_kw = max(peak_kw - rng.uniform(50, 450), kw + 350)
    text = _FEEDER.format(
        amps=limit_kw / 20.3 if need == "current" else 900,
        regulator=_REGULATOR * has_regulator,
        lateral_bus="r" if has_regulator else "a",
        length=(17e3 + 8e3 * has_regulator) / limit_kw if need == "voltage" else rng.uniform(0.5, 3),
        kw=kw,
        kvar=kw / 4,
        model=rng.choice([1, 1, 2]),
        ders="\n".join(ders),
    )
    (directory / f"{name}.dss").write_text(text)
    scenario.series[name, "load.*", "scale"] = _draw_change(rng, 1.0, peak)
    return {"feeder": name, "bus": rng.integers(2, 4), "model": f"{name}.dss"}, (kw + 200) / 1e3


def create_scenario(seed, directory):
    """Three buses in a ring have a cheap unit, a slow dear one, and perhaps a third unit, a battery and two feeders."""
    rng = np.random.default_rng(seed)
    directory.mkdir(parents=True, exist_ok=True)
    scenario = Scenario(seed, _OFFSETS[rng.integers(len(_OFFSETS))], energy_value=rng.uniform(10, 60))
    feeders = [_add_feeder(rng, scenario, directory, f"f{index}") for index in range(rng.integers(3))]
    bus_mw, series = rng.choice([6.0, 20.0, 100.0] if feeders else [20.0, 100.0]), scenario.series
    load_mw = bus_mw + sum(each for _, each in feeders)
    series["", "bus.*", "scale"] = _draw_change(rng, 1.0, rng.uniform(0.7, 1.35))
    # Per generator: its bus, Pmin, Pmax, offer, ramp limit and origin. Powers are parts of load_mw.
    cheap_mw, fast_ramp = rng.uniform(0.8, 1.2), rng.choice([rng.uniform(0.04, 0.12), np.inf])
    units = [[1, 0, cheap_mw, 20, fast_ramp, min(cheap_mw, 1.0)]]
    units.append([2, 0, 1.0, rng.uniform(40, 90), rng.uniform(0.04, 0.12), max(1 - cheap_mw, 0)])
    if rng.random() < 0.5:
        series["", "gen.2", "cost_per_mwh"] = _draw_change(rng, *rng.uniform(40, 90, 2))
    kind, size, ramp = (
        rng.choice(["none", "start", "minimum", "derating", "outage", "fixed"]),
        *rng.uniform([0.08, 0.02], [0.25, 0.06]),
    )
    if kind == "start":
        units.append([3, size * rng.choice([0.5, 1]), size, 30, ramp, None])
        series["", "gen.3", "in_service"] = _draw_step(rng, "false", "true")
    elif kind == "minimum":
        units.append([3, 0, size, 100, ramp, 0])
        series["", "gen.3", "p_min_mw"], scenario.has_obligation = _draw_step(rng, 0, 0.9 * size * load_mw), True
    elif kind != "none":
        units.append([3, 0, size, 0, 0 if kind == "fixed" else ramp, size])
        units[0][5] -= size - min(units[1][5], size)
        units[1][5] -= min(units[1][5], size)
        if kind == "derating":
            series["", "gen.3", "p_mw"] = load_mw * size * _draw_change(rng, 1, rng.uniform(0, 0.5))
        elif kind == "outage":
            series["", "gen.3", "in_service"] = _draw_step(rng, "true", "false")
    if rng.random() < 0.2:
        series["", "branch.3", "in_service"] = _draw_step(rng, "true", "false")
    settings = {"generator_ramps": "ramps.csv", "optimize_discrete_controls": bool(rng.random() < 0.7)}
    if rng.random() < 0.4:
        size, settings["batteries"] = rng.uniform(0.05, 0.2), "batteries.csv"
        units.append([3, -size, size, scenario.energy_value, rng.choice([size / 8, size / 2, np.inf]), 0])
        kwh, efficiency = 1e3 * load_mw * size * rng.uniform(0.2, 1), rng.choice([0.9, 1])
        battery = {"element": f"gen.{len(units)}", "capacity_kwh": kwh, "stored_kwh": kwh * rng.random()}
        write_csv(
            directory / "batteries.csv",
            [battery | {"charge_efficiency": efficiency, "discharge_efficiency": efficiency}],
        )
    if rng.random() < 0.5:
        settings["shortage"] = {}
    if feeders and rng.random() < 0.3:
        settings["emergency_limits"] = {"voltage_min_pu": 0.9, "voltage_max_pu": 1.1, "rating_scale": 1.25}

    names = [f"gen.{row + 1}" for row in range(len(units))]
    ramps = {name: load_mw * unit[4] for name, unit in zip(names, units, strict=True) if unit[4] < np.inf}
    write_csv(directory / "ramps.csv", [{"element": name, "ramp_mw": ramp_mw} for name, ramp_mw in ramps.items()])
    scenario.origin_mw = {
        name: load_mw * unit[5] for name, unit in zip(names, units, strict=True) if unit[5] is not None
    }
    buses = [f"{bus} {3 if bus == 1 else 1} {(bus > 1) * bus_mw / 2} {(bus > 1) * bus_mw / 10}" for bus in (1, 2, 3)]
    tables = {
        "bus": [f"{each} 0 0 1 1 0 138 1 1.02 0.95" for each in buses],
        "gen": [f"{bus} 0 0 99 -99 1 100 1 {load_mw * high} {load_mw * low}" for bus, low, high, *_ in units],
        "branch": [f"{ends} 0.005 0.05 0 0 0 0 0 0 1" for ends in ("1 2", "2 3", "1 3")],
        "gencost": [f"2 0 0 2 {unit[3]} 0" for unit in units],
    }
    fields = "".join(f"mpc.{name} = [{'; '.join(rows)}];\n" for name, rows in tables.items())
    (directory / "case.m").write_text(f"mpc.version = '2'; mpc.baseMVA = 100;\n{fields}")
    write_grid_directory(directory, "case.m", [row for row, _ in feeders], **settings)
    scenario.grid = read_grid_directory(directory, process_count=1)
    return scenario
