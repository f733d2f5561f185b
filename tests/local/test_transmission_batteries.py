"""A transmission generator with stored energy, from a grid's files to a verified result."""

from functools import partial

import pyarrow as pa
import pytest

from tdopf.formats.result.encoding import encode_table
from tdopf.formats.result.files import decode_table
from tdopf.local.solve import LocalSolver
from tdopf.local.verify import verify_result
from tdopf.model.errors import InputError
from testbed.service import run_tdopf
from tests.support.two_bus_grid import parse_rows, read_column, read_summary, read_two_bus_grid, solve_rows

approx = partial(pytest.approx, abs=2e-3)

# gen.3 becomes a battery of 40 MW without an offer. The price is that of gen.2, 30 $/MWh.
FIELDS = "mpc.gen(3, 9) = 40; mpc.gen(3, 10) = -40; mpc.gencost(3, 5) = 0;"
HEADER = "element,capacity_kwh,stored_kwh,min_stored_kwh,charge_efficiency,discharge_efficiency,reserve_minutes\n"
TABLES = {"batteries": f"{HEADER}gen.3,100000,50000,1000,0.8,0.9,30\n"}
OFFERS = "element,charge_cost_per_mwh,discharge_cost_per_mwh,stored_kwh,min_stored_kwh,cost_per_mwh\n"


@pytest.mark.parametrize(
    ("cells", "expected_mw", "expected_cost"),
    [
        ("20,40,,,", 0, 0),
        ("20,25,,,", 40, 1000),
        ("35,50,,,", -40, -1400),
        (",45,,,", 0, 0),
        (",45,,,33", -40, -1320),
        (",25,,,60", 40, 1000),
        ("35,,,,", -40, -1400),
        ("20,25,2000,,", 10.8, 270),
        ("20,25,,48000,", 21.6, 540),
        ("20,25,,70000,", 0, 0),
        ("35,50,99000,,", -15, -525),
        ("35,50,101000,,", 0, 0),
    ],
)
def test_offers_and_energy_decide_the_setpoint(tmp_path, cells, expected_mw, expected_cost):
    files = solve_rows(read_two_bus_grid(tmp_path, FIELDS, TABLES), f"{OFFERS}gen.3,{cells}")
    assert read_column(files, "generators", "p_mw")[2] == approx(expected_mw)
    assert read_summary(files)["objective"] == pytest.approx(1000 + 30 * (50 - expected_mw) + expected_cost, abs=0.05)


@pytest.mark.parametrize("has_ramps", [False, True])
def test_energy_is_carried_until_the_floor_is_reached(tmp_path, has_ramps):
    ramps = {"generator_ramps": "element,ramp_mw\ngen.3,1\n"} if has_ramps else {}
    grid, setpoints = read_two_bus_grid(tmp_path, FIELDS, TABLES | ramps), []
    with LocalSolver(grid, process_count=1) as solver:
        for minute, rows in ((0, "element,stored_kwh\ngen.3,13000"), (10, ""), (15, ""), (20, "")):
            forecast = parse_rows(grid, rows)
            files = solver.solve_forecast(forecast, forecast_time=f"2027-01-01T00:{minute:02}:00Z")
            assert verify_result(grid, forecast, files).violations == ()
            setpoints.append(read_column(files, "generators", "p_mw")[2])
    assert setpoints == approx([40, 40, 9.6, 0])
    assert read_column(files, "batteries", "stored_kwh") == [pytest.approx(1000, abs=0.1)]


@pytest.mark.parametrize(("stored_kwh", "expected_mw"), [(50000, 30), (11000, 18), (1000, 0)])
def test_award_is_limited_to_the_energy(tmp_path, stored_kwh, expected_mw):
    reserves = "mpc.reserves.zones = [0 1 1]; mpc.reserves.req = 30; mpc.reserves.cost = [5; 1];"
    files = solve_rows(read_two_bus_grid(tmp_path, FIELDS + reserves, TABLES), f"{OFFERS}gen.3,0,99,{stored_kwh},,")
    assert read_column(files, "reserves", "reserve_mw") == approx([0, 30 - expected_mw, expected_mw])


def test_idle_battery_holds_all_of_its_energy_as_reserve(tmp_path):
    reserves = "mpc.reserves.zones = [0 0 1]; mpc.reserves.req = 17; mpc.reserves.cost = 1;"
    files = solve_rows(read_two_bus_grid(tmp_path, FIELDS + reserves, TABLES), f"{OFFERS}gen.3,0,99,11000,,")
    assert read_column(files, "reserves", "reserve_mw")[2] == approx(17)


@pytest.mark.parametrize(("requirement_mw", "expected_mw", "expected_price"), [(11, 29, 31), (15, 18, 181)])
def test_battery_discharges_only_the_energy_that_its_award_leaves(
    tmp_path, requirement_mw, expected_mw, expected_price
):
    """Its 9 MWh last for 18 MW over 30 minutes. Each MW of output saves 30 $/h, and takes 1/6 MW of that."""
    reserves = f"mpc.reserves.zones = [0 0 1]; mpc.reserves.req = {requirement_mw}; mpc.reserves.cost = 1;"
    files = solve_rows(read_two_bus_grid(tmp_path, FIELDS + reserves, TABLES), f"{OFFERS}gen.3,0,0,11000,,")
    assert read_column(files, "generators", "p_mw")[2] == approx(expected_mw)
    assert read_column(files, "reserve_zones", "price_per_mwh") == [approx(expected_price)]


def test_release_check_refuses_other_energy(tmp_path):
    grid = read_two_bus_grid(tmp_path, FIELDS, TABLES)
    files = solve_rows(grid)
    table = decode_table(files["batteries.parquet"])
    changed = files | {"batteries.parquet": encode_table(table.set_column(1, "stored_kwh", pa.array([6e4])))}
    assert "gen.3: stored_kwh" in str(verify_result(grid, None, changed).violations[0])
    violations = verify_result(grid, parse_rows(grid, "element,min_stored_kwh\ngen.3,49000"), files).violations
    assert any("gen.3: stored_energy" in str(violation) for violation in violations)


@pytest.mark.parametrize(
    ("tables", "row", "message"),
    [
        (TABLES, "gen.3,41,40,,,", "charge_cost_per_mwh is 41 for gen.3; expected at most its discharge_cost"),
        (TABLES, "gen.3,,,,2e5,", "min_stored_kwh is 200000 for gen.3; expected at most its capacity of 100000"),
        (TABLES, "gen.3,,,2e5,,", "stored_kwh is 200000 for gen.3, above its 100000 kWh"),
        (TABLES, "gen.2,,,5,,", "stored_kwh needs the generator in the grid's table batteries"),
        ({}, "gen.*,,3,,,", "discharge_cost_per_mwh needs the generator in the grid's table batteries"),
    ],
)
def test_bad_forecast_row_is_refused(tmp_path, tables, row, message):
    with pytest.raises(InputError, match=message):
        parse_rows(read_two_bus_grid(tmp_path, FIELDS, tables), OFFERS + row)


@pytest.mark.parametrize(
    ("rows", "message"),
    [
        ("gen.9,10,5,,,,", "'gen.9': no such gen"),
        ("gen.3,10,5,,,,\ngen.3,10,5,,,,", "duplicate row"),
        ("gen.3,10,,,,,", "stored_kwh is empty"),
        ("gen.3,10,11,,,,", "stored_kwh 11 must be from 0 to capacity_kwh 10"),
        ("gen.3,10,5,,92,,", "charge_efficiency 92 must be a fraction"),
        ("gen.3,10,5,,,,0", "reserve_minutes 0 must be above 0"),
    ],
)
def test_bad_table_row_is_refused(tmp_path, rows, message):
    with pytest.raises(InputError, match=message):
        read_two_bus_grid(tmp_path, FIELDS, {"batteries": HEADER + rows})


@pytest.mark.parametrize(("stated_floor", "expected_kwh"), [("", 1000), ("30000", 30000), ("0", 0)])
def test_battery_stops_at_its_floor_during_a_gap(tmp_path, stated_floor, expected_kwh):
    grid = read_two_bus_grid(tmp_path, FIELDS, TABLES)
    with LocalSolver(grid, process_count=1) as solver:
        first = parse_rows(grid, f"{OFFERS}gen.3,20,25,,{stated_floor},")
        solver.solve_forecast(first, forecast_time="2027-01-01T00:00:00Z")
        files = solver.solve_forecast(None, forecast_time="2027-01-01T03:00:00Z")
    assert read_column(files, "batteries", "stored_kwh") == [expected_kwh]


def solve_after_change(directory, capacities_kwh, changed_kwh, rows="", cost_step=0):
    """Solve with the batteries gen.3, which is full, and gen.4, which is empty; then with other capacities."""
    battery, units = "2 0 0 99 -99 1 100 1 40 -40", "1 0 0 99 -99 1 100 1 100 0; 1 0 0 99 -99 1 100 1 100 0"
    state = None
    for index, kept_kwh in enumerate([capacities_kwh, changed_kwh]):
        fields = f"mpc.gen = [{units}{f'; {battery}' * len(kept_kwh)}];"
        costs = "".join(f"; 2 0 0 2 {row * cost_step} 0" for row in range(len(kept_kwh)))
        fields += f"mpc.gencost = [2 0 0 2 10 0; 2 0 0 2 30 0{costs}];"
        table = "".join(f"gen.{row},{kwh},{kwh / 2}\n" for row, kwh in enumerate(kept_kwh, 3))
        (own_directory := directory / str(index)).mkdir()
        grid = read_two_bus_grid(own_directory, fields, {"batteries": f"element,capacity_kwh,stored_kwh\n{table}"})
        with LocalSolver(grid, process_count=1, initial_state=state) as solver:
            first = "element,stored_kwh,p_mw,p_min_mw\ngen.3,40000,0,0\ngen.4,0,0,0"
            files = solver.solve_forecast(parse_rows(grid, rows if index else first))
            state = solver.initial_state
    return read_column(files, "batteries", "stored_kwh")


@pytest.mark.parametrize(
    ("changed_kwh", "expected_kwh"),
    [
        ([80000], [0]),
        ([78000], [0]),
        ([45000], [40000]),
        ([80000, 45000], [0, 40000]),
        ([78000, 45000], [0, 40000]),
        ([78000, 44000], [0, 40000]),
        ([80000, 60000], [0, 40000]),
        ([44000, 45000], [0, 40000]),
        ([80000, 82000], [0, 40000]),
        ([80000, 142000], [0, 40000]),
        ([44000, 78000], [40000, 0]),
    ],
)
def test_capacity_separates_equal_batteries_in_a_new_model(tmp_path, changed_kwh, expected_kwh):
    assert solve_after_change(tmp_path, [45000, 80000], changed_kwh) == approx(expected_kwh)


@pytest.mark.parametrize(
    ("capacities_kwh", "changed_kwh", "expected_kwh"),
    [
        ([80000, 78000], [78000, 76000], [40000, 0]),
        ([80000, 78000], [78000, 74000], [40000, 0]),
        ([80000, 72000], [70400, 63400], [40000, 0]),
        ([45000, 47000], [43300, 45200, 20000], [40000, 0, 10000]),
        ([45000, 80000], [45000, 70000, 20000], [40000, 0, 10000]),
    ],
)
def test_batteries_that_fade_keep_their_order(tmp_path, capacities_kwh, changed_kwh, expected_kwh):
    assert solve_after_change(tmp_path, capacities_kwh, changed_kwh) == approx(expected_kwh)


def test_energy_must_be_stated_if_capacities_and_costs_give_different_matches(tmp_path):
    with pytest.raises(InputError, match=r"the stored energy of gen\.3"):
        solve_after_change(tmp_path, [45000, 80000], [80000, 60000], cost_step=1e-3)


def test_energy_of_one_of_two_equal_batteries_must_be_stated(tmp_path_factory):
    with pytest.raises(InputError, match=r"the stored energy of gen\.3 is unknown"):
        solve_after_change(tmp_path_factory.mktemp("grid"), [40000, 40000], [40000])
    assert solve_after_change(
        tmp_path_factory.mktemp("grid"), [40000, 40000], [40000], "element,stored_kwh\ngen.3,7"
    ) == [7]


def test_battery_that_charges_from_empty_takes_a_share_of_an_outage(tmp_path):
    fields = FIELDS + "mpc.bus(2, 3) = 90;"
    files = solve_rows(read_two_bus_grid(tmp_path, fields, TABLES, security={}), f"{OFFERS}gen.3,35,50,0,,")
    assert read_column(files, "generators", "p_mw")[2] == approx(-40)
    assert read_summary(files)["security"] == "secure"


@pytest.mark.parametrize("is_carried", [False, True])
def test_screening_takes_no_power_from_an_empty_battery(tmp_path, is_carried):
    read_two_bus_grid(tmp_path, FIELDS + "mpc.bus(2, 3) = 120;", TABLES)
    (tmp_path / "empty.csv").write_text("element,stored_kwh\ngen.3,1000\n")
    options = ["--initial-state" if is_carried else "--forecast", tmp_path / "empty.csv", "--processes", 1]
    run_tdopf("solve", tmp_path, *options, "--contingencies", "--output", tmp_path / "result")
    violations = decode_table((tmp_path / "result/contingencies/violations.parquet").read_bytes()).to_pylist()
    assert ("gen.1", "p_max") in [(row["outage"], row["limit"]) for row in violations]
