"""Ratings of transformers, regulators and reactors, against the currents that the OpenDSS engine computes."""

import json

import numpy as np
import pytest

from tdopf.formats.result.decoding import decode_feeder_solution
from tdopf.formats.result.files import decode_table
from tdopf.local.check import check_grid
from tdopf.local.solve import solve_grid
from tdopf.solver.interface import InfeasibleError
from tests.support.engine_results import assert_monolithic_optimum, read_grid, replay_element
from tests.support.solving import update_conditions

BANK = "New Transformer.t kvs=[12.47 0.48] kvas=[500 500] xhl=4 %loadloss=1 %imag=1 %noloadloss=0.3"
REGULATOR = "New RegControl.t transformer=t winding=2 vreg=120 band=20 ptratio="
PLANT = "\nNew Generator.g bus1=b kw=2000 maxkvar=0 minkvar=0"
# The elements, and the rating in amperes of each (terminal, conductor) of the one that limits the free generator.
LV_AMPS, MV_AMPS = 550 / 0.48 / 3**0.5, 550 / 12.47 / 3**0.5
THREE_PHASE = {(0, phase): MV_AMPS for phase in range(3)} | {(1, phase): LV_AMPS for phase in range(3)}
SINGLE_PHASE = "New Transformer.t phases=1 kvs=[7.2 7.2] kvas=[500 500] xhl=0.1 %loadloss=0.01"
CASES = {
    "wye-wye": (f"{BANK} buses=[a b]{PLANT} kv=0.48", THREE_PHASE),
    "delta-wye with a load on one phase": (
        f"{BANK} buses=[a b] conns=[delta wye]{PLANT} kv=0.48\nNew Load.b bus1=b.2 phases=1 kv=0.277 kw=60",
        THREE_PHASE,
    ),
    "grounded wye-delta": (
        f"{BANK} buses=[a b] conns=[wye delta] kvas=[500 600]{PLANT} kv=0.48 conn=delta",
        {(0, phase): MV_AMPS for phase in range(3)},
    ),
    "delta-delta": (f"{BANK} buses=[a b] conns=[delta delta]{PLANT} kv=0.48 conn=delta", THREE_PHASE),
    "parallel transformers": (
        f"{BANK} buses=[a b]\nNew Transformer.u like=t buses=[a b] xhl=6{PLANT} kv=0.48",
        THREE_PHASE,
    ),
    "NormHkVA": (
        f"{BANK} buses=[a b] normhkva=275{PLANT} kv=0.48",
        {key: amps / 2 for key, amps in THREE_PHASE.items()},
    ),
    "centre tap whose grounded half is loaded": (
        "New Transformer.t phases=1 windings=3 buses=[a.1 b.1.0 b.0.2] kvs=[7.2 0.12 0.12] kvas=[50 25 25] xhl=2 xht=2 "
        f"xlt=1.4 %imag=0.5{PLANT} bus1=b.2 phases=1 kv=0.12 kw=100 maxkvar=0 minkvar=0",
        {(0, 0): 55 / 7.2, (1, 0): 27.5 / 0.12, (2, 0): 27.5 / 0.12},
    ),
    "small tertiary": (
        "New Transformer.t windings=3 buses=[a c b] conns=[delta wye delta] kvs=[12.47 4.16 0.48] kvas=[1500 1500 500] "
        f"xhl=6 xht=8 xlt=5{PLANT} kv=0.48 conn=delta",
        {(2, phase): LV_AMPS for phase in range(3)},
    ),
    "series reactor": (
        f"New Reactor.t bus1=a bus2=b r=0.01 x=0.5 normamps=30{PLANT} kv=12.47",
        {(0, phase): 30 for phase in range(3)},
    ),
    "series capacitor": (
        f"New Capacitor.t bus1=a bus2=b kv=1 kvar=1000 normamps=30{PLANT} kv=12.47",
        {(0, phase): 30 for phase in range(3)},
    ),
    "tap changer": (f"{BANK} buses=[a b] conns=[delta wye]\n{REGULATOR}2.31{PLANT} kv=0.48", THREE_PHASE),
    "regulator fed through winding 1": (
        f"{SINGLE_PHASE} buses=[a.2 b.2] taps=[1 0.98125]\n{REGULATOR}60{PLANT} bus1=b.2 phases=1 kv=7.2",
        {(0, 0): 550 / 7.2, (1, 0): 550 / 7.2},
    ),
    "regulator fed through winding 2": (
        f"{SINGLE_PHASE} buses=[b.2 a.2] taps=[1 0.98125]\n{REGULATOR}60{PLANT} bus1=b.2 phases=1 kv=7.2",
        {(0, 0): 550 / 7.2, (1, 0): 550 / 7.2},
    ),
    "open-delta regulators": (
        f"{SINGLE_PHASE} buses=[a.1.2 b.1.2] kvs=[12.47 12.47] taps=[1 0.98125]\n{REGULATOR}104\n"
        "New Transformer.u like=t buses=[a.3.2 b.3.2] normhkva=900\nNew RegControl.u like=t transformer=u\n"
        f"New Line.common phases=1 bus1=a.2 bus2=b.2 r1=1e-3 r0=1e-3 x1=0 x0=0{PLANT} kv=12.47 conn=delta",
        {(0, 0): 550 / 12.47, (1, 0): 550 / 12.47},
    ),
}


def compute_engine_amps(directory, grid, files, element):
    """Return the element's [terminal, conductor] current magnitudes at the published setpoints."""
    active = replay_element(directory, grid, files, element).ActiveCktElement
    return abs(active.Currents.view(complex)).reshape(active.NumTerminals, -1)


@pytest.mark.parametrize("case", CASES)
def test_free_generator_loads_the_element_exactly_to_its_rating(tmp_path, case):
    commands, ratings = CASES[case]
    grid = read_grid(tmp_path, commands, optimize_discrete_controls=True, ampacity_scale=0.9, max_tap_moves=2)
    files, element = solve_grid(grid, None, process_count=1), commands.split()[1].lower()
    amps = compute_engine_amps(tmp_path, grid, files, element)
    assert max(amps[key] / rating for key, rating in ratings.items()) == pytest.approx(0.9, rel=2e-5)
    limits = decode_table(files["limits.parquet"]).to_pylist()
    assert (element, "current_max", "A") in [(row["element"], row["limit"], row["unit"]) for row in limits]
    if "RegControl" in commands:
        feeder = grid.feeders[0]
        assert decode_feeder_solution(feeder, files).device_setting[0] != feeder.conditions.device_setting[0]


@pytest.mark.parametrize("case", ["grounded wye-delta", "centre tap whose grounded half is loaded", "tap changer"])
def test_optimum_matches_the_monolithic_one(tmp_path, case):
    assert_monolithic_optimum(read_grid(tmp_path, CASES[case][0]))


@pytest.mark.parametrize(
    ("commands", "settings"),
    [
        (CASES["wye-wye"][0], {"ampacity_scale": 0}),
        (f"{BANK} buses=[a b] normhkva=0{PLANT} kv=0.48", {}),
        (f"New Reactor.t bus1=a bus2=b x=0.5{PLANT} kv=12.47", {}),
    ],
    ids=["ampacity_scale 0", "NormHkVA 0", "reactor without a rating"],
)
def test_unrated_element_limits_nothing(tmp_path, commands, settings):
    grid = read_grid(tmp_path, commands, voltage_min_pu=0.8, voltage_max_pu=1.2, **settings)
    files = solve_grid(grid, None, process_count=1)
    assert decode_feeder_solution(grid.feeders[0], files).der_p_kw == pytest.approx([2000], rel=1e-5)


LOAD = "\nNew Load.b bus1=b kw=700 kvar=0 kv="
SWITCH = f"{BANK} buses=[a c] kvas=[2000 2000]\nNew LineCode.code r1=0.01 x1=0.01\nNew Line.s bus1=c bus2=b"


@pytest.mark.parametrize(
    ("commands", "phrases", "is_default"),
    [
        (f"{BANK} buses=[a b]{LOAD}0.48", ["transformer.t ", "NormHkVA rates winding"], True),
        (f"{BANK} buses=[a b] normhkva=550{LOAD}0.48", ["transformer.t ", "NormHkVA rates winding"], False),
        (f"New Reactor.t bus1=a bus2=b x=0.5 normamps=20{LOAD}12.47", ["reactor.t ", "normamps is 20 A"], False),
        (f"{SWITCH} switch=yes{LOAD}0.48", ["line.s ", "normamps is 400 A"], True),
        (f"{SWITCH} linecode=code length=0.1{LOAD}0.48", ["line.s ", "normamps is 400 A"], True),
        (f"{SWITCH} linecode=code length=0.1 normamps=400{LOAD}0.48", ["line.s ", "normamps is 400 A"], False),
    ],
)
def test_overload_is_named_and_grid_check_admits_it(tmp_path, commands, phrases, is_default):
    grid = read_grid(tmp_path, commands)
    with pytest.raises(InfeasibleError) as raised:
        solve_grid(grid, None, process_count=1)
    (finding,) = check_grid(grid, process_count=1)
    for reason in (str(raised.value), finding.reason):
        assert all(phrase in reason for phrase in phrases), reason
        assert ("the engine's default" in reason) == is_default
    admitted = update_conditions(grid, "f", ampacity_scale=finding.ampacity_scale)
    assert np.isfinite(json.loads(solve_grid(admitted, None, process_count=1)["summary.json"])["objective"])


def test_optimized_regulator_leaves_the_held_one_of_its_bank_unchanged(tmp_path):
    (tmp_path / "held.csv").write_text("feeder,element\nf,transformer.u\n")
    commands, ratings = CASES["open-delta regulators"]
    grid = read_grid(
        tmp_path, commands, optimize_discrete_controls=True, held_devices="held.csv", secondary_cost_scale=0
    )
    files = solve_grid(grid, None, process_count=1)
    moves = decode_feeder_solution(grid.feeders[0], files).device_setting - grid.feeders[0].conditions.device_setting
    assert moves[0] != 0 == moves[1]
    amps = compute_engine_amps(tmp_path, grid, files, "transformer.t")
    assert max(amps[key] / rating for key, rating in ratings.items()) == pytest.approx(1, rel=2e-5)
