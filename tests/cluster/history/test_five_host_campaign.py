"""The partition campaign with five replicas, two of which fail at a time. As a file of its own, it runs in parallel."""

from testbed.history.campaign import run_campaign
from testbed.history.coverage import find_coverage_gaps
from tests.cluster.history import test_partition_campaign

pytestmark = test_partition_campaign.pytestmark


def test_guarantees_hold_while_two_of_five_hosts_fail(tmp_path):
    report = run_campaign(tmp_path, test_partition_campaign.SEED, host_count=5)
    assert report.violations == {}
    assert list(find_coverage_gaps(report)) == []
