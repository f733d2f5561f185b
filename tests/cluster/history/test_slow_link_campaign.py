"""The campaign's workloads while one of three hosts has a slow link. As a file of its own, it runs in parallel."""

from testbed.history.campaign import run_campaign
from testbed.history.coverage import find_coverage_gaps
from testbed.history.faults import Scenario
from tests.cluster.history import test_partition_campaign

pytestmark = test_partition_campaign.pytestmark


def test_guarantees_hold_beside_a_slow_link(tmp_path):
    report = run_campaign(tmp_path, test_partition_campaign.SEED, Scenario(host_count=3, slow_resource="link"))
    assert report.violations == {}
    assert list(find_coverage_gaps(report)) == []
