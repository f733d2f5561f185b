import time
from unittest.mock import patch

from tdopf.cluster.collection import collector
from tdopf.cluster.runtime.clock import TimeRange
from testbed.cluster import INFRASTRUCTURE_ROLES, start_cluster
from tests.cluster.catalog.test_catalog import GridDriver

DAY_SECONDS = 86400.0


def test_collection_while_the_only_clock_is_behind_shortens_no_retention_period(tmp_path):
    async def collect_with_slow_clock(context):
        grid = GridDriver(context)
        await grid.register_model()
        await grid.elect_leader()
        await grid.catalog.update_policy(grid.name, result_retention_seconds=30 * DAY_SECONDS)
        case, _ = [await grid.publish_case(await grid.submit_case(minute)) for minute in (0, 5)]
        wall_time = time.time() - 60 * DAY_SECONDS
        with patch.object(collector, "measure_time_bounds", return_value=(TimeRange(wall_time, wall_time), ())):
            await collector.collect_garbage(context, 600.0)
        return await grid.reload_case(case)

    with start_cluster(tmp_path, roles=INFRASTRUCTURE_ROLES) as cluster:
        assert not cluster.run(collect_with_slow_clock).result_expired
