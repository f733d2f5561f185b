"""Every route, client call and command that resolves ``latest`` states the case's time and whether it is stale."""

import json
from pathlib import Path

import pytest
from click.testing import CliRunner
from msgspec import UNSET

from tdopf import service
from tdopf.api.types import JSON_MEDIA_TYPE
from tdopf.cli import main
from tdopf.model.forecast_time import format_time
from tdopf.service.application import ROUTES
from testbed.service import INFEASIBLE_FORECAST, format_interval, publish_forecast, run_forecast, write_grid

TIME = format_interval(1)
PATH_VALUES = {"name": "buses", "time": TIME, "base": TIME, "feeder": "radial", "file": "ders.parquet"}
# Any other parameter, also one of a future route, is expected to accept ``latest``.
OTHER_PARAMETERS = {"grid", "feeder", "file", "file_name", "kind", "limit", "wait", "deadline", "model", "scope"}
OTHER_PARAMETERS |= {
    "request_id",
    "batch",
    "index",
    "label",
    "name",
    "element",
    "start",
    "end",
    "submitted",
    "forecast_time",
}
CASE_PARAMETERS = [
    pytest.param(route, parameter, id=f"{route.handler.__name__}-{parameter.name}")
    for route in ROUTES
    if "{grid}" in route.path
    for parameter in route.parameters
    if parameter.name not in OTHER_PARAMETERS and not route.request_media_types  # A submission names its own time.
]
ERROR_STATUSES = {"withdraw_case": 409, "list_studies": 422, "get_progress": 404, "get_initial_state": 404}


def add_published_grid(client, directory, name):
    client.add_grid(write_grid(directory, name))
    client.update_policy(name, screens_contingencies=True, interval_seconds=86400)
    publish_forecast(client, name, 1).get_contingencies(wait=120)


@pytest.fixture(scope="module", params=[False, True], ids=["fresh", "stale"])
def is_stale(request):
    return request.param


@pytest.fixture(scope="module")
def grid(client, tmp_path_factory, is_stale):
    add_published_grid(client, tmp_path_factory.mktemp("grid"), name := f"grid-{is_stale}".lower())
    if is_stale:
        assert run_forecast(client, name, 2, INFEASIBLE_FORECAST).status == "failed"
    return name


@pytest.fixture
def run_command(cluster):
    def run(*arguments):
        environment = {"TDOPF_URL": cluster.urls[0], "TDOPF_TOKEN": cluster.tokens.admin}
        outcome = CliRunner().invoke(main.command, list(map(str, arguments)), env=environment, catch_exceptions=False)
        assert outcome.exit_code == 0, outcome.output
        return outcome.stdout

    return run


def check_headers(response, is_stale):
    assert response.headers["Tdopf-Forecast-Time"] == TIME
    assert response.headers["Tdopf-Stale"] == str(is_stale).lower()
    assert ("failed" in response.headers.get("Tdopf-Stale-Reason", "")) == is_stale
    assert response.headers["Cache-Control"] == "no-store"


@pytest.mark.parametrize(("route", "parameter"), CASE_PARAMETERS)
def test_route_flags_latest(http, grid, is_stale, route, parameter):
    values = PATH_VALUES | {"grid": grid, parameter.name: "latest"}
    if route.handler.__name__ == "get_contingency_file":
        values["file"] = "outages.parquet"
    query = {} if parameter.is_in_path else {parameter.name: "latest"}
    response = http.request(route.method, route.path.format(**values), params=query)
    if not response.is_success:
        assert response.status_code == ERROR_STATUSES[route.handler.__name__]
    check_headers(response, is_stale)
    if response.is_success and response.headers["Content-Type"] == JSON_MEDIA_TYPE and response.text.startswith("{"):
        assert (response.json()["forecast_time"], response.json()["stale"]) == (TIME, is_stale)


def test_only_the_dispatcher_and_the_route_of_latest_read_it():
    directory = Path(service.__file__).parent
    paths = [path for path in directory.rglob("*.py") if ".get_latest(" in path.read_text()]
    assert sorted(str(path.relative_to(directory)) for path in paths) == ["handlers/results.py", "latest.py"]


def test_unchanged_latest_has_the_headers(http, grid, is_stale):
    check_headers(response := http.get(f"/v1/grids/{grid}/latest"), is_stale)
    response = http.get(f"/v1/grids/{grid}/latest", headers={"If-None-Match": response.headers["ETag"]})
    assert response.status_code == 304
    check_headers(response, is_stale)


def test_read_by_time_makes_no_statement(http, client, grid):
    response = http.get(f"/v1/grids/{grid}/results/{TIME}/feeders/radial")
    assert "Tdopf-Stale" not in response.headers
    assert "stale" not in response.json()
    assert client.get_result(grid, TIME).get_feeder_setpoints("radial").stale is UNSET


def test_client_flags_latest(client, grid, is_stale):
    result = client.get_result(grid)
    replies = [
        *(result, result.case, result.info, client.get_result(grid, client.get_latest(grid))),
        *(result.get_feeder_setpoints("radial"), result.get_voltage_profile("radial"), result.get_contingencies()),
        *(result.list_binding_limits(), result.list_branch_flows(), result.list_bus_prices()),
        *(result.compare_with(TIME), client.get_result(grid, TIME).compare_with("latest")),
        *(client.get_case(grid, "latest"), client.wait_for_case(client.replay_case(grid, "latest"))),
        *(client.read_forecast(grid, "latest"), client.read_violations(grid, "latest")),
        client.list_violations(grid, "latest"),
    ]
    assert [(format_time(reply.forecast_time), reply.stale) for reply in replies] == [(TIME, is_stale)] * len(replies)
    assert client.get_grid(grid).stale is is_stale


@pytest.mark.parametrize(
    "command",
    [
        *("latest {}", "result {} latest", "status {} latest", "feeder {} radial", "feeder {} radial --voltages"),
        *("limits {}", "branches {}", "prices {}", "contingencies {}", f"compare {{}} {TIME}"),
        *(f"export {kind} {{}} --output {{}}" for kind in ("csv", "matpower", "opendss", "forecast", "violations")),
    ],
)
def test_command_flags_latest(run_command, grid, is_stale, tmp_path, command):
    arguments = command.format(grid, tmp_path / "output").split()
    reply = json.loads(run_command(*arguments, "--json"))
    assert (reply["forecast_time"], reply["stale"]) == (TIME, is_stale)
    text = " ".join(run_command(*arguments).split())
    assert TIME in text
    assert ("Stale yes: the newer forecast" if is_stale else "Stale no") in text


@pytest.mark.parametrize("command", ["latest", "export csv", "export opendss", "contingencies", "export violations"])
def test_directory_has_a_marker_only_while_its_files_are_stale(run_command, grid, is_stale, tmp_path, command):
    output_path = tmp_path / "table.parquet" if command == "export violations" else tmp_path
    run_command(*command.split(), grid, "--output", output_path)
    markers = [json.loads(path.read_text()) for path in tmp_path.glob("*stale*.json")]
    assert [(marker["forecast_time"], marker["stale"]) for marker in markers] == [(TIME, True)] * is_stale
    by_time = ["result", grid, TIME] if command == "latest" else [*command.split(), grid, "--time", TIME]
    run_command(*by_time, "--output", output_path)
    assert not list(tmp_path.glob("*stale*.json"))


def test_stale_script_begins_with_a_comment(client, grid, is_stale):
    latest, by_time = client.get_result(grid), client.get_result(grid, TIME)
    for prefix, export in (
        ("%", lambda each: each.export_matpower()),
        ("!", lambda each: each.export_opendss("radial")),
    ):
        comment = export(latest).removesuffix(export(by_time))
        assert comment.count("\n") == is_stale
        assert comment.startswith(f"{prefix} stale: true. This is the result for {TIME}") == is_stale
