import signal

import psutil
import pytest

from tdopf.formats.opendss.process_pool import map_in_subprocesses
from tests.support.pool_tasks import run_action, send_signal_once


def test_crash_fails_only_its_own_task():
    before, crashed, after = map_in_subprocesses(run_action, ["succeed", "crash", "succeed"], process_count=1)
    assert "crashed" in str(crashed)
    assert isinstance(after, int) and after != before


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGTERM])
def test_task_of_a_killed_fresh_process_is_repeated(tmp_path, signal_number):
    task = (str(tmp_path / "marker"), int(signal_number))
    assert list(map_in_subprocesses(send_signal_once, [task])) == [signal_number]


def test_repeated_kill_is_no_input_error():
    with pytest.raises(ChildProcessError, match="killed twice, last by SIGKILL"):
        list(map_in_subprocesses(run_action, ["succeed", "kill"], process_count=1))


def test_timeout_fails_only_its_own_task():
    timed_out, after = map_in_subprocesses(run_action, ["hang", "succeed"], process_count=1, timeout_seconds=2)
    assert "timeout of 2 s" in str(timed_out)
    assert isinstance(after, int)


def test_input_error_keeps_its_problems_and_the_process():
    before, refused, after = map_in_subprocesses(run_action, ["succeed", "refuse", "succeed"], process_count=1)
    assert refused.problems == ("first problem", "second problem")
    assert before == after


def test_results_keep_the_order_of_tasks():
    actions = ["refuse" if index % 7 == 0 else "succeed" for index in range(100)]
    results = map_in_subprocesses(run_action, actions, process_count=2)
    assert [isinstance(result, int) for result in results] == [action == "succeed" for action in actions]


def test_closing_the_generator_ends_a_running_task():
    results = map_in_subprocesses(run_action, ["succeed", "hang", "hang"], process_count=1, timeout_seconds=1000)
    process_id = next(results)
    results.close()
    assert not psutil.pid_exists(process_id)


def test_task_that_times_out_without_using_the_cpu_is_repeated(tmp_path):
    """A paused process gets its alarm as soon as it continues."""
    task = (str(tmp_path / "marker"), int(signal.SIGALRM))
    assert list(map_in_subprocesses(send_signal_once, [task])) == [signal.SIGALRM]
