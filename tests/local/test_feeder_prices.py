"""The prices in a feeder's published rows, against finite differences of the optimal cost."""

import io

import numpy as np
import pandas
import pytest

from tdopf.formats.forecast.reader import read_forecast
from tdopf.formats.grid.directory import read_grid_directory
from tdopf.formats.result.decoding import decode_summary
from tdopf.local.solve import solve_grid
from testbed.grids import write_grid_directory

# Each DER has a load of constant power with the same connection. The stub has the voltage of bus c.
FEEDER = """Clear
New Circuit.priced basekv=115 pu=1 mvasc3=3000 mvasc1=2500
New Transformer.substation buses=[sourcebus head] conns=[delta wye] kvs=[115 12.47] kvas=[9000 9000] xhl=7
New Line.trunk bus1=head bus2=a r1=0.8 x1=1.2 r0=1.5 x0=3 c1=0 c0=0
New Line.branch bus1=a bus2=b r1=1.5 x1=1.2 r0=3 x0=3 normamps=60
New Line.lateral bus1=a.2 bus2=c.2 phases=1 r1=4 x1=3 r0=4 x0=3 c1=0 c0=0
New Line.stub bus1=c.2 bus2=stub.2 phases=1 r1=1 x1=1 r0=1 x0=1 c1=0 c0=0 enabled={has_stub}
New Load.a bus1=a.1 phases=1 kv=7.2 kw=500 kvar=150 vminpu=0.5 vmaxpu=1.5
New Load.b bus1=b kv=12.47 kw=1600 kvar=450 conn=delta vminpu=0.5 vmaxpu=1.5
New Load.c bus1=c.2 phases=1 kv=7.2 kw=900 kvar=200 vminpu=0.5 vmaxpu=1.5
New Generator.a bus1=a.1 phases=1 kv=7.2 kw=50 minkvar=0 maxkvar=0
New Generator.b bus1=b kv=12.47 kw=900 minkvar=0 maxkvar=50 conn=delta
New Generator.c bus1=c.2 phases=1 kv=7.2 kw=800 minkvar=0 maxkvar=50
Set VoltageBases=[115 12.47]
CalcVoltageBases
"""
LOADS_MVA = {"a": (0.5, 0.15), "b": (1.6, 0.45), "c": (0.9, 0.2)}
VOLTAGE_MIN_PU = 0.98


class Study:
    def __init__(self, directory, has_stub="no", names=("f",), cost_per_mwh=80, commands=""):
        (model := directory / "feeder.dss").write_text(FEEDER.format(has_stub=has_stub) + commands)
        limits = {"voltage_min_pu": VOLTAGE_MIN_PU, "voltage_max_pu": 1.2}
        rows = [{"feeder": name, "bus": 2, "model": model, **limits} for name in names]
        costs = [{"feeder": "*", "element": "generator.*", "cost_per_mwh": cost_per_mwh, "cost_per_mw2h": 20}]
        write_grid_directory(directory / "grid", feeder_rows=rows, der_cost_rows=costs, secondary_cost_scale=0)
        self.grid, self._path = read_grid_directory(directory / "grid", process_count=1), directory / "forecast.csv"

    def solve_case(self, *rows):
        if rows:
            pandas.DataFrame(rows).to_csv(self._path, index=False)
        return solve_grid(self.grid, read_forecast(self._path, self.grid) if rows else None, process_count=1)

    def compute_derivative(self, create_row, step):
        low, high = (
            decode_summary(self.solve_case({"feeder": "f"} | create_row(x)))["objective"] for x in (-step, step)
        )
        return (high - low) / (2 * step)


def read_rows(files, name):
    return pandas.read_parquet(io.BytesIO(files[f"{name}.parquet"])).dropna(subset="feeder").set_index("element")


@pytest.fixture(scope="module")
def study(tmp_path_factory):
    return Study(tmp_path_factory.mktemp("priced"))


@pytest.mark.parametrize("name", LOADS_MVA)
def test_der_price_is_the_cost_of_load_at_its_terminals(study, name):
    der, (p, q), load = read_rows(study.solve_case(), "ders").loc[f"generator.{name}"], LOADS_MVA[name], f"load.{name}"
    by_p = study.compute_derivative(lambda step: {"element": load, "p_mw": p + step, "q_mvar": q}, 0.005)
    by_q = study.compute_derivative(lambda step: {"element": load, "p_mw": p, "q_mvar": q + step}, 0.005)
    assert (der.price_per_mwh, der.price_per_mvarh) == pytest.approx((by_p, by_q), rel=2e-3, abs=0.02)


def test_shadow_price_is_the_saving_of_a_relaxation(study):
    limits = read_rows(study.solve_case(), "limits")
    voltage, current = limits.loc["node.c.2"], limits.loc["line.branch"]
    by_voltage = study.compute_derivative(
        lambda step: {"element": "bus.c", "voltage_min_pu": VOLTAGE_MIN_PU + step}, 2e-4
    )
    by_scale = study.compute_derivative(lambda step: {"element": "line.branch", "rating_scale": 1 + step}, 2e-3)
    assert by_voltage > 10 and by_scale < -10
    assert voltage.shadow_price == pytest.approx(by_voltage, rel=2e-3)
    assert current.shadow_price == pytest.approx(-by_scale / 60, rel=2e-3)
    by_scale = study.compute_derivative(lambda step: {"element": "limits", "ampacity_scale": 1 + step}, 2e-3)
    assert current.feeder_shadow_price == pytest.approx(-by_scale / 60, rel=2e-3)


def test_nodes_with_the_same_voltage_have_only_a_joint_price(tmp_path):
    study = Study(tmp_path, has_stub="yes")
    limits = read_rows(study.solve_case(), "limits")
    assert limits.index[limits.shadow_price.isna()].tolist() == ["node.c.2", "node.stub.2"]
    expected = study.compute_derivative(
        lambda step: {"element": "limits", "voltage_min_pu": VOLTAGE_MIN_PU + step}, 2e-4
    )
    assert limits.feeder_shadow_price["node.c.2"] == pytest.approx(expected, rel=2e-3)


def test_feeder_without_controls_has_the_price_of_its_bus_voltage_unless_another_shares_it(tmp_path):
    def solve_without_controls(study, step=0.0):
        rows = [{"element": "generator.*", "in_service": False}, {"element": "limits", "ampacity_scale": 0}]
        rows[1]["voltage_max_pu"], rows[1]["voltage_min_pu"] = 1.01 + step, 0.8
        return study.solve_case(*({"feeder": "*"} | row for row in rows))

    study = Study(tmp_path)
    low, high = (decode_summary(solve_without_controls(study, step))["objective"] for step in (-5e-4, 5e-4))
    limits = read_rows(solve_without_controls(study), "limits")
    assert low - high > 1e-3
    assert limits.feeder_shadow_price.iloc[0] == pytest.approx((low - high) / 1e-3, rel=0.01)

    files = solve_without_controls(Study(tmp_path, names=("f", "g")))
    limits = read_rows(files, "limits")
    assert set(limits.feeder) == {"f", "g"}
    assert np.isnan([*limits.shadow_price, *limits.feeder_shadow_price, *read_rows(files, "ders").price_per_mwh]).all()


def test_feeder_out_of_service_has_no_prices(study):
    files = study.solve_case({"feeder": "f", "element": "feeder", "in_service": False})
    assert read_rows(files, "ders").price_per_mwh.isna().tolist() == [True] * 3


def compute_one_sided_derivatives(study, create_row, step):
    rows = [{"feeder": "f"} | create_row(x) for x in (-step, 0.0, step)]
    return np.diff([decode_summary(study.solve_case(row))["objective"] for row in rows]) / step


@pytest.mark.parametrize(("load_kw", "is_unique"), [(300, False), (0.1, True)])
def test_limit_at_the_edge_of_a_load_model_has_no_price(tmp_path, load_kw, is_unique):
    load = f"New Load.edge bus1=c.2 phases=1 kv={12.47 / 3**0.5} kw={load_kw} kvar=0 vminpu={VOLTAGE_MIN_PU}"
    study = Study(tmp_path, commands=f"{load}\nLoad.c.kw={900 - load_kw}\n")
    saving, cost = compute_one_sided_derivatives(
        study, lambda step: {"element": "bus.c", "voltage_min_pu": VOLTAGE_MIN_PU + step}, 1e-4
    )
    assert (saving == pytest.approx(cost, rel=0.01)) == is_unique
    limit, expected = read_rows(study.solve_case(), "limits").loc["node.c.2"], cost if is_unique else np.nan
    assert [limit.shadow_price, limit.feeder_shadow_price] == pytest.approx([expected] * 2, rel=0.01, nan_ok=True)


@pytest.mark.parametrize(
    ("bus", "commands"),
    [
        ("stub.2 phases=1 kv=7.2", "Line.stub.enabled=yes"),
        (
            "m kv=12.47",
            "Edit Line.branch bus2=m c1=0 c0=0\n"
            "New Line.end bus1=m bus2=b r1=0.1 x1=0.1 r0=0.2 x0=0.2 c1=0 c0=0 normamps=60",
        ),
    ],
    ids=["voltages", "currents"],
)
def test_idle_der_between_redundant_limits_has_no_price(tmp_path, bus, commands):
    commands += f"\nNew Generator.idle bus1={bus} kw=0 minkvar=0 maxkvar=0\nNew Load.probe bus1={bus} kw=0 kvar=0"
    study = Study(tmp_path, commands=f"{commands} vminpu=0.5 vmaxpu=1.5\nCalcVoltageBases\n")
    saving, cost = compute_one_sided_derivatives(study, lambda step: {"element": "load.probe", "p_mw": step}, 0.005)
    assert cost > 1.05 * saving
    prices = read_rows(study.solve_case(), "ders").price_per_mwh
    assert prices[["generator.b", "generator.c", "generator.idle"]].isna().tolist() == [False, False, True]


def create_tie_study(directory):
    """Return a study with a DER behind a line, and the ``rating_scale`` at which that line carries its largest P."""
    commands = "New Line.tie bus1=c.2 bus2=d.2 phases=1 r1=1 x1=1 r0=1 x0=1 c1=0 c0=0 normamps=100\n"
    commands += "New Generator.d bus1=d.2 phases=1 kv=7.2 kw=70 minkvar=0 maxkvar=0\nCalcVoltageBases\n"
    # The voltage limit holds bus c, so the current at 70 kW does not depend on the other controls.
    base_volts, amps = VOLTAGE_MIN_PU * 12470 / 3**0.5, 10.0
    for _ in range(9):
        amps = 70e3 / (amps + (base_volts**2 - amps**2) ** 0.5)
    return Study(directory, commands=commands), amps / 100


def test_line_rated_at_the_output_of_its_der_has_no_price(tmp_path):
    study, scale = create_tie_study(tmp_path)
    row = {"feeder": "f", "element": "line.tie", "rating_scale": scale}
    saving, cost = compute_one_sided_derivatives(study, lambda step: row | {"rating_scale": scale - step}, 1e-3)
    assert abs(saving) < 0.01 * cost
    files = study.solve_case(row)
    assert read_rows(files, "limits").shadow_price[["line.branch", "line.tie"]].isna().tolist() == [False, True]
    assert read_rows(files, "ders").price_per_mwh.isna().tolist() == [False, False, False, True]


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="the probe overestimates a price's interval")
def test_voltage_limit_beside_a_line_rated_at_the_output_of_its_der_keeps_its_price(tmp_path):
    study, scale = create_tie_study(tmp_path)
    rating = {"feeder": "f", "element": "line.tie", "rating_scale": scale}
    results = [
        study.solve_case(rating, {"feeder": "f", "element": "bus.c", "voltage_min_pu": VOLTAGE_MIN_PU + step})
        for step in (-1e-4, 0.0, 1e-4)
    ]
    saving, cost = np.diff([decode_summary(files)["objective"] for files in results])
    assert saving == pytest.approx(cost, rel=0.01)
    if np.isnan(read_rows(results[1], "limits").shadow_price["node.c.2"]):
        pytest.fail("the price is null")


@pytest.mark.parametrize("offset", [-5e-5, 5e-5])
def test_line_rated_near_the_output_of_its_der_has_the_price_of_that_side(tmp_path, offset):
    study, scale = create_tie_study(tmp_path)
    row = {"feeder": "f", "element": "line.tie", "rating_scale": scale * (1 + offset)}
    saving, cost = compute_one_sided_derivatives(study, lambda step: row | {"rating_scale": scale - step}, 1e-3)
    files, expected = study.solve_case(row), saving if offset > 0 else cost
    assert 100 * read_rows(files, "limits").shadow_price["line.tie"] == pytest.approx(expected, abs=0.01 * cost)
    assert read_rows(files, "ders").price_per_mwh.notna().all()


def test_voltage_limit_at_a_step_between_two_offers_has_no_price(tmp_path):
    study = Study(tmp_path, commands="New Generator.d bus1=c.2 phases=1 kv=7.2 kw=70 minkvar=0 maxkvar=0\n")
    offer = {"feeder": "f", "element": "generator.d", "cost_per_mwh": 200}
    files = study.solve_case(offer)
    assert read_rows(files, "limits").shadow_price.notna().all()
    bound = {"feeder": "f", "element": "generator.c", "p_mw": read_rows(files, "ders").p_kw["generator.c"] / 1e3}
    limit = read_rows(study.solve_case(offer, bound), "limits").loc["node.c.2"]
    assert np.isnan([limit.shadow_price, limit.feeder_shadow_price]).all()
