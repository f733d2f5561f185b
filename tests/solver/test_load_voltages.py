"""Voltage limits under every kind of grounding, against the voltages that the OpenDSS engine gives the loads."""

import numpy as np
import pytest

from tdopf.local.solve import solve_grid
from tdopf.solver.interface import InfeasibleError
from tests.support.engine_results import assert_monolithic_optimum, read_grid, replay_element
from tests.support.opendss import import_in_process

BANK = "New Transformer.t kvs=[12.47 4.16] kvas=[3000 3000] xhl=5"
WYE = f"{BANK} buses=[a c.1.2.3.4] conns=[delta wye]"
DELTA = f"{BANK} buses=[a c] conns=[delta delta]"
WIRE = "New Line.cd r1=0.2 x1=0.4 r0=0.6 x0=1.2 length=1 units=km"
LINE, FOUR_WIRES = f"\n{WIRE} bus1=c bus2=d\n", f"\n{WIRE} phases=4 bus1=c.1.2.3.4 bus2=d.1.2.3.4\n"
BOND = "New Line.g phases=1 x1=0 c1=0 length=1"
# A large impedance load makes the lowest voltage the cheapest.
LOAD = "\nNew Load.city bus1=sourcebus kv=12.47 model=2 kw=20000 kvar=-5000\nNew Load.d phases=1 model=2 kw=300 kvar=90"
STAR = (
    "New Load.e bus1=d.2.{0} phases=1 kv=2.4 model=2 kw=285 kvar=85\n"
    "New Load.f like=e bus1=d.3.{0}" + LOAD + " bus1=d.1.{0} kv=2.4"
)
HIGH_LEG = (
    "New Transformer.t phases=1 windings=3 buses=[a.1 d.1.0 d.0.2] kvs=[7.2 0.12 0.12] kvas=[500 500 500] "
    "xhl=2 xht=2 xlt=1.4\nNew Transformer.u phases=1 buses=[a.2 d.2.3] kvs=[7.2 0.24] kvas=[500 500] xhl=2"
)
# The commands, the nominal kV of load.d, and whether its neutral floats.
PHASE_KV, LEG_KV = 4.16 / 3**0.5, 0.208 / 3**0.5
CASES = {
    "line to ground": (f"{WYE}{LINE}{BOND} bus1=c.4 bus2=c.0 r1=0.01{LOAD} bus1=d.1 kv=2.4", PHASE_KV, False),
    "stiff line to ground": (f"{WYE}{LINE}{BOND} bus1=c.4 bus2=c.0 r1=1e-10{LOAD} bus1=d.1 kv=2.4", PHASE_KV, False),
    "line from ground at the far end": (
        f"{WYE}{FOUR_WIRES}{BOND} bus1=earth.0 bus2=d.4 r1=1e-6{LOAD} bus1=d.1 kv=2.4",
        PHASE_KV,
        False,
    ),
    "Rneut": (f"{WYE} wdg=2 rneut=0.2{LINE}{LOAD} bus1=d.1 kv=2.4", PHASE_KV, False),
    "Rneut of zero": (f"{WYE} wdg=2 rneut=0{LINE}{LOAD} bus1=d.1 kv=2.4", PHASE_KV, False),
    "grounding bank": (
        f"{DELTA}{LINE}New Transformer.g buses=[c g] conns=[wye delta] kvs=[4.16 0.48] kvas=[900 900] xhl=3"
        f"{LOAD} bus1=d.1 kv=2.4",
        PHASE_KV,
        False,
    ),
    "single-phase winding grounded by a reactor": (
        "New Transformer.t phases=1 buses=[a.1 d.1.4] kvs=[7.2 2.4] kvas=[500 500] xhl=3\n"
        f"New Reactor.g phases=1 bus1=d.4 r=0.1 x=0{LOAD} bus1=d.1 kv=2.4",
        PHASE_KV,
        False,
    ),
    "neutral conductor": (
        f"{WYE}{FOUR_WIRES}{BOND} bus1=c.4 bus2=c.0 r1=5{LOAD} bus1=d.1.4 kv=2.4",
        PHASE_KV,
        False,
    ),
    "isolated neutral conductor": (f"{WYE}{FOUR_WIRES}{LOAD} bus1=d.4.1 kv=2.4", PHASE_KV, False),
    "delta load in a grounded section": (
        f"{BANK} buses=[a c]{LINE}{LOAD} bus1=d.1.2 conn=delta kv=4.16 kvar=500",
        4.16,
        False,
    ),
    "grounded corner": (f"{BANK} buses=[a d.1.2.0] conns=[delta delta]{LOAD} bus1=d.1.0 kv=4.16 kvar=900", 4.16, False),
    "high leg": (f"{HIGH_LEG}{LOAD} bus1=d.1 kv=0.12", LEG_KV, False),
    "ungrounded 240 V winding": (
        f"New Transformer.t phases=1 buses=[a.1 d.1.2] kvs=[7.2 0.24] kvas=[500 500] xhl=3{LOAD} bus1=d.1.2 kv=0.24",
        2 * LEG_KV,
        False,
    ),
    "ungrounded centre tap": (
        "New Transformer.t phases=1 windings=3 buses=[a.1 d.1.4 d.4.2] kvs=[7.2 0.12 0.12] kvas=[500 500 500] "
        f"xhl=2 xht=2 xlt=1.4{LOAD} bus1=d.1.4 kv=0.12",
        LEG_KV,
        False,
    ),
    "wye loads behind a delta": (DELTA + LINE + STAR.format(0), PHASE_KV, True),
    "floating star point": (f"{BANK} buses=[a c]{LINE}{STAR.format(4)}", PHASE_KV, True),
    "reactor that grounds only the loads": (
        f"{DELTA}{LINE}New Reactor.g phases=1 bus1=d.4 r=1 x=0\n{STAR.format(4)}",
        PHASE_KV,
        True,
    ),
    "grounded wye opposite an ungrounded one": (f"{BANK} buses=[a.1.2.3.4 c]{LINE}{STAR.format(0)}", PHASE_KV, True),
}


@pytest.mark.parametrize("case", CASES)
def test_load_is_held_at_its_lower_limit(tmp_path, case):
    commands, nominal_kv, is_floating = CASES[case]
    grid = read_grid(tmp_path, commands, voltage_min_pu=0.97, voltage_max_pu=1.1)
    files = solve_grid(grid, None, process_count=1)
    volts = replay_element(tmp_path, grid, files, "load.d").ActiveCktElement.Voltages.view(complex)
    assert abs(volts[0] - volts[1]) / (1e3 * nominal_kv) == pytest.approx(0.97, abs=2e-6)
    warnings = import_in_process(tmp_path / "master.dss").warnings
    assert ["floating neutral" in warning for warning in warnings] == [True] * is_floating


@pytest.mark.parametrize("case", ["neutral conductor", "grounded corner", "wye loads behind a delta"])
def test_optimum_matches_the_monolithic_one(tmp_path, case):
    assert_monolithic_optimum(read_grid(tmp_path, CASES[case][0], voltage_min_pu=0.97, voltage_max_pu=1.1))


def test_unequal_wye_loads_behind_a_delta_are_infeasible(tmp_path):
    grid = read_grid(tmp_path, CASES["wye loads behind a delta"][0] + " kw=500")
    with pytest.raises(InfeasibleError, match=r"node d\.\d is at"):
        solve_grid(grid, None, process_count=1)


def test_back_fed_load_behind_an_open_conductor_is_infeasible(tmp_path):
    commands = f"{BANK} buses=[a c]{LINE}New Load.d bus1=d conn=delta kv=4.16 kw=300 model=2\nOpen Line.cd 1 2"
    with pytest.raises(InfeasibleError, match=r"node d\.\d to d\.2 is at 0\.[45]"):
        solve_grid(read_grid(tmp_path, commands), None, process_count=1)


def test_back_fed_wye_load_is_limited_per_unit_of_the_base_to_ground(tmp_path):
    commands = (
        f"{BANK} buses=[a c]{LINE}New Capacitor.k bus1=d conn=delta kv=4.16 kvar=300\n"
        "New Load.d bus1=d kv=4.16 kw=3 model=2\nOpen Line.cd 1 2"
    )
    # The capacitor holds the open conductor midway between the other two phases, at 0.5 pu.
    with pytest.raises(InfeasibleError, match=r"node d\.2 is at 0\.5[0-5]"):
        solve_grid(read_grid(tmp_path, commands), None, process_count=1)


def test_winding_across_the_wrong_voltage_is_not_taken_for_a_grounded_corner(tmp_path):
    commands = "New Transformer.t phases=1 buses=[a.1.2 d.1] kvs=[7.2 0.12] kvas=[50 50]"
    np.testing.assert_array_equal(read_grid(tmp_path, commands).feeders[0].circuit.voltage_limits.nominal_pu, 1)
