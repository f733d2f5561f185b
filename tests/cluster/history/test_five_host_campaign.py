"""The partition campaign with two sites and a witness. As a file of its own, it runs in parallel."""

from testbed.history.campaign import run_campaign
from testbed.history.coverage import find_coverage_gaps
from testbed.history.faults import Scenario
from tests.cluster.history import test_partition_campaign

pytestmark = test_partition_campaign.pytestmark


def test_guarantees_hold_while_a_site_or_any_two_of_five_hosts_fail(tmp_path):
    report = run_campaign(tmp_path, test_partition_campaign.SEED, Scenario(host_count=5, has_sites=True))
    assert report.violations == {}
    assert list(find_coverage_gaps(report)) == []
