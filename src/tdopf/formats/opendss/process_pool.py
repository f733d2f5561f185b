"""A process pool that isolates the OpenDSS engine: a crash or a timeout fails one task only.

Tasks and results travel as MessagePack, decoded by the annotations of the mapped function.
"""

import gc
import os
import pkgutil
import resource
import signal
import subprocess
import sys
import tempfile
from collections import deque
from collections.abc import Callable, Generator, Sequence
from concurrent.futures import CancelledError, Future, ThreadPoolExecutor
from multiprocessing.connection import Connection, Pipe
from queue import SimpleQueue
from typing import Any, TypeVar, get_type_hints

import psutil

from tdopf.cpu import GC_ALLOCATION_THRESHOLD, SINGLE_THREAD_ENVIRONMENT, count_cores
from tdopf.formats.codec import decode_value, encode_value
from tdopf.model.errors import InputError

Task = TypeVar("Task")
Result = TypeVar("Result")

TASK_TIMEOUT_SECONDS = 120
MAX_PROCESS_MEMORY_BYTES = 8 << 30

_ENGINE_NAME = "the OpenDSS engine"
# No model raises these. They come from the kernel's OOM killer, a service manager or an operator.
_EXTERNAL_SIGNALS = (signal.SIGKILL, signal.SIGTERM, signal.SIGINT, signal.SIGHUP)
# With less CPU time than this fraction of its timeout, a task may have been paused or starved, and is repeated once.
_BUSY_FRACTION = 0.5
_PENDING_TASKS_PER_PROCESS = 8  # Bounds the results held in memory behind a slow task or a slow consumer.


def _read_cpu_seconds(process: subprocess.Popen[bytes]) -> float:
    try:
        times = psutil.Process(process.pid).cpu_times()
    except psutil.NoSuchProcess:  # ``cancel`` has reaped it.
        return 0.0
    return float(times.user + times.system)


class _Subprocess:
    """One child process, started on first use and again after a crash."""

    def __init__(
        self, function: Callable[[Any], Any], scratch_directory: str, timeout_seconds: int, library_name: str
    ) -> None:
        self._library_name = library_name
        self._function_name = f"{function.__module__}:{function.__name__}"
        self._result_type = get_type_hints(function)["return"]
        self._scratch_directory = scratch_directory
        self._timeout_seconds = timeout_seconds
        self._process: subprocess.Popen[bytes] | None = None
        self._is_cancelled = False

    def _start_process(self) -> subprocess.Popen[bytes]:
        self._connection, child_connection = Pipe()
        descriptor = child_connection.fileno()
        environment = {
            "PYTHONPATH": os.pathsep.join(os.path.realpath(entry) for entry in sys.path),
            "TMPDIR": self._scratch_directory,
            **SINGLE_THREAD_ENVIRONMENT,
        }
        with child_connection:
            return subprocess.Popen(
                [sys.executable, "-m", __name__, self._function_name, str(descriptor), str(self._timeout_seconds)],
                stdin=subprocess.DEVNULL,
                stdout=subprocess.DEVNULL,
                cwd=self._scratch_directory,
                env=os.environ | environment,
                pass_fds=[descriptor],
            )

    def run_task(self, task: object, was_killed: bool = False, has_timed_out: bool = False) -> Any:
        """The flags say whether one of ``_EXTERNAL_SIGNALS``, or the timeout, has ended an earlier attempt."""
        is_fresh = self._process is None
        self._process = process = self._process or self._start_process()
        if self._is_cancelled:
            raise CancelledError
        start_cpu_seconds = _read_cpu_seconds(process)
        try:
            self._connection.send_bytes(encode_value(task))
            problems = decode_value(self._connection.recv_bytes(), list[str])
            return InputError(*problems) if problems else decode_value(self._connection.recv_bytes(), self._result_type)
        except (EOFError, OSError):
            cpu_seconds = _read_cpu_seconds(process) - start_cpu_seconds
            exit_code = process.wait()
            self.close()
        if exit_code == -signal.SIGALRM:
            if not has_timed_out and cpu_seconds < _BUSY_FRACTION * self._timeout_seconds:
                return self.run_task(task, was_killed, has_timed_out=True)
            return InputError(f"{self._library_name} exceeded the timeout of {self._timeout_seconds} s on this model")
        if self._is_cancelled:
            raise CancelledError
        if -exit_code in _EXTERNAL_SIGNALS:
            if was_killed:
                raise ChildProcessError(
                    f"{self._library_name} process was killed twice, last by {signal.Signals(-exit_code).name}; "
                    "the machine may lack memory"
                )
            return self.run_task(task, was_killed=True, has_timed_out=has_timed_out)
        if not is_fresh:  # An earlier model may have corrupted the engine's heap.
            return self.run_task(task, was_killed, has_timed_out)
        return InputError(f"{self._library_name} process crashed on this model with exit code {exit_code}")

    def cancel(self) -> None:
        """End the running task from another thread."""
        self._is_cancelled = True
        if process := self._process:
            process.kill()

    def close(self) -> None:
        if self._process:
            self._process.kill()
            self._process.wait()
            self._connection.close()
            self._process = None


def map_in_subprocesses(
    function: Callable[[Task], Result],
    tasks: Sequence[Task],
    process_count: int | None = None,
    timeout_seconds: int = TASK_TIMEOUT_SECONDS,
    library_name: str = _ENGINE_NAME,
) -> Generator[Result | InputError, None, None]:
    """Yield the result of the module-level ``function`` for each task in order, or the task's ``InputError``.

    Raises ``ChildProcessError`` if a task's process is killed twice, which shows no fault of the task.
    """
    process_count = max(1, min(process_count or count_cores(), len(tasks)))
    idle_processes: SimpleQueue[_Subprocess] = SimpleQueue()

    def run_task(task: Task) -> Result | InputError:
        process = idle_processes.get()
        try:
            return process.run_task(task)
        finally:
            idle_processes.put(process)

    with tempfile.TemporaryDirectory(prefix="tdopf-engine-") as scratch_directory:
        processes = [
            _Subprocess(function, scratch_directory, timeout_seconds, library_name) for _ in range(process_count)
        ]
        for process in processes:
            idle_processes.put(process)
        executor = ThreadPoolExecutor(process_count)
        pending: deque[Future[Result | InputError]] = deque()
        try:
            for task in tasks:
                pending.append(executor.submit(run_task, task))
                if len(pending) >= process_count * _PENDING_TASKS_PER_PROCESS:
                    yield pending.popleft().result()
            while pending:
                yield pending.popleft().result()
        finally:
            executor.shutdown(wait=False, cancel_futures=True)
            for process in processes:
                process.cancel()
            executor.shutdown()
            for process in processes:
                process.close()


def run_in_subprocess(function: Callable[[Task], Result], task: Task, library_name: str = _ENGINE_NAME) -> Result:
    """Return ``function(task)``, computed in a child process."""
    (result,) = map_in_subprocesses(function, [task], library_name=library_name)
    if isinstance(result, InputError):
        raise result
    return result


def _serve_tasks(function: Callable[[Any], Any], connection: Connection, timeout_seconds: int) -> None:
    task_type = next(iter(get_type_hints(function).values()))
    signal.signal(signal.SIGINT, signal.SIG_DFL)
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    if resource.getrlimit(resource.RLIMIT_DATA)[1] == resource.RLIM_INFINITY:
        resource.setrlimit(resource.RLIMIT_DATA, (MAX_PROCESS_MEMORY_BYTES, MAX_PROCESS_MEMORY_BYTES))
    while True:
        try:
            task = decode_value(connection.recv_bytes(), task_type)
        except EOFError:
            return
        signal.alarm(timeout_seconds)  # The default action ends the process, even inside native code.
        try:
            replies = [(), function(task)]
        except InputError as error:
            replies = [error.problems]
        signal.alarm(0)
        for reply in replies:
            connection.send_bytes(encode_value(reply))


if __name__ == "__main__":
    gc.set_threshold(GC_ALLOCATION_THRESHOLD)
    _serve_tasks(pkgutil.resolve_name(sys.argv[1]), Connection(int(sys.argv[2])), int(sys.argv[3]))
