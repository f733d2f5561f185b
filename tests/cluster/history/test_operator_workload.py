"""The history of an operator's loop while the grid's leader is killed."""

import random
from concurrent.futures import ThreadPoolExecutor

from testbed.cluster import start_cluster, wait_until
from testbed.history.events import Operation
from testbed.history.local_audit import LocalAudit
from testbed.history.workloads import OperatorWorkload
from testbed.solving_cluster import get_leader


def test_guarantees_hold_when_the_leader_dies_with_a_merged_case(tmp_path):
    with start_cluster(tmp_path) as cluster, ThreadPoolExecutor(1) as executor:
        audit = LocalAudit(cluster, tmp_path / "audit", table_count=1, feeder_count=3).prepare_grid()
        workload, leader = OperatorWorkload(audit, random.Random(0)), get_leader(cluster, audit.grid_name)
        event_count = len(audit.history.read_events())
        cycle = executor.submit(workload.run_cycle)
        wait_until(
            lambda: any(each.operation is Operation.SUBMIT for each in audit.history.read_events()[event_count:])
        )
        cluster.kill_node(leader)
        cycle.result()
        for url in 2 * cluster.urls:
            workload.probe_gateway(url, random.Random(0))
        workload.record_read_back()
        assert audit.find_violations() == {}
    reads = [each for each in audit.history.read_events() if each.operation is Operation.READ_SETPOINTS]
    assert {each.status_code for each in reads} >= {200, 401, 403}
    assert {each.body.get("contribution") for each in reads} >= {"merged", "excluded"}
