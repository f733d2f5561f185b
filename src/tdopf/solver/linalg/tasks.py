"""Independent kernel calls, run side by side. See journal/master-speed.md for why no thread spins."""

from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import TypeVar

Result = TypeVar("Result")


class TaskRunner:
    """Its threads start on first use, and exit with this object."""

    def __init__(self, thread_count: int) -> None:
        self._executor = ThreadPoolExecutor(thread_count - 1, "master-tasks") if thread_count > 1 else None

    def run_tasks(self, tasks: Sequence[Callable[[], Result]]) -> list[Result]:
        """Return the results in order. The calling thread takes over the tasks that a busy machine has not started."""
        if self._executor is None or not tasks:
            return [task() for task in tasks]
        futures = {index: self._executor.submit(task) for index, task in enumerate(tasks[1:], 1)}
        results = {0: tasks[0]()}
        results |= {index: tasks[index]() for index, future in reversed(futures.items()) if future.cancel()}
        return [results[index] if index in results else futures[index].result() for index in range(len(tasks))]
