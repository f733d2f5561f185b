"""A switch of almost no impedance gives the result of an ordinary one, wherever it is connected."""

import json

import pytest

from tdopf.formats.grid.directory import read_grid_directory
from tdopf.formats.result.files import decode_table
from tdopf.local.solve import solve_grid
from testbed.grids import write_grid_directory
from tests.support.solving import select_feeder

BASE_MODEL = """\
New Circuit.test basekv=24.9 bus1=head mvasc3=200 mvasc1=200
New LineCode.trunk r1=0.3 x1=0.6 r0=0.7 x0=1.8 units=km
New Line.main bus1=head bus2=mid linecode=trunk length=6
New Line.spur bus1=mid bus2=tail linecode=trunk length=3
New Load.town bus1=tail kv=24.9 kw=1000 kvar=300
New Load.lane bus1=tail.1 phases=1 kv=14.4 kw=200
New PVSystem.roof bus1=tail kv=24.9 kva=55 pmpp=50
"""
# Each {switch} is the impedance of a line.
CASES = {
    "stub on one bus": "New Line.s bus1=mid.1.2.3 bus2=mid.11.12.13 {switch}",
    "load on one bus": "New Line.s bus1=mid.1.2.3 bus2=mid.4.5.6 {switch}\nNew Load.s bus1=mid.4.5.6 kv=24.9 kw=400",
    "load across both sides": (
        "New Line.s phases=1 bus1=mid.1 bus2=mid.4 {switch}\nNew Load.s bus1=mid.4.2 phases=1 kv=24.9 kw=400"
    ),
    "bus with a neutral": (
        "New Line.s bus1=mid bus2=b {switch}\nNew Reactor.earth phases=1 bus1=b.4 r=5 x=0\n"
        "New Load.s bus1=b.1.4 phases=1 kv=14.4 kw=300"
    ),
    "neutral bond": (
        "New Line.s phases=1 bus1=mid.4 bus2=mid.0 {switch}\nNew Load.s bus1=mid.1.4 phases=1 kv=14.4 kw=300"
    ),
    "ring bus": (
        "New Line.s bus1=mid bus2=b {switch}\nNew Line.t bus1=b bus2=c {switch}\nNew Line.u bus1=c bus2=mid {switch}\n"
        "New Load.s bus1=b kv=24.9 kw=400\nNew Generator.s bus1=c kv=24.9 kw=300"
    ),
    "ring bus behind a tap changer": (
        "New Transformer.t buses=[mid a] kvs=[24.9 12.47] kvas=[2000 2000] xhl=5\n"
        "New RegControl.t transformer=t winding=2 vreg=120 ptratio=60\n"
        "New Line.s bus1=a bus2=b {switch}\nNew Line.t bus1=b bus2=c {switch}\nNew Line.u bus1=c bus2=a {switch}\n"
        "New Load.s bus1=b kv=12.47 kw=400 model=2"
    ),
    "single-phase tie": (
        "New Line.other bus1=head bus2=b linecode=trunk length=7\nNew Line.s phases=1 bus1=b.1 bus2=tail.1 {switch}"
    ),
    "jumper of an open-delta bank": (
        "New Transformer.ab phases=1 buses=[mid.1.2 b.1.2] kvs=[24.9 24.9] kvas=[2000 2000] xhl=0.5\n"
        "New Transformer.cb like=ab buses=[mid.3.2 b.3.2]\nNew Line.s phases=1 bus1=mid.2 bus2=b.2 {switch}\n"
        "New Load.s bus1=b conn=delta kv=24.9 kw=400"
    ),
    "transformer within a bus": (
        "New Line.s bus1=yard.1.2.3 bus2=mid {switch}\nNew Line.t bus1=yard.4.5.6 bus2=b {switch}\n"
        "New Transformer.t buses=[yard.1.2.3 yard.4.5.6] kvs=[24.9 12.47] kvas=[2000 2000] xhl=5\n"
        "New Load.s bus1=b kv=12.47 kw=900"
    ),
    "reactor": "New Reactor.s bus1=mid bus2=b r={ohms} x=0\nNew Load.s bus1=b kv=24.9 kw=400",
}


PLANT = "\nNew Generator.g kv=24.9 kw=2000 maxkvar=0 minkvar=0 bus1="
# With each generator's current per ampere of the rated switch. In the ring, that switch carries two thirds of it.
RATED_CASES = {
    "rated on one bus": (f"New Line.s bus1=mid.1.2.3 bus2=mid.4.5.6 {{switch}} normamps=10{PLANT}mid.4.5.6", 1),
    "rated in a ring": (
        "New Line.t bus1=b bus2=c {switch}\nNew Line.u bus1=c bus2=mid {switch}\n"
        f"New Line.s bus1=mid bus2=b {{switch}} normamps=10{PLANT}b",
        1.5,
    ),
}
ORDINARY_OHMS, STIFF_OHMS = 1e-3, (1e-7, 1e-10)


@pytest.fixture(scope="module")
def solve_case(tmp_path_factory):
    """Import every case at every impedance as a feeder of one grid, and return a function that solves one alone."""
    directory, rows = tmp_path_factory.mktemp("stiff"), []
    for case, template in (CASES | {case: template for case, (template, _) in RATED_CASES.items()}).items():
        for ohms in (ORDINARY_OHMS, *STIFF_OHMS):
            commands = template.format(switch=f"r1={ohms} r0={ohms} x1=0 x0=0 c1=0 c0=0 length=1", ohms=ohms)
            path = directory / f"{len(rows)}.dss"
            path.write_text(f"{BASE_MODEL}{commands}\nSet VoltageBases=[24.9 12.47]\nCalcVoltageBases\n")
            rows.append({"feeder": f"{case} {ohms}", "bus": 2, "model": path})
    write_grid_directory(directory, feeder_rows=rows, optimize_discrete_controls=True, secondary_cost_scale=0)
    grid = read_grid_directory(directory, process_count=1)
    return lambda case, ohms: solve_grid(select_feeder(grid, f"{case} {ohms}"), None, process_count=1)


def read_objective(files):
    return json.loads(files["summary.json"])["objective"]


@pytest.mark.parametrize("case", CASES)
def test_stiff_switch_gives_the_ordinary_result(solve_case, case):
    expected = read_objective(solve_case(case, ORDINARY_OHMS))
    for ohms in STIFF_OHMS:
        assert read_objective(solve_case(case, ohms)) == pytest.approx(expected, rel=1e-7)


@pytest.mark.parametrize("ohms", [ORDINARY_OHMS, *STIFF_OHMS])
@pytest.mark.parametrize("case", RATED_CASES)
def test_rating_of_a_stiff_switch_in_a_loop_limits_its_current(solve_case, case, ohms):
    files, share = solve_case(case, ohms), RATED_CASES[case][1]
    ders, nodes = (decode_table(files[f"{name}.parquet"]).to_pydict() for name in ("ders", "nodes"))
    lowest_pu = min(pu for node, pu in zip(nodes["node"], nodes["vm_pu"], strict=True) if node.startswith("mid."))
    expected_kw = share * 10 * 3**0.5 * 24.9 * lowest_pu
    assert ders["p_kw"][ders["element"].index("generator.g")] == pytest.approx(expected_kw, rel=2e-5)
