"""The campaign's workloads while one of five hosts has a slow disk. As a file of its own, it runs in parallel."""

from testbed.history.campaign import run_campaign
from testbed.history.coverage import find_coverage_gaps
from testbed.history.faults import Scenario
from tests.cluster.history import test_partition_campaign

pytestmark = test_partition_campaign.pytestmark


def test_guarantees_hold_beside_a_slow_disk(tmp_path):
    report = run_campaign(tmp_path, test_partition_campaign.SEED, Scenario(host_count=5, slow_resource="disk"))
    assert report.violations == {}
    assert list(find_coverage_gaps(report)) == []
