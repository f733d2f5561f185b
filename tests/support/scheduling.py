"""A pytest plugin that schedules tests by their recorded durations. See journal/measurements/test-scheduling.md.

A work unit is one test, or those of a file that use fixtures of module scope. Cluster tests have real timeouts, so they
start first, and only on workers of normal CPU priority. The other workers run the CPU-bound tests meanwhile.
Each worker stands for one core. A fault campaign uses several, so as many workers start only after it has ended.
"""

import json
import os
from collections import defaultdict
from functools import cache
from pathlib import Path

import pytest
from xdist.scheduler import LoadGroupScheduling

DURATIONS_PATH = Path(__file__).parents[1] / "durations.json"
CLUSTER_DIRECTORIES = ("tests/api/", "tests/cluster/", "tests/deploy/", "tests/service/")
CAMPAIGN_PATH = "tests/cluster/history/test_partition_campaign.py"
CAMPAIGN_CORE_COUNT = 5
DEFAULT_SECONDS = 30.0  # For a test without a record. Too early a start costs less than too late a one.
QUICK_SECONDS = 2.0
LOW_PRIORITY_STRIDE = 4
LOW_PRIORITY_NICENESS = 10  # At 19, a test on a saturated machine could starve until its timeout.


def get_function_id(node_id):
    return node_id.partition("[")[0]


@cache
def read_durations():
    """Return the seconds that each test function takes, for all of its parameters and with its fixtures."""
    files = json.loads(DURATIONS_PATH.read_text())
    return {f"{path}::{name}": seconds for path, functions in files.items() for name, seconds in functions.items()}


def estimate_seconds(node_ids, default=DEFAULT_SECONDS):
    return sum(read_durations().get(function_id, default) for function_id in sorted({*map(get_function_id, node_ids)}))


def is_cluster_test(node_id):
    return node_id.startswith(CLUSTER_DIRECTORIES)


def is_campaign(node_id):
    return node_id.startswith(CAMPAIGN_PATH)


def has_low_priority(worker_id):
    return int(worker_id.removeprefix("gw")) % LOW_PRIORITY_STRIDE == LOW_PRIORITY_STRIDE - 1


def uses_module_fixture(item):
    definitions = item._fixtureinfo.name2fixturedefs
    return any(definitions[name][-1].scope == "module" for name in definitions.keys() - {"anyio_backend"})


class LongestFirstScheduling(LoadGroupScheduling):
    """A worker starts a test only once it has the next one. After a slow test, that next one is the shortest."""

    def mark_test_complete(self, node, item_index, duration=0):
        super().mark_test_complete(node, item_index, duration)
        if is_campaign(self.collection[item_index]):
            self.schedule()

    def _list_pending_ids(self, node):
        tests = (test for unit in self.assigned_work[node].values() for test in unit.items())
        return [node_id.partition("@")[0] for node_id, is_complete in tests if not is_complete]

    def _count_used_cores(self):
        pending_ids = filter(None, map(self._list_pending_ids, self.nodes))
        return sum(CAMPAIGN_CORE_COUNT if any(map(is_campaign, node_ids)) else 1 for node_ids in pending_ids)

    def _reschedule(self, node):
        if self._pending_of(self.assigned_work[node]) <= 1:
            super()._reschedule(node)

    def _assign_work_unit(self, node):
        if not self.assigned_work[node] and self._count_used_cores() >= self.numnodes:
            return
        is_after_slow_test = estimate_seconds(self._list_pending_ids(node)) > QUICK_SECONDS
        scopes = reversed(self.workqueue) if is_after_slow_test else self.workqueue
        accepts_cluster_tests = not has_low_priority(node.gateway.id)
        if scope := next((scope for scope in scopes if accepts_cluster_tests or not is_cluster_test(scope)), None):
            self.workqueue.move_to_end(scope, last=False)
            super()._assign_work_unit(node)
        else:
            node.shutdown()


class DurationRecorder:
    def __init__(self):
        self._seconds = defaultdict(float)

    def pytest_runtest_logreport(self, report):
        self._seconds[get_function_id(report.nodeid)] += report.duration

    def pytest_sessionfinish(self):
        files = defaultdict(dict)
        for function_id, seconds in self._seconds.items():
            path, _, name = function_id.partition("::")
            files[path][name] = round(seconds)
        DURATIONS_PATH.write_text(json.dumps(files, indent=1, sort_keys=True) + "\n")


def pytest_addoption(parser):
    parser.addoption("--quick", action="store_true", help=f"omit the tests recorded at more than {QUICK_SECONDS:g} s")
    parser.addoption("--record-durations", action="store_true", help="replace tests/durations.json; run all tests")


def pytest_configure(config):
    if not hasattr(config, "workerinput"):
        if config.getoption("record_durations"):
            config.pluginmanager.register(DurationRecorder())
    elif config.getoption("loadgroup"):
        # With autogroups, Linux divides the CPU among sessions. All workers together would weigh as one supervisor.
        os.setsid()
        if has_low_priority(config.workerinput["workerid"]):
            os.nice(LOW_PRIORITY_NICENESS)


@pytest.hookimpl(trylast=True)
def pytest_collection_modifyitems(config, items):
    units = defaultdict(list)
    for item in items:
        if uses_module_fixture(item):
            path = item.nodeid.partition("::")[0]
            item.add_marker(pytest.mark.xdist_group(path))
            units[path].append(item)
        else:
            units[item.nodeid].append(item)
    node_ids = {scope: [item.nodeid for item in unit] for scope, unit in units.items()}
    if config.getoption("quick"):
        slow_scopes = [scope for scope in units if estimate_seconds(node_ids[scope], default=0) > QUICK_SECONDS]
        config.hook.pytest_deselected(items=[item for scope in slow_scopes for item in units.pop(scope)])
    scopes = list(units)
    if config.getoption("loadgroup", False):
        scopes.sort(key=lambda scope: estimate_seconds(node_ids[scope]), reverse=True)
        scopes.sort(key=lambda scope: (is_campaign(scope), is_cluster_test(scope)), reverse=True)
    items[:] = [item for scope in scopes for item in units[scope]]


def pytest_xdist_make_scheduler(config, log):
    return LongestFirstScheduling(config, log) if config.getoption("dist") == "loadgroup" else None
