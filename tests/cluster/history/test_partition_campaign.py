"""Token rotations, deletions, corrections, retention and backups during partitions and host failures."""

import os
import shutil

import pytest

from testbed.history.campaign import run_campaign
from testbed.history.coverage import find_coverage_gaps
from testbed.history.faults import Scenario

SEED = 1

pytestmark = [
    pytest.mark.skipif(
        os.geteuid() != 0 or not all(map(shutil.which, ("ip", "tc", "strace"))),
        reason="requires root, iproute2 and strace",
    ),
    pytest.mark.timeout(2400),  # The faults run in sequence, for up to 14 minutes.
]


@pytest.fixture(scope="module")
def report(tmp_path_factory):
    return run_campaign(tmp_path_factory.mktemp("campaign"), SEED, Scenario())


def test_guarantees_hold_under_partitions_and_host_failures(report):
    assert report.violations == {}


def test_campaign_exercises_every_request_and_fault(report):
    assert list(find_coverage_gaps(report)) == []
