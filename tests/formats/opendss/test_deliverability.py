"""The engine's own devices deliver every setpoint within the imported bounds, and the bounds waste nothing."""

import itertools
from dataclasses import replace

import numpy as np
import pytest

from tdopf.formats.forecast.reader import read_forecast
from tdopf.formats.grid.directory import read_grid_directory
from tdopf.formats.result.decoding import decode_feeder_solution
from tdopf.local.solve import LocalSolver
from tdopf.model.conditions import compute_device_bounds
from tdopf.model.der_bounds import advance_stored_energy, compute_der_bounds
from tdopf.model.forecast import FeederOverrides, apply_overrides
from tdopf.model.grid import Feeder, GridSettings
from testbed.grids import write_csv, write_grid_directory
from tests.support.engine_devices import STIFF_CIRCUIT, EngineDevices, draw_der_model
from tests.support.opendss import BASE_MODEL, decode_names, import_in_process, write_model
from tests.support.replay import assert_replay_agrees

CURVES = "New XYCurve.eta npts=1 xarray=[0.1] yarray=[0.95]\nNew XYCurve.heat npts=2 points=[25 1 75 0.8]\n"


def assert_deliverable(devices, name, kw, kvar, scale, stored_kwh):
    delivered_kva = devices.request_power(name, kw, kvar, scale, stored_kwh)
    assert delivered_kva == pytest.approx(complex(kw, kvar), abs=1e-3), (name, scale, stored_kwh)
    if name.startswith("storage"):
        capacity_kwh = devices.get_value(name, "kwhrated")
        reserve_kwh = capacity_kwh * devices.get_value(name, "%reserve") / 100
        if stored_kwh < reserve_kwh:  # The engine raises such a unit to its reserve, unless it charges.
            assert kw <= 1e-6, name
        else:
            assert reserve_kwh - 1e-4 <= stored_kwh + devices.measure_energy_change(name) <= capacity_kwh + 1e-4, name


def draw_stored_energy(rng, ders):
    near_reserve, near_capacity = ders.reserve_kwh + 0.05, 0.99 * ders.capacity_kwh
    levels = (
        ders.reserve_kwh / 2,
        ders.reserve_kwh,
        near_reserve,
        ders.capacity_kwh / 2,
        near_capacity,
        ders.capacity_kwh,
    )
    return np.choose(rng.integers(len(levels), size=len(ders.name)), levels)


@pytest.mark.parametrize("seed", range(4))
def test_random_devices_deliver_the_corners_of_their_bounds(tmp_path, seed):
    rng, model = np.random.default_rng(seed), draw_der_model(seed)
    ders = import_in_process(write_model(tmp_path, model, STIFF_CIRCUIT)).circuit.ders
    with EngineDevices(STIFF_CIRCUIT + model) as devices:
        for scale in (0, 0.12, 0.27, 0.45, 1, 1.3):
            stored_kwh = draw_stored_energy(rng, ders)
            bounds = compute_der_bounds(ders, scale * ders.nominal_kw, stored_kwh)
            for index, name in enumerate(decode_names(ders.name)):
                p_range = bounds["der_p_min_kw"][index], bounds["der_p_max_kw"][index]
                q_range = bounds["der_q_min_kvar"][index], bounds["der_q_max_kvar"][index]
                for kw, kvar in itertools.product((*p_range, rng.uniform(*p_range)), q_range):
                    q_reach = np.sqrt(max(ders.rating_kva[index] ** 2 - kw**2, 0))
                    assert_deliverable(devices, name, kw, np.clip(kvar, -q_reach, q_reach), scale, stored_kwh[index])


@pytest.mark.parametrize("seed", range(2))
def test_upper_bound_is_the_most_that_a_random_device_delivers(tmp_path, seed):
    model = draw_der_model(seed)
    ders = import_in_process(write_model(tmp_path, model, STIFF_CIRCUIT)).circuit.ders
    stored_kwh = np.minimum(ders.reserve_kwh + 1, ders.capacity_kwh)
    for scale in (0.25, 1):
        p_max_kw = compute_der_bounds(ders, scale * ders.nominal_kw, stored_kwh)["der_p_max_kw"]
        with EngineDevices(STIFF_CIRCUIT + model) as devices:
            for index, name in enumerate(decode_names(ders.name)):
                if name.startswith("pvsystem"):
                    if devices.get_value(name, "%cutin") < devices.get_value(name, "%cutout"):
                        continue  # Between the two, the engine switches the inverter at every evaluation.
                    delivered_kva = devices.request_power(name, devices.get_value(name, "%pmpp"), 0, scale)
                    assert delivered_kva == pytest.approx(p_max_kw[index], abs=1e-4), name
                elif name.startswith("storage") and p_max_kw[index] < ders.p_cap_kw[index]:
                    devices.request_power(name, p_max_kw[index], 0, stored_kwh=stored_kwh[index])
                    assert devices.measure_energy_change(name) == pytest.approx(-1, abs=1e-4), name


def charges_across_a_breakpoint(ders, index, p_kw):
    """With a point of the curve between the DC and the AC power, the engine's efficiency leaves the curve."""
    if (curve_index := ders.rules.curve_index[index]) < 0:
        return False
    (power_pu, efficiency), drawn_pu = ders.rules.efficiency_curves[curve_index], -p_kw / ders.rating_kva[index]
    return any((power_pu < drawn_pu) & (drawn_pu < power_pu / efficiency))


@pytest.mark.parametrize("seed", range(4))
def test_carried_energy_is_that_of_the_engines_storage(tmp_path, seed):
    rng, model = np.random.default_rng(seed), draw_der_model(seed)
    ders = import_in_process(write_model(tmp_path, model, STIFF_CIRCUIT)).circuit.ders
    stored_kwh, hours = (ders.reserve_kwh + ders.capacity_kwh) / 2, np.full(len(ders.name), 1 / 12)
    bounds = compute_der_bounds(ders, ders.nominal_kw, stored_kwh)
    with EngineDevices(STIFF_CIRCUIT + model) as devices:
        for name in ("der_p_min_kw", "der_p_max_kw"):
            p_kw = rng.uniform(0.3, 1, len(hours)) * bounds[name]
            change_kwh = advance_stored_energy(ders, stored_kwh, p_kw, hours) - stored_kwh
            rows = [(index, name) for index, name in enumerate(decode_names(ders.name)) if name.startswith("storage")]
            rows = [(index, name) for index, name in rows if not charges_across_a_breakpoint(ders, index, p_kw[index])]
            assert rows
            for index, element in rows:
                devices.request_power(element, p_kw[index], 0, stored_kwh=stored_kwh[index])
                assert change_kwh[index] == pytest.approx(devices.measure_energy_change(element), abs=1e-3), element


def test_random_devices_deliver_the_published_setpoints_from_night_to_noon(tmp_path):
    rng, model = np.random.default_rng(5), draw_der_model(5, count=6)
    row = {"feeder": "f", "bus": 2, "model": write_model(tmp_path, model)}
    grid_directory = write_grid_directory(tmp_path / "grid", feeder_rows=[row])
    grid = read_grid_directory(grid_directory, process_count=1)
    ders, names = grid.feeders[0].circuit.ders, decode_names(grid.feeders[0].circuit.ders.name)
    with LocalSolver(grid, process_count=1) as solver, EngineDevices(BASE_MODEL + model) as devices:
        for scale in (0, 0.3, 1, 0.1):
            stored_kwh, rows = draw_stored_energy(rng, ders), [{"element": "pvsystem.*", "scale": scale}]
            for name, kwh in zip(names, stored_kwh, strict=True):
                energy = {"stored_kwh": kwh} if name.startswith("storage") else {}
                rows.append({"element": name, "cost_per_mwh": rng.choice([1, 500]), **energy})
            write_csv(tmp_path / "forecast.csv", [row | {"feeder": "f"} for row in rows])
            forecast = read_forecast(tmp_path / "forecast.csv", grid)
            files = solver.solve_forecast(forecast)
            solution = decode_feeder_solution(grid.feeders[0], files)
            for name, kw, kvar, kwh in zip(names, solution.der_p_kw, solution.der_q_kvar, stored_kwh, strict=True):
                assert_deliverable(devices, name, kw, kvar, scale, kwh)
            assert_replay_agrees(grid_directory, grid, files, forecast)


@pytest.mark.parametrize(
    ("definition", "expected_kw", "expected_kvar"),
    [
        ("PVSystem.x pmpp=500 kva=500\nOpen PVSystem.x 1", (0, 0), (0, 0)),
        ("Storage.x kwrated=100 %stored=0\nOpen Storage.x 1", (0, 0), (0, 0)),
        ("Generator.x kw=500\nOpen Generator.x 1", (0, 0), (0, 0)),
        ("Generator.x kw=500\nNew Fuse.f generator.x state=[open open open]", (0, 0), (0, 0)),
        ("Generator.x kw=500 kvar=5\nNew Fuse.f generator.x ratedcurrent=900\nSolve", (0, 500), (-10, 10)),
        ("PVSystem.x pmpp=500 kva=500 irradiance=0.15", (0, 0), (-500, 500)),
        ("PVSystem.x pmpp=500 kva=500 irradiance=0.15 %cutin=20 %cutout=10", (0, 0), (-500, 500)),
        ("PVSystem.x pmpp=500 kva=500 irradiance=0 varfollowinverter=yes", (0, 0), (0, 0)),
        ("PVSystem.x pmpp=500 kva=600 temperature=60 effcurve=eta p-tcurve=heat", (0, 408.5), (-600, 600)),
        ("PVSystem.x pmpp=500 kva=500 %pminnovars=10", (50, 500), (-500, 500)),
        ("PVSystem.x pmpp=500 kva=500 %pminkvarmax=50 irradiance=0.25", (125, 125), (-250, 250)),
        ("Storage.x kwrated=100 kva=100 kwhrated=900 %stored=50 %kwrated=40", (-40, 40), (-100, 100)),
        ("Storage.x kwrated=100 kva=100 kwhrated=900 %stored=20 %idlingkw=2", (-100, -2), (-100, 100)),
        ("Storage.x kwrated=100 kva=100 kwhrated=900 %pminnovars=10", (0, 100), (0, 0)),
        ("Generator.x kw=500 kva=450 maxkvar=9 minkvar=-9", (0, 450), (-9, 9)),
        ("Generator.x kw=500 maxkvar=9 minkvar=-9\nSet GenMult=0.5", (0, 250), (-9, 9)),
        ("Generator.x kw=500 maxkvar=9 minkvar=-9 status=fixed\nSet GenMult=0.5", (0, 500), (-9, 9)),
        ("Generator.x kw=500 maxkvar=9 minkvar=-9 usefuel=yes fuelkwh=100 %fuel=30", (0, 120), (-9, 9)),
        ("Generator.x kw=500 usefuel=yes fuelkwh=100 %fuel=10", (0, 0), (0, 0)),
    ],
)
def test_bounds_follow_the_rule(tmp_path, definition, expected_kw, expected_kvar):
    commands = CURVES + "New " + definition.replace(".x ", ".x bus1=a kv=12.47 ", 1)
    conditions = import_in_process(write_model(tmp_path, commands)).conditions
    assert (*conditions.der_p_min_kw, *conditions.der_p_max_kw) == pytest.approx(expected_kw, rel=2e-6)
    assert (*conditions.der_q_min_kvar, *conditions.der_q_max_kvar) == pytest.approx(expected_kvar, rel=2e-6)


def test_only_a_stated_kva_limits_a_generator(tmp_path):
    options = ("", "kva=600", "mva=0.52", "like=g1")
    commands = "".join(f"New Generator.g{index} {text} bus1=a kv=12.47 kw=500\n" for index, text in enumerate(options))
    assert import_in_process(write_model(tmp_path, commands)).circuit.ders.rating_kva.tolist() == [
        np.inf,
        600,
        520,
        600,
    ]


def test_open_elements_stay_off_under_a_forecast(tmp_path):
    commands = "New Generator.g bus1=a kv=12.47\nOpen Generator.g 1\nOpen Load.a 1"
    imported = import_in_process(write_model(tmp_path, commands))
    assert imported.warnings == ("2 loads or DERs have an open terminal and exchange no power: load.a, generator.g",)
    overrides = FeederOverrides({"p_mw": np.ones(2), "q_mvar": np.array([1, np.nan])})
    conditions = apply_overrides(Feeder("f", 1, 1.0, imported.circuit, imported.conditions), overrides, GridSettings())
    assert [*conditions.load_kw, *conditions.load_kvar, *conditions.der_p_max_kw] == [0, 0, 0]


@pytest.mark.parametrize(
    ("options", "interval_minutes", "is_locked"),
    [
        (("", ""), 5, [False, False]),
        (("", ""), 2, [False, True]),
        (("", "deadtime=120"), 2, [False, False]),
        (("maxtapchange=0", "deadtime=600"), 5, [True, True]),
        (("maxtapchange=0", "deadtime=600"), 15, [True, False]),
    ],
)
def test_locked_devices_are_not_optimized(tmp_path, options, interval_minutes, is_locked):
    commands = (
        "New Transformer.t buses=[a r] kvs=[12.47 12.47] kvas=[5000 5000] xhl=0.1\nNew Capacitor.c bus1=r kv=12.47\n"
        "New RegControl.t transformer=t winding=2 {}\nNew CapControl.c capacitor=c element=line.main {}"
    )
    imported = import_in_process(write_model(tmp_path, commands.format(*options)))
    settings = GridSettings(optimize_discrete_controls=True)
    lowest, highest = compute_device_bounds(
        imported.circuit, imported.conditions.device_setting, np.ones(2, bool), settings
    )
    own = replace(imported.conditions, device_setting_min=lowest, device_setting_max=highest)
    overrides = FeederOverrides(interval_hours=interval_minutes / 60)
    conditions = apply_overrides(Feeder("f", 1, 1.0, imported.circuit, own), overrides, settings)
    assert (conditions.device_setting_min == conditions.device_setting_max).tolist() == is_locked


def test_admittance_load_model_gives_the_engines_power_flow(tmp_path):
    commands = "Line.main.length=20\nNew Load.b bus1=a kv=12.47 kw=500 model=6\nSet LoadModel=admittance LoadMult=0.8\n"
    imported = import_in_process(write_model(tmp_path, commands))
    assert imported.circuit.loads.model.tolist() == [2, 2]
    with EngineDevices(BASE_MODEL + commands) as engine:
        assert 1000 * imported.voltage_pu * imported.circuit.nodes.base_kv == pytest.approx(engine.get_node_voltages())


@pytest.mark.parametrize(
    "commands",
    [
        "Set LoadModel=admittance GenMult=0.5\nNew Generator.g bus1=a kv=12.47 dispmode=price dispvalue=900",
        "New Storage.s bus1=a kv=12.47 %stored=0\nOpen Storage.s 1\nOpen Load.a 1",
        "New PVSystem.p bus1=a kv=12.47\nNew XYCurve.c npts=2 points=[0 0.3 2 0.3]\n"
        "New InvControl.i mode=voltwatt voltwatt_curve=c\nSolve",
        "New Storage.s bus1=a kv=12.47 kwrated=200 kwhrated=900\n"
        "New StorageController.c element=line.main kwtarget=800\nSolve",
        "New Generator.g bus1=a kv=11 kw=500\nNew Fuse.f generator.g ratedcurrent=1000",
        "New Generator.g bus1=a kv=11 kw=500\nOpen Generator.g 1\nSolve\nClose Generator.g 1",
    ],
    ids=["options", "open", "invcontrol", "storagecontroller", "fuse", "reclosed"],
)
def test_export_overrides_the_models_own_dispatch(tmp_path, commands):
    row = {"feeder": "f", "bus": 2, "model": write_model(tmp_path, commands)}
    grid_directory = write_grid_directory(tmp_path / "grid", feeder_rows=[row])
    grid = read_grid_directory(grid_directory, process_count=1)
    with LocalSolver(grid, process_count=1) as solver:
        assert_replay_agrees(grid_directory, grid, solver.solve_forecast(None))
