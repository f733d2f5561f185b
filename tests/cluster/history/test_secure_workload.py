"""The history of a closed loop on a secure grid. ``benchmarks.history_campaign --secure`` adds the faults."""

import random

from testbed.cluster import start_cluster
from testbed.history.events import Operation
from testbed.history.local_audit import SecureAudit
from testbed.history.secure_workload import ClosedLoopWorkload
from testbed.history.study_checks import find_study_violations


def test_guarantees_hold_for_a_contribution_and_a_replay(tmp_path):
    with start_cluster(tmp_path) as cluster:
        audit = SecureAudit(cluster, tmp_path / "audit").prepare_grid()
        workload = ClosedLoopWorkload(audit, random.Random(0))
        workload.run_cycle()
        workload.record_read_back()
        assert (audit.find_violations(), find_study_violations(audit.study_history, audit.grid)) == ({}, {})
    (read,) = [event for event in audit.history.read_events() if event.operation is Operation.READ_SETPOINTS]
    assert read.body["contribution"] == "merged"
    assert len(workload.recorder.published_ids) == 1
