"""Explaining afterwards: a past case with another table, and one element's values over time."""

import pytest

from tdopf.api.errors import InvalidRequestError, NotFoundError
from testbed.service import format_interval, publish_forecast, run_tdopf, wait_for_result
from tests.support.two_bus_grid import read_two_bus_grid

NAMES = "mpc.gen_name = {'coal'; 'gas'; 'oil'};"
# The second version has the same generators in another order, and a new one.
REORDERED = """mpc.gen = [2 0 0 99 -99 1 100 1 100 0; 1 0 0 99 -99 1 100 1 100 0; 1 0 0 99 -99 1 100 1 100 0;
2 0 0 0 0 1 100 1 0 0]; mpc.gencost = [2 0 0 2 50 0; 2 0 0 2 10 0; 2 0 0 2 30 0; 2 0 0 2 90 0];
mpc.gen_name = {'oil'; 'coal'; 'gas'; 'new'};"""


def encode_load(p_mw):
    return f"element,p_mw\nbus.2,{p_mw}\n".encode()


@pytest.fixture(scope="module")
def grid(client, tmp_path_factory):
    """Its load rises by 40 MW per interval. The second is corrected, and the third is of another model version."""
    directory, ramps = tmp_path_factory.mktemp("grid"), {"generator_ramps": "element,ramp_mw\ngen.*,45\n"}
    read_two_bus_grid(directory, NAMES, ramps, name="past")
    client.add_grid(directory)
    publish_forecast(client, "past", 0, encode_load(110))
    publish_forecast(client, "past", 1, encode_load(140))
    wait_for_result(client, client.correct_forecast("past", encode_load(150), format_interval(1)))
    read_two_bus_grid(directory, REORDERED, ramps, name="past")
    client.add_grid(directory)
    publish_forecast(client, "past", 2, encode_load(190))
    return "past"


def test_replay_with_another_table_starts_from_the_past_state(cluster, client, grid, tmp_path):
    case = client.replay_case(grid, format_interval(1), forecast=encode_load(170))
    assert (case.model_number, case.replay_of) == (1, format_interval(1))
    assert wait_for_result(client, case).read_table("generators").p_mw.tolist() == pytest.approx(
        [100, 55, 15], abs=1e-3
    )
    assert client.read_forecast(grid, case.case_id) == encode_load(170)
    assert client.get_result(grid).case.case_id == format_interval(2)
    with pytest.raises(InvalidRequestError, match=r"'gen\.new'.*unknown element"):
        client.replay_case(grid, format_interval(1), forecast=b"element,p_mw\ngen.new,0\n")

    (tmp_path / "edited.csv").write_bytes(encode_load(120))
    arguments = "replay", grid, format_interval(0), "--forecast", tmp_path / "edited.csv", "--wait", "--json"
    assert run_tdopf(*arguments, cluster=cluster)["objective"] == pytest.approx(1600, abs=0.01)


def test_series_follows_corrections_and_names(cluster, client, grid):
    start, end = format_interval(0), format_interval(2)
    rows = client.get_series(grid, "gen.GAS", start, end).rows
    assert [row["p_mw"] for row in rows] == pytest.approx([10, 50, 90], abs=1e-3)
    assert [(row["case_id"], row["model_number"], row["gen"]) for row in rows] == [
        (start, 1, 2),
        (f"{format_interval(1)}-r1", 1, 2),
        (end, 2, 3),
    ]
    assert [row["forecast_time"] for row in client.get_series(grid, "gen.new", start, end).rows] == [end]
    (row,) = client.get_series(grid, "bus.2", format_interval(1), format_interval(1)).rows
    assert (row["case_id"], row["price_per_mwh"]) == (rows[1]["case_id"], pytest.approx(30, abs=1e-3))
    assert client.get_series(grid, "bus.2", format_interval(3), format_interval(9)).rows == ()
    assert "price_per_mwh" in run_tdopf("series", grid, "bus.1", "--start", start, "--end", end, cluster=cluster)


@pytest.mark.parametrize(
    ("element", "last_index", "error", "message"),
    [
        ("bus.9", 2, NotFoundError, "has the element 'bus.9'"),
        ("feeder.north", 2, NotFoundError, "has the element 'feeder.north'"),
        ("load.1", 2, InvalidRequestError, "a class among bus, gen"),
        ("bus.1", 0, InvalidRequestError, "is after end"),
    ],
)
def test_bad_series_request_names_its_cause(client, grid, element, last_index, error, message):
    with pytest.raises(error, match=message):
        client.get_series(grid, element, format_interval(1), format_interval(last_index))


def test_series_needs_its_parameters(http, grid):
    response = http.get(f"/v1/grids/{grid}/series?element=bus.1")
    assert response.status_code == 422 and "start" in response.text
