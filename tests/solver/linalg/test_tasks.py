import threading
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from tdopf.solver.linalg import tasks
from tdopf.solver.linalg.tasks import TASK_COUNT, TaskRunner, compile_tasks, select_range


@compile_tasks
def add_reversed(task, source, target):
    """Each task reads what another task of the previous call has written."""
    for index in select_range(task, len(source)):
        target[index] = (target[index] + source[len(source) - 1 - index]) % 1_000_003


def check_dependent_calls(runner, length):
    source, target = np.arange(length), np.ones(length, np.int64)
    for _ in range(200):
        expected = (target + source[::-1]) % 1_000_003
        runner.run_tasks(add_reversed, source, target)
        np.testing.assert_array_equal(target, expected)
        source, target = target, source


@pytest.mark.parametrize("length", [0, 3, 20_001])
@pytest.mark.parametrize(("thread_count", "poll_seconds"), [(1, 0.0), (3, 0.0), (TASK_COUNT, 0.01)])
def test_each_task_finishes_exactly_once_before_the_call_returns(thread_count, poll_seconds, length):
    check_dependent_calls(TaskRunner(thread_count, poll_seconds), length)


def test_runners_are_independent():
    with ThreadPoolExecutor(3) as executor:
        list(executor.map(lambda length: check_dependent_calls(TaskRunner(4, 0.01), length), [5000, 6000, 7000]))


def test_caller_does_not_wait_for_threads_that_never_poll(monkeypatch):
    is_finished = threading.Event()
    monkeypatch.setattr(tasks, "poll_queue", lambda *_: is_finished.wait())
    try:
        check_dependent_calls(TaskRunner(4, 0.01), 100)
    finally:
        is_finished.set()


@pytest.mark.parametrize("is_released", [False, True])
def test_threads_exit_with_their_runner(is_released):
    earlier_threads, runner = set(threading.enumerate()), TaskRunner(4, 300 if is_released else 0.01)
    check_dependent_calls(runner, 100)
    if is_released:
        runner.release_threads()
    threads = [each for each in set(threading.enumerate()) - earlier_threads if each.name.startswith("master-tasks")]
    del runner
    for thread in threads:
        thread.join(60)
    assert threads
    assert not any(thread.is_alive() for thread in threads)
