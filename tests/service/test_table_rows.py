"""The rows of every declared table, through the gateway, the client and the CLI."""

import pytest

from tdopf.api.errors import InvalidRequestError, NotFoundError
from tdopf.model.result_tables import RESULT_TABLES, SECURITY_TABLES, TABLES_BY_NAME
from testbed.service import publish_forecast, run_tdopf, write_grid, write_group_tables


@pytest.fixture(scope="module")
def result(client, tmp_path_factory):
    directory = tmp_path_factory.mktemp("grid")
    write_grid(directory, "rows", shortage={}, optimize_discrete_controls=True, **write_group_tables(directory))
    client.add_grid(directory)
    publish_forecast(client, "rows", 0)
    return publish_forecast(client, "rows", 1)


def test_rows_and_columns_are_those_of_the_files(result):
    names = [table.name for table in result.info.tables]
    absent = ("dc_lines", "violations", "plan", "plan_totals", "batteries", *(table.name for table in SECURITY_TABLES))
    assert names == [table.name for table in RESULT_TABLES if table.name not in absent]
    for name in names:
        frame, table = result.read_table(name), result.list_rows(name, limit=3)
        declared = [column.name for column in TABLES_BY_NAME[name].columns]
        assert [column.name for column in table.columns] == list(frame.columns)
        assert list(frame.columns)[: len(declared) if name == "initial_state" else None] == declared
        assert table.total_count == len(frame)
        assert list(table.rows) == frame[:3].astype(object).where(frame.notna(), None).to_dict("records")


def test_rows_are_selected_by_feeder_and_count(result):
    nodes = result.read_table("nodes")
    assert [row["node"] for row in result.list_rows("nodes", limit=10000).rows] == nodes.node.tolist()
    name = nodes.feeder.iloc[-1]
    table = result.list_rows("nodes", feeder=name.upper(), limit=2)
    assert (table.total_count, [row["feeder"] for row in table.rows]) == ((nodes.feeder == name).sum(), [name] * 2)
    assert result.list_rows("buses", limit=0).rows == result.list_rows("shedding", feeder=name).rows == ()


@pytest.mark.parametrize(
    ("name", "feeder", "error", "message"),
    [
        ("bus", None, NotFoundError, "no table 'bus'; expected one of buses, generators"),
        ("dc_lines", None, NotFoundError, "dc_lines.parquet"),
        ("ders", "nowhere", NotFoundError, "nowhere"),
        ("buses", "radial", InvalidRequestError, "the table buses has no such column"),
    ],
)
def test_bad_request_names_its_cause(result, name, feeder, error, message):
    with pytest.raises(error, match=message):
        result.list_rows(name, feeder=feeder)


def test_command_and_openapi_document_cover_the_tables(cluster, http, result):
    connection = "--url", cluster.urls[0], "--token", cluster.tokens.admin
    output = run_tdopf("table", "rows", "generators", "--limit", "1", *connection)
    assert "p_mw" in output and "1 of 2 rows" in output
    assert run_tdopf("table", "rows", "shedding", "--json", *connection)["stale"] is False
    operation = http.get("/openapi.json").json()["paths"]["/v1/grids/{grid}/results/{time}/tables/{name}"]["get"]
    (schema,) = [parameter["schema"] for parameter in operation["parameters"] if parameter["name"] == "name"]
    assert schema["enum"] == list(TABLES_BY_NAME) and "`p_kw` (kW)" in schema["description"]
