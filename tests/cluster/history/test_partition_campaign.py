"""Token rotations, deletions, corrections, retention and backups during partitions, host failures and slow hosts."""

import os
import shutil

import pytest

from testbed.history.campaign import run_campaign
from testbed.history.coverage import find_coverage_gaps
from testbed.history.faults import Scenario

SEED = 1
PART_COUNT = 2

pytestmark = [
    pytest.mark.skipif(
        os.geteuid() != 0 or not all(map(shutil.which, ("ip", "tc", "strace"))),
        reason="requires root, iproute2 and strace",
    ),
    pytest.mark.timeout(2400),  # A fault ends on progress, which a saturated machine delays.
]


def check_campaign(directory, scenario):
    report = run_campaign(directory, SEED, scenario)
    assert (report.violations, list(find_coverage_gaps(report))) == ({}, [])


@pytest.mark.parametrize("part_index", range(PART_COUNT))
def test_guarantees_hold_under_partitions_and_host_failures(tmp_path, part_index):
    check_campaign(tmp_path, Scenario(part_index=part_index, part_count=PART_COUNT))


@pytest.mark.parametrize("part_index", range(PART_COUNT))
def test_guarantees_hold_while_a_site_or_any_two_of_five_hosts_fail(tmp_path, part_index):
    check_campaign(tmp_path, Scenario(host_count=5, has_sites=True, part_index=part_index, part_count=PART_COUNT))


def test_guarantees_hold_beside_a_slow_disk(tmp_path):
    check_campaign(tmp_path, Scenario(host_count=5, slow_resource="disk"))


def test_guarantees_hold_beside_a_slow_link(tmp_path):
    check_campaign(tmp_path, Scenario(host_count=3, slow_resource="link"))
