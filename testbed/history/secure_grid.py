"""A small grid with N-1 security, reserves, an interface, batteries, ramp limits and [shortage], and its forecasts."""

import io
import math
import random
import re
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import pandas as pd

INTERVAL_SECONDS = 300.0
ZONE, INTERFACE = "reserve.system", "interface.tie"
# The generators cannot ramp down to this load, and [shortage] permits no surplus.
SURPLUS_TABLE = b"feeder,element,scale\n,bus.*,0.1\n"
_ADVISORY_OFFSETS_MINUTES = (5, 20)
_RAMP_FRACTION = 0.05  # Of Pmax.
_BATTERY_MW, _BATTERY_KWH, _BATTERY_EFFICIENCY = 20.0, 12_000.0, 0.93
_ENGINE_EFFICIENCY = 0.9  # OpenDSS's default, in each direction.
_SETTINGS = """\
generator_ramps = "ramps.csv"
batteries = "batteries.csv"
reserve_zones = "zones.csv"
reserve_offers = "offers.csv"
interfaces = "interfaces.csv"
interface_branches = "interface_branches.csv"
optimize_discrete_controls = true

[emergency_limits]
voltage_min_pu = 0.85
voltage_max_pu = 1.10
rating_scale = 1.25

[shortage]

[security]
excluded_outages = ["gen.{largest_row}"]
rating_scale = 2.0
"""

Row = dict[str, Any]


@dataclass(frozen=True)
class Battery:
    capacity_kwh: float
    floor_kwh: float
    efficiency: float


@dataclass(frozen=True)
class SecureLimits:
    """What the grid's files state, without the product's importer. Generators are keyed by their row, from 1."""

    p_max_mw: dict[int, float]
    ramp_mw: dict[int, float]
    largest_row: int
    branch_count: int
    batteries: dict[tuple[str, str], Battery]  # By feeder and element; the feeder of a generator is "".


def _read_matrix(text: str, name: str) -> list[list[float]]:
    body = text.partition(f"mpc.{name} = [\n")[2].partition("];")[0]
    return [[float(cell) for cell in line.rstrip(";").split()] for line in body.splitlines()]


def _append_matrix_row(text: str, name: str, row: list[float]) -> str:
    end = text.index("];", text.index(f"mpc.{name} = ["))
    return text[:end] + "".join(f"\t{value:g}" for value in row) + ";\n" + text[end:]


def _read_feeder_batteries(directory: Path) -> dict[tuple[str, str], Battery]:
    pattern = re.compile(r"new (storage\.\w+) .* kwhrated=(\S+) .*%reserve=(\S+) %idlingkw=0 ")
    return {
        (path.stem, element): Battery(float(kwh), float(kwh) * float(reserve_percent) / 100, _ENGINE_EFFICIENCY)
        for path in sorted(directory.glob("feeders/*.dss"))
        for element, kwh, reserve_percent in pattern.findall(path.read_text())
    }


def add_secure_features(directory: Path) -> SecureLimits:
    """Rewrite the grid that `tdopf generate` has written to ``directory``."""
    text = (directory / "transmission.m").read_text()
    generators = _read_matrix(text, "gen")
    p_max_mw = {row: generator[8] for row, generator in enumerate(generators, 1)}
    ramp_mw = {row: round(max(_RAMP_FRACTION * mw, 2.0), 1) for row, mw in p_max_mw.items() if mw > 0}
    largest_row, battery_row = max(p_max_mw, key=p_max_mw.__getitem__), len(generators) + 1
    battery = [generators[largest_row - 1][0], 0, 0, 5, -5, 1, 100, 1, _BATTERY_MW, -_BATTERY_MW]
    files = {
        "transmission.m": _append_matrix_row(
            _append_matrix_row(text, "gen", battery), "gencost", [2, 0, 0, 3, 0, 0, 0]
        ),
        "grid.toml": (directory / "grid.toml").read_text() + _SETTINGS.format(largest_row=largest_row),
        "ramps.csv": "element,ramp_mw\n" + "".join(f"gen.{row},{mw}\n" for row, mw in ramp_mw.items()),
        "batteries.csv": "element,capacity_kwh,stored_kwh,charge_efficiency,discharge_efficiency\n"
        f"gen.{battery_row},{_BATTERY_KWH},{_BATTERY_KWH / 2},{_BATTERY_EFFICIENCY},{_BATTERY_EFFICIENCY}\n",
        "zones.csv": "zone,requirement_mw\nsystem,40\n",
        "offers.csv": "zone,element,reserve_cost_per_mwh\n"
        + "".join(f"system,gen.{row},{1 + row / 4}\n" for row in (*ramp_mw, battery_row) if row != largest_row),
        "interfaces.csv": "interface,flow_min_mw,flow_max_mw\ntie,-2000,2000\n",
        "interface_branches.csv": "interface,element,direction\ntie,branch.1,1\ntie,branch.2,-1\n",
    }
    for name, content in files.items():
        (directory / name).write_text(content)
    batteries = {("", f"gen.{battery_row}"): Battery(_BATTERY_KWH, 0.0, _BATTERY_EFFICIENCY)}
    batteries |= _read_feeder_batteries(directory)
    branch_count = len(_read_matrix(text, "branch"))
    return SecureLimits(p_max_mw | {battery_row: _BATTERY_MW}, ramp_mw, largest_row, branch_count, batteries)


def build_forecast_rows(limits: SecureLimits, index: int, generator: random.Random) -> list[Row]:
    """Return the rows of interval ``index`` of a slow wave of load. Random offers keep the ramp limits binding."""
    rows: list[Row] = [{"element": ZONE, "requirement_mw": generator.uniform(20, 60)}]
    rows += [{"element": f"gen.{row}", "cost_per_mwh": generator.uniform(25, 45)} for row in limits.ramp_mw]
    for feeder, element in limits.batteries:
        rows.append({"feeder": feeder, "element": element, "cost_per_mwh": generator.uniform(20, 55)})
    for offset in (0, *_ADVISORY_OFFSETS_MINUTES):
        scale = 0.75 + 0.08 * math.sin((index + offset / 5) / 8) + generator.uniform(-0.005, 0.005)
        interval = {"offset_minutes": offset or None, "scale": scale}
        rows += [interval | {"element": "bus.*"}, interval | {"feeder": "*", "element": "load.*"}]
    return rows


def encode_rows(rows: list[Row]) -> bytes:
    """Return a CSV table. A later row replaces the cells of an earlier one with the same names."""
    keys = ["offset_minutes", "feeder", "element"]
    frame = pd.DataFrame([{"offset_minutes": None, "feeder": ""} | row for row in rows])
    return frame.groupby(keys, as_index=False, dropna=False, sort=False).last().to_csv(index=False).encode()


def decode_rows(table: bytes) -> list[Row]:
    """Return the rows of a CSV or Parquet table, without their empty cells."""
    frame = (pd.read_parquet if table[:4] == b"PAR1" else pd.read_csv)(io.BytesIO(table))
    return [{name: value for name, value in row.items() if pd.notna(value)} for row in frame.to_dict("records")]


def select_binding_rows(rows: list[Row]) -> list[Row]:
    return [row for row in rows if not row.get("offset_minutes")]
