"""A seeded sequence of kills and pauses of real processes under load, checked against every guarantee."""

import itertools
import random
import time

from tdopf.cluster.config.schema import Role
from testbed.cluster import start_cluster, wait_until
from testbed.history.local_audit import LocalAudit
from testbed.solving_cluster import get_leader, suspend_nodes

SEED = 1
ROLES = (Role.WORKER, Role.COORDINATOR, Role.GATEWAY, Role.STORAGE, Role.ETCD)


def wait_for_publications(audit, count):
    expected_count = len(audit.published_ids) + count
    wait_until(lambda: len(audit.published_ids) >= expected_count, timeout=180)


def test_guarantees_hold_under_kills_and_pauses(tmp_path):
    generator = random.Random(SEED)
    faults = list(itertools.product(ROLES, ("kill", "pause")))
    generator.shuffle(faults)
    with start_cluster(tmp_path, worker_count=3) as cluster:
        audit = LocalAudit(cluster, tmp_path, table_count=4).prepare_grid()
        with audit.record_load(SEED, reader_count=2):
            for role, action in faults:
                name = generator.choice(cluster.get_node_names(role))
                if role is Role.COORDINATOR:
                    name = get_leader(cluster, audit.grid_name)
                time.sleep(generator.uniform(0.0, 0.5))
                if action == "kill":
                    cluster.kill_node(name)
                else:
                    # The node resumes only after the others have published without it.
                    with suspend_nodes(cluster, [name]):
                        wait_for_publications(audit, 2)
                cluster.wait_until_ready()
                wait_for_publications(audit, 1)

            cluster.kill_all()
            cluster.start()
            wait_for_publications(audit, 2)
        audit.record_read_back()

        assert audit.find_violations() == {}
        assert audit.summarize_history()["leader_epochs"] >= 3
