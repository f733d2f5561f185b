"""Derated branches, outages, switches and warnings about a table, through each interface of a running cluster."""

import pytest

from tdopf.api.errors import ServiceError
from tdopf.client import Client
from tdopf.formats.opendss.replay import replay_setpoints
from tdopf.local.verify import verify_result_directory
from testbed.service import format_interval, publish_forecast, run_tdopf, wait_for_result
from tests.support.switching_grid import read_switching_grid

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


def test_switches_and_a_measurement_apply_to_one_interval(cluster, client, tmp_path):
    local_grid = read_switching_grid(tmp_path)
    grid = client.add_grid(tmp_path).grid.name
    header = b"feeder,element,in_service,measured_p_mw\n"
    table = header + b"f,line.spare,true,\nf,line.sectionalizer,false,\nf,feeder,,0.9\n"
    own_nodes = set(publish_forecast(client, grid, 0).read_table("nodes").node)
    with Client(cluster.urls, cluster.tokens.submit) as submitter:
        result = wait_for_result(client, submitter.submit_forecast(grid, table, format_interval(1)))
        with pytest.raises(ServiceError, match=r"data row 1 .*'line\.p1'.*without supply"):
            submitter.submit_forecast(grid, header + b"f,line.p1,false,\n", format_interval(2))
    nodes = result.read_table("nodes")
    assert {node.partition(".")[0] for node in own_nodes ^ set(nodes.node)} == {"c", "d", "e", "lv"}
    assert [node.node for node in result.get_voltage_profile("f").nodes] == nodes.node.tolist()
    replay = replay_setpoints(tmp_path / "f.dss", result.export_opendss("f"))
    setpoints = result.get_feeder_setpoints("f")
    assert replay.draw_mw == pytest.approx(setpoints.p_mw, abs=1e-5)
    assert setpoints.load_scale == pytest.approx(0.9 / 0.75, rel=0.02)
    assert setpoints.disconnected_mw == pytest.approx(2 * setpoints.load_scale)
    assert f"disconnect {setpoints.disconnected_mw:.6g} MW of load" in result.summary.warnings[0]

    result.download_files(tmp_path / "result")
    (tmp_path / "table.csv").write_bytes(table)
    assert verify_result_directory(local_grid, tmp_path / "result", tmp_path / "table.csv").passed
    replayed = wait_for_result(client, client.replay_case(grid, format_interval(1)))
    assert replayed.summary.objective == pytest.approx(result.summary.objective, rel=1e-6)
    assert set(publish_forecast(client, grid, 2).read_table("nodes").node) == own_nodes
