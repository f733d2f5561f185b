"""The public feeder models of the real day, and the PV systems and batteries that are added to each copy."""

import tempfile
from collections import Counter
from dataclasses import dataclass, replace
from pathlib import Path

import numpy as np
from dss import DSS

from testbed.public_data import PUBLIC_DATA_DIRECTORY
from testbed.real_day.forecasts import BATTERY_EFFICIENCY, BATTERY_ELEMENT, BATTERY_INITIAL_FRACTION

_RATING_MARGIN = 1.25  # Current limits are at least this multiple of the worst loading at the peak, without DERs.
_RATED_CLASSES = ("line.", "transformer.", "reactor.")
_ENERGISED_VOLTAGE_PU = 0.7
_BATTERY_HOURS = 2


@dataclass(frozen=True)
class FeederModel:
    name: str
    path: Path
    share: float  # Of the grid's feeders.
    peak_load_multiplier: float
    der_connection: str = "wye"
    primary_kv: float | None = None  # Of the PV plant and the battery; by default the most frequent three-phase level.
    keeps_ratings: bool = False  # Otherwise they are raised until the peak is within them.

    @property
    def peak_command(self):
        return f"Set LoadMult={self.peak_load_multiplier} maxiterations=100 maxcontroliter=200"


_ROOT = PUBLIC_DATA_DIRECTORY / "feeders"
PUBLIC_MODELS = (
    FeederModel("ieee13", _ROOT / "ieee/13Bus/IEEE13Nodeckt.dss", 0.10, 1.0),
    FeederModel("ieee34", _ROOT / "ieee/34Bus/ieee34Mod1.dss", 0.07, 0.7),
    FeederModel("ieee37", _ROOT / "ieee/37Bus/ieee37.dss", 0.07, 0.6, "delta"),
    FeederModel("ieee123", _ROOT / "ieee/123Bus/IEEE123Master.dss", 0.20, 1.0),
    FeederModel("eulv", _ROOT / "ieee/LVTestCase/Master.dss", 0.13, 1.0),
    FeederModel("ckt5", _ROOT / "epri/ckt5/Master_ckt5.dss", 0.10, 0.7),
    FeederModel("ieee8500", _ROOT / "ieee/8500-Node/Master.dss", 0.03, 0.6),
    FeederModel("smartds", _ROOT / "nrel/generic-models/p1uhs23_1247/p1udt21301/OpenDSS/Master.dss", 0.30, 0.8),
)
# The largest come first, because few buses have enough load for them. The first three model a whole substation.
_UTILITY_MODELS = (
    FeederModel("ckt7", _ROOT / "epri/ckt7/Master_ckt7.dss", 0.02, 1.0, "delta", 12.47),
    FeederModel("ckt24", _ROOT / "epri/ckt24/master_ckt24.dss", 0.02, 1.0, "delta", 34.5),
    FeederModel("lvna", _ROOT / "epri/lvna/Master.dss", 0.02, 1.0, "delta", 13.8),
    FeederModel("m1", _ROOT / "epri/m1/Master_NoPV.dss", 0.06, 1.0, "delta"),
    FeederModel("k1", _ROOT / "epri/k1/Master_NoPV.dss", 0.06, 1.0, "delta"),
    FeederModel("j1", _ROOT / "epri/j1/Master_withPV.dss", 0.06, 1.0, "delta"),
)
_REMAINING_SHARE = 1 - sum(model.share for model in _UTILITY_MODELS)
AS_FOUND_MODELS = (
    *(replace(model, keeps_ratings=True) for model in _UTILITY_MODELS),
    *(replace(model, keeps_ratings=True, share=_REMAINING_SHARE * model.share) for model in PUBLIC_MODELS),
)


@dataclass(frozen=True)
class Connection:
    bus: str
    phase_count: int
    kv: float
    kind: str  # "wye" or "delta".

    def format_properties(self):
        return f"bus1={self.bus} phases={self.phase_count} kv={self.kv:.5g} conn={self.kind}"


@dataclass(frozen=True)
class PeakFlow:
    """The OpenDSS engine's solution of a model at its daily peak, without DERs."""

    loads: list[tuple[Connection, float]]  # With each load's kW.
    primary_buses: list[Connection]  # The three-phase buses of the primary voltage level.
    draw_kva: complex
    ampacity_scale: float

    @property
    def battery_kw(self):
        return round(0.12 * self.draw_kva.real, 1)

    @property
    def battery_kwh(self):
        return _BATTERY_HOURS * self.battery_kw


def solve_peak_flow(model):
    engine = DSS.NewContext()
    engine.AllowChangeDir = False
    with tempfile.TemporaryDirectory() as engine.DataPath:  # Some models write reports.
        for command in ("Set DefaultBaseFrequency=60", f'Redirect "{model.path}"', model.peak_command, "Solve"):
            engine.Text.Command = command
    circuit = engine.ActiveCircuit
    element, loads = circuit.ActiveCktElement, []
    for load in circuit.Loads:
        connection = Connection(element.BusNames[0], element.NumPhases, load.kV, "delta" if load.IsDelta else "wye")
        loads.append((connection, load.kW * model.peak_load_multiplier))
    buses = [
        Connection(bus.Name, 3, round(bus.kVBase * 3**0.5, 3), model.der_connection)
        for bus in circuit.Buses
        if {1, 2, 3} <= set(bus.Nodes) and min(bus.puVmagAngle[0:6:2]) > _ENERGISED_VOLTAGE_PU
    ]
    primary_kv = model.primary_kv or Counter(bus.kv for bus in buses).most_common(1)[0][0]
    branches = circuit.PDElements
    loading = max(
        percent / 100
        for name, percent in zip(branches.AllNames, branches.AllPctNorm(), strict=True)
        if name.lower().startswith(_RATED_CLASSES)
    )
    return PeakFlow(
        loads=loads,
        primary_buses=[bus for bus in buses if bus.kv == primary_kv],
        draw_kva=-complex(*circuit.TotalPower),
        ampacity_scale=round(max(1.0, _RATING_MARGIN * float(loading)), 2),
    )


def format_feeder_script(model, peak, rng):
    """Return a script that adds rooftop PV at a fifth of the loads (3 to 40), a PV plant and a battery to ``model``."""
    host_indices = rng.choice(len(peak.loads), np.clip(len(peak.loads) // 5, 3, 40), replace=False)
    commands = [f'Redirect "{model.path}"']
    for number, (connection, load_kw) in enumerate(peak.loads[index] for index in host_indices):
        commands.append(_format_pv_system(f"roof{number}", connection, max(3.0, load_kw * rng.uniform(0.6, 1.2))))
    plant, battery = (peak.primary_buses[index] for index in rng.choice(len(peak.primary_buses), 2))
    commands += [
        _format_pv_system("plant", plant, peak.draw_kva.real * rng.uniform(0.2, 0.6)),
        f"New {BATTERY_ELEMENT} {battery.format_properties()} kWrated={peak.battery_kw} "
        f"kVA={1.1 * peak.battery_kw:.1f} kWhrated={peak.battery_kwh} %stored={100 * BATTERY_INITIAL_FRACTION:g} "
        f"%reserve=10 %EffCharge={100 * BATTERY_EFFICIENCY:g} %EffDischarge={100 * BATTERY_EFFICIENCY:g} %IdlingkW=0",
        model.peak_command,
    ]
    return "\n".join(commands) + "\n"


def _format_pv_system(name, connection, kw):
    return (
        f"New PVSystem.{name} {connection.format_properties()} Pmpp={kw:.1f} kVA={1.1 * kw:.1f} irradiance=1 "
        f"kvarMax={0.48 * kw:.1f} kvarMaxAbs={0.48 * kw:.1f}"
    )
