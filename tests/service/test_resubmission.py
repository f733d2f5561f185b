import pytest

from tdopf.api.errors import ConflictError
from tdopf.cluster.config.schema import Role
from testbed.service import INFEASIBLE_FORECAST, encode_forecast, format_interval, publish_forecast, run_forecast
from testbed.solving_cluster import suspend_nodes


def test_withdrawal_by_time_does_not_confirm_while_a_resubmission_is_pending(cluster, client, grid):
    forecast_time = format_interval(0)
    with suspend_nodes(cluster, cluster.get_node_names(Role.WORKER)):
        client.submit_forecast(grid, encode_forecast(0.5), forecast_time)
        client.withdraw_case(grid, forecast_time)
        second = client.submit_forecast(grid, encode_forecast(0.6), forecast_time)
        with pytest.raises(ConflictError, match=f"its revision {second.case_id} is"):
            client.withdraw_case(grid, forecast_time)
        assert client.withdraw_case(grid, second.case_id).status == "withdrawn"
        assert client.withdraw_case(grid, forecast_time).status == "withdrawn"


def test_withdrawal_by_time_does_not_confirm_while_a_failed_resubmission_makes_latest_stale(client, grid):
    publish_forecast(client, grid, 0)
    client.withdraw_case(grid, run_forecast(client, grid, 1, INFEASIBLE_FORECAST).case_id)
    second = run_forecast(client, grid, 1, INFEASIBLE_FORECAST + b"\n")
    with pytest.raises(ConflictError, match=f"its revision {second.case_id} is failed"):
        client.withdraw_case(grid, format_interval(1))
    client.withdraw_case(grid, second.case_id)
    assert client.withdraw_case(grid, format_interval(1)).status == "failed" and not client.get_latest(grid).stale
