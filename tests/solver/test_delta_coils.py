"""Ratings of the coils of delta windings, against the winding currents that the OpenDSS engine computes."""

import pytest

from tdopf.formats.result.files import decode_table
from tdopf.local.solve import solve_grid
from tdopf.solver.interface import InfeasibleError
from tests.support.engine_results import assert_monolithic_optimum, read_grid, replay_element

WINDINGS = "windings=3 kvs=[12.47 4.16 0.48] kvas=[5000 5000 300] %rs=[0.2 0.2 0.2] buses=[a b t]"
TERTIARY = f"New Transformer.t {WINDINGS} conns=[wye wye delta] xhl=6 xht=6 xlt=2 %imag=0.5"
BANK = "New Transformer.t buses=[a b] kvs=[12.47 0.48] kvas=[400 300] xhl=4 %loadloss=1 %imag=1"
CONTROL = "\nNew RegControl.t transformer=t winding=2 vreg=120 band=40 ptratio="
PLANT = "\nNew Generator.g phases=1 kw=1200 maxkvar=0 minkvar=0"
TO_GROUND, ACROSS_PHASES = f"{PLANT} bus1=b.1 kv=2.4", f"{PLANT} bus1=b.1.2 kv=0.48 kw=400 maxkvar=0 minkvar=0"
COIL_AMPS = 1.1 * 100 / 0.48  # Of the last winding.
CASES = {
    "tertiary": TERTIARY + TO_GROUND,
    "tertiary with a grounded corner": f"{TERTIARY} buses=[a b t.1.2.0]{TO_GROUND}",
    "tertiary beside a delta primary": f"{TERTIARY} conns=[delta wye delta] taps=[1.01 1 0.99]{TO_GROUND}",
    "leading delta primary": f"{TERTIARY} conns=[delta wye delta] leadlag=lead{TO_GROUND}",
    "tertiary of a tap changer": f"{TERTIARY}{CONTROL}20{TO_GROUND}",
    "tertiary of an autotransformer": (
        f"New AutoTrans.t {WINDINGS} conns=[series wye delta] xhx=6 xht=6 xxt=2{TO_GROUND}"
    ),
    "delta-delta": f"{BANK} conns=[delta delta]{ACROSS_PHASES}",
    "delta-delta tap changer": f"{BANK} conns=[delta delta]{CONTROL}4{ACROSS_PHASES}",
    "grounding bank": f"{BANK} conns=[wye delta] xhl=0.5 %loadloss=0.2{PLANT} bus1=a.2 kv=7.2",
    "grounding bank with a tap changer": (
        f"{BANK} conns=[wye delta] xhl=0.5 %loadloss=0.2{CONTROL}4{PLANT} bus1=a.2 kv=7.2\n"
        "New Load.b bus1=b conn=delta kv=0.48 kw=100 model=2"
    ),
}


@pytest.mark.parametrize("case", CASES)
def test_free_generator_loads_a_coil_exactly_to_its_rating(tmp_path, case):
    grid = read_grid(tmp_path, CASES[case], optimize_discrete_controls=True, max_tap_moves=2, secondary_cost_scale=0)
    files = solve_grid(grid, None, process_count=1)
    element = replay_element(tmp_path, grid, files, CASES[case].split()[1]).ActiveCktElement
    amps = [float(text) for text in element.Properties("wdgcurrents").Val.split(",")[:-1:2]]
    winding_count = element.NumTerminals
    assert max(amps[winding_count - 1 :: winding_count]) == pytest.approx(COIL_AMPS, rel=2e-5)


def test_current_circulates_behind_an_open_terminal(tmp_path):
    """The engine's winding currents are wrong at an open terminal, so the reference is the closed one."""
    der_kw = []
    for command in ("", "\nOpen Transformer.t 3", "\nOpen Transformer.t 3 2"):
        files = solve_grid(read_grid(tmp_path, CASES["tertiary"] + command, voltage_max_pu=1.2), None, process_count=1)
        der_kw += decode_table(files["ders.parquet"])["p_kw"].to_pylist()
    assert der_kw == pytest.approx([der_kw[0]] * 3, rel=2e-5)


def test_optimum_matches_the_monolithic_one(tmp_path):
    assert_monolithic_optimum(read_grid(tmp_path, CASES["tertiary"]))


def test_overloaded_coil_is_named(tmp_path):
    grid = read_grid(tmp_path, f"{TERTIARY}\nNew Load.b bus1=b.1 phases=1 kv=2.4 kw=900")
    with pytest.raises(InfeasibleError, match=r"transformer\.t .* each coil of delta winding 3 at 229\.17 A"):
        solve_grid(grid, None, process_count=1)
