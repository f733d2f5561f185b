"""What a gateway accepts and refuses. The cluster has no coordinator, so an accepted case stays queued."""

import io
import re
import tarfile
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta

import httpx
import pyarrow
import pytest
from openapi_spec_validator import validate

from tdopf.api.errors import InvalidRequestError
from tdopf.cluster.config.schema import Role
from tdopf.service.application import ROUTES
from tdopf.service.permissions import Access
from testbed.cluster import INFRASTRUCTURE_ROLES, start_cluster, wait_until
from testbed.grids import SMALL_TRANSMISSION
from testbed.service import FEEDER_ROWS, encode_forecast, format_interval, open_http, write_grid

MAX_BODY_BYTES = 100_000


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    limits = {
        "max_forecast_bytes": MAX_BODY_BYTES,
        "max_bundle_bytes": MAX_BODY_BYTES,
        "max_long_polls": 2,
    }
    roles = (*INFRASTRUCTURE_ROLES, Role.GATEWAY)
    with start_cluster(
        tmp_path_factory.mktemp("service"), roles=roles, settings={"gateway": limits}
    ) as running_cluster:
        yield running_cluster


@pytest.fixture(scope="module")
def empty_grid(client, tmp_path_factory):
    """A grid on which no test gets a case accepted."""
    return client.add_grid(write_grid(tmp_path_factory.mktemp("grid"), "empty")).grid.name


def put_forecast(http, grid, time, table=None, **query):
    content = encode_forecast() if table is None else table
    return http.put(f"/v1/grids/{grid}/forecasts/{time}", content=content, params=query)


def encode_bundle(files):
    archive_bytes = io.BytesIO()
    with tarfile.open(fileobj=archive_bytes, mode="w") as archive:
        for name, data in files.items():
            member = tarfile.TarInfo(name)
            member.size = len(data)
            archive.addfile(member, io.BytesIO(data))
    return pyarrow.compress(archive_bytes.getvalue(), "zstd", asbytes=True)


def test_only_the_probes_are_public_and_only_reads_take_the_read_token():
    assert {route.path for route in ROUTES if route.access is Access.PUBLIC} == {"/healthz", "/readyz"}
    assert all(route.access > Access.READ for route in ROUTES if route.method != "GET")


@pytest.mark.parametrize("route", [route for route in ROUTES if route.access], ids=lambda route: route.handler.__name__)
def test_route_requires_its_token(cluster, http, route):
    path = re.sub(r"{\w+}", "unknown", route.path.replace("{time}", format_interval(0)))
    del http.headers["Authorization"]

    def get_status_code(authorization):
        return http.request(route.method, path, headers={"Authorization": authorization}, content=b"{}").status_code

    assert http.request(route.method, path).headers["WWW-Authenticate"] == "Bearer"
    for authorization in (b"Bearer", b"Bearer wrong", b"Bearer \xff\xfe", f"Basic {cluster.tokens.admin}"):
        assert get_status_code(authorization) == 401
    for level in (Access.READ, Access.SUBMIT, Access.ADMIN):
        status_code = get_status_code(f"bearer {getattr(cluster.tokens, level.name.lower())}")
        assert status_code in ((403,) if level < route.access else (200, 204, 404, 422, 428))


def test_openapi_document_is_valid_and_has_the_fixed_routes(cluster):
    document = httpx.get(f"{cluster.urls[0]}/openapi.json").json()
    validate(document)
    paths = document["paths"]
    assert {"202", "401", "409", "422"} <= set(paths["/v1/grids/{grid}/forecasts/{time}"]["put"]["responses"])
    assert "410" in paths["/v1/grids/{grid}/results/{time}/{file}"]["get"]["responses"]
    assert {"stale", "objective"} <= set(document["components"]["schemas"]["LatestSummary"]["properties"])


def test_forecasts_are_idempotent_ordered_and_superseded(cluster, http, grid):
    first = put_forecast(http, grid, format_interval(1))
    assert (first.status_code, first.json()["status"]) == (202, "queued")
    with open_http(cluster, cluster.tokens.submit, gateway_index=1) as other_gateway:
        repeated = put_forecast(other_gateway, grid, "2025-06-21t12:05:00.000+02:00")
    assert (repeated.status_code, repeated.json()) == (202, first.json())
    assert put_forecast(http, grid, format_interval(1), encode_forecast(0.9)).status_code == 409
    assert put_forecast(http, grid, format_interval(0)).status_code == 409
    assert put_forecast(http, grid, format_interval(2)).status_code == 202
    assert http.get(f"/v1/grids/{grid}/forecasts/{format_interval(1)}").json()["status"] == "superseded"
    assert http.get(f"/v1/grids/{grid}/forecasts/{format_interval(0)}").status_code == 404
    assert http.get(f"/v1/grids/{grid}/results/{format_interval(2)}/summary.json").status_code == 404
    assert http.get(f"/v1/grids/{grid}/latest").status_code == 404


def test_exactly_one_of_several_concurrent_tables_is_accepted(http, client, grid):
    tables = [encode_forecast(1 + index / 100) for index in range(8)]
    with ThreadPoolExecutor(len(tables)) as executor:
        codes = list(
            executor.map(lambda table: put_forecast(http, grid, format_interval(0), table).status_code, tables)
        )
    assert sorted(codes) == [202] + [409] * 7
    assert client.read_forecast(grid, format_interval(0)) == tables[codes.index(202)]


def test_deadline_passes_without_any_coordinator(http, grid):
    put_forecast(http, grid, format_interval(0), deadline=0.2)
    case = http.get(f"/v1/grids/{grid}/forecasts/{format_interval(0)}", params={"wait": 60}).json()
    assert case["status"] == "missed_deadline"
    assert "0.2 s" in case["reason"]


def test_accepted_forecast_can_be_repeated_after_its_feeder_is_removed(client, grid, tmp_path):
    table = b"feeder,element,scale\nregulators,load.*,0.9\n"
    case = client.submit_forecast(grid, table, format_interval(0), deadline=3600)
    client.add_grid(write_grid(tmp_path / "grid", grid, FEEDER_ROWS[:1]))
    assert client.submit_forecast(grid, table, format_interval(0)) == case
    with pytest.raises(InvalidRequestError, match="regulators"):
        client.submit_forecast(grid, table, format_interval(1))


@pytest.mark.parametrize(
    ("table", "expected_text"),
    [
        (b"feeder,element,scale\nradial,load.missing,1\n", "load.missing"),
        (b"feeder,element,scale\nnowhere,load.a,1\n", "nowhere"),
        (b"feeder,element,scale\nradial,load.a,high\n", "high"),
        (b"feeder,element,scale\nradial,load.a,1\nRADIAL,Load.A,2\n", "duplicate"),
        (b"PAR1 truncated", "parquet"),
        (b"", "forecast"),
    ],
)
def test_invalid_table_is_refused_and_leaves_no_case(http, empty_grid, table, expected_text):
    response = put_forecast(http, empty_grid, format_interval(0), table)
    assert response.status_code == 422
    assert expected_text in response.json()["problems"][0].lower()
    assert http.get(f"/v1/grids/{empty_grid}/forecasts").json() == []


@pytest.mark.parametrize("time", ["yesterday", "2025-06-21T10:00:00", "0001-01-01T00:00:00+01:00", "latest"])
def test_invalid_time_is_refused(http, empty_grid, time):
    response = put_forecast(http, empty_grid, time)
    assert response.status_code == 422
    assert time in response.json()["error"]


def test_time_55_minutes_ahead_is_refused(http, empty_grid):
    response = put_forecast(http, empty_grid, (datetime.now(UTC) + timedelta(minutes=55)).isoformat())
    assert response.status_code == 422
    assert "max_future_seconds" in response.json()["error"]


@pytest.mark.parametrize("deadline", ["0", "-1", "nan", "inf", "soon"])
def test_invalid_deadline_is_refused(http, empty_grid, deadline):
    assert put_forecast(http, empty_grid, format_interval(0), deadline=deadline).status_code == 422


@pytest.mark.parametrize("body", [b'{"interval_seconds": 0}', b'{"retention": 5}', b"[", b'{"\xff": 1}'])
def test_invalid_policy_is_refused(http, empty_grid, body):
    assert http.patch(f"/v1/grids/{empty_grid}/policy", content=body).status_code == 422


@pytest.mark.parametrize("suffix", ["", f"/forecasts/{format_interval(0)}"])
@pytest.mark.parametrize("is_chunked", [False, True])
def test_oversized_body_is_refused(http, empty_grid, suffix, is_chunked):
    body = b"\n" * (MAX_BODY_BYTES + 1)
    response = http.put(f"/v1/grids/{empty_grid}{suffix}", content=iter([body]) if is_chunked else body)
    assert response.status_code == 413
    assert str(MAX_BODY_BYTES) in response.json()["error"]


def test_long_polls_beyond_the_limit_are_refused(http, empty_grid):
    with ThreadPoolExecutor(3) as executor:
        responses = executor.map(http.get, [f"/v1/grids/{empty_grid}/latest?wait=3"] * 3)
        assert sorted(response.status_code for response in responses) == [404, 404, 429]


def test_unknown_path_and_method_have_json_errors(http):
    assert http.get("/v2/grids").json()["status_code"] == 404
    response = http.delete("/v1/grids")
    assert (response.json()["status_code"], response.headers["Allow"]) == (405, "GET")


def test_plain_archive_of_a_directory_is_accepted_under_its_own_name_only(http):
    configuration = b'name = "plain"\ntransmission = "case.m"\n'
    bundle = encode_bundle({"./grid.toml": configuration, "./case.m": SMALL_TRANSMISSION.read_bytes()})
    assert http.put("/v1/grids/other", content=bundle).status_code == 422
    assert http.put("/v1/grids/plain", content=b"not an archive").status_code == 422
    assert http.put("/v1/grids/plain", content=bundle).json()["grid"]["model"]["bus_count"] == 4


def test_bundle_cannot_reference_a_file_of_the_gateway_machine(http):
    bundle = encode_bundle({"grid.toml": f'name = "outside"\ntransmission = "{SMALL_TRANSMISSION}"\n'.encode()})
    assert http.put("/v1/grids/outside", content=bundle).status_code == 422


def test_failed_import_names_the_feeder_and_changes_nothing(cluster, client, empty_grid, tmp_path):
    model_path = tmp_path / "broken.dss"
    model_path.write_text("New Circuit.broken basekv=12.47\nNew Line.a bus1=sourcebus bus2=a linecode=undefined\n")
    rows = [*FEEDER_ROWS, {"feeder": "damaged", "bus": 2, "model": model_path}]
    with pytest.raises(InvalidRequestError, match=r"damaged.*undefined"):
        client.add_grid(write_grid(tmp_path / "grid", empty_grid, rows))
    assert [model.number for model in client.list_model_versions(empty_grid)] == [1]
    wait_until(lambda: not any((cluster.directory.get_node_directory("gateway-0") / "uploads").iterdir()))
