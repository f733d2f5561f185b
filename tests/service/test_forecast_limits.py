"""Derated branches, outages and warnings about a table, through each interface of a running cluster."""

import pytest

from tdopf.api.errors import ServiceError
from testbed.service import format_interval, publish_forecast, run_tdopf, wait_for_result

TABLE = b"""feeder,element,rating_scale,voltage_max_pu,in_service,operator
radial,line.head_a,0.4,,,a
radial,bus.b,,1.0,,
radial,storage.battery,,,false,
regulators,feeder,,,false,
,branch.1-2,0.9,,,
"""


def test_limits_and_outages_apply_to_one_interval(client, grid):
    publish_forecast(client, grid, 0)
    case = client.wait_for_case(client.submit_forecast(grid, TABLE, format_interval(1)))
    assert ["'operator'" in case.warnings[0], "regulators" in case.warnings[1]] == [True, True]
    result = wait_for_result(client, case)
    assert "'operator'" in result.summary.warnings[0]
    nodes = {node.node: node for node in result.get_voltage_profile("radial").nodes}
    assert (nodes["b.1"].voltage_max_pu, nodes["a.1"].voltage_max_pu) == (1.0, 1.05)
    assert nodes["b.1"].vm_pu <= 1 + 1e-6
    assert {node.vm_pu for node in result.get_voltage_profile("regulators").nodes} == {0}
    assert "out of service" in result.export_opendss("regulators")
    assert publish_forecast(client, grid, 2).get_voltage_profile("regulators").nodes[0].vm_pu > 0.9


def test_unknown_branch_is_refused_at_submission(client, grid):
    with pytest.raises(ServiceError, match=r"data row 1 .*'line\.nowhere'.*unknown element") as raised:
        client.submit_forecast(grid, TABLE.replace(b"head_a", b"nowhere"), format_interval(0))
    assert raised.value.status_code == 422


def test_ignored_column_is_reported_by_http_and_the_command(cluster, http, grid, tmp_path):
    assert "'operator'" in http.post(f"/v1/grids/{grid}/studies", content=TABLE).json()["warnings"][0]
    (tmp_path / "table.csv").write_bytes(TABLE)
    output = run_tdopf("submit", grid, tmp_path / "table.csv", "--time", format_interval(0), cluster=cluster)
    assert "Warning: " in output and "'operator'" in output
