"""Running the supervisor of a cluster directory in the foreground or the background, and stopping it."""

import asyncio
import fcntl
import os
import resource
import signal
import struct
import subprocess
import sys
import threading
import time
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress
from pathlib import Path

import psutil

from tdopf.cluster.config.directory import ClusterDirectory
from tdopf.cluster.config.provisioning import clear_initial_tokens
from tdopf.cluster.runtime.context import ClusterContext
from tdopf.cluster.runtime.logs import configure_logging
from tdopf.cluster.runtime.process import run_until_terminated
from tdopf.cluster.supervisor.host import Supervisor
from tdopf.cpu import SINGLE_THREAD_ENVIRONMENT
from tdopf.filesystem.cache_directory import ensure_cache_home
from tdopf.filesystem.durability import create_directory
from tdopf.model.errors import InputError

SUPERVISOR_NAME = "supervisor"

_STOP_TIMEOUT_SECONDS = 20.0
_POLL_SECONDS = 0.02
# struct flock: type, whence, start, length, pid.
_FILE_LOCK = struct.Struct("hhqqi0q")


@contextmanager
def lock_directory(directory: ClusterDirectory) -> Iterator[None]:
    with directory.lock_path.open("a") as lock_file:
        try:
            fcntl.lockf(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except OSError as error:
            raise InputError(f"a supervisor is already running on {directory.path}") from error
        yield


def run_supervisor(directory: ClusterDirectory) -> None:
    """Supervise the host's nodes until SIGTERM or SIGINT."""

    async def supervise_host() -> None:
        async with ClusterContext(directory) as context:
            await Supervisor(context).run()

    directory.read_config().get_host(directory.read_host_name())
    clear_initial_tokens(directory)
    with lock_directory(directory):
        directory.upgrade_format_version()
        ensure_cache_home(directory.path)
        create_directory(directory.log_directory)
        directory.secrets_directory.chmod(0o700)  # Copying a directory to a host may have widened its mode.
        configure_logging(SUPERVISOR_NAME)
        # A coordinator holds several connections to each of up to 1,000 workers.
        _, max_open_files = resource.getrlimit(resource.RLIMIT_NOFILE)
        resource.setrlimit(resource.RLIMIT_NOFILE, (max_open_files, max_open_files))
        asyncio.run(run_until_terminated(supervise_host()))


def spawn_supervisor(
    directory: ClusterDirectory, inherited_descriptors: Sequence[int] = (), *, stop_with_caller: bool = False
) -> None:
    """Start a supervisor in its own session; return once it holds the directory's lock or has exited."""
    create_directory(directory.log_directory)
    arguments = [str(directory.path), *([str(os.getpid())] if stop_with_caller else [])]
    with directory.get_log_path(SUPERVISOR_NAME).open("ab") as log_file:
        process = subprocess.Popen(
            [sys.executable, "-P", "-m", "tdopf.cluster.supervisor.daemon", *arguments],
            stdin=subprocess.DEVNULL,
            stdout=log_file,
            stderr=log_file,
            pass_fds=inherited_descriptors,
            start_new_session=True,
            env=os.environ | SINGLE_THREAD_ENVIRONMENT,
        )
    reaper = threading.Thread(target=process.wait, daemon=True)
    reaper.start()
    while reaper.is_alive() and get_supervisor_pid(directory) is None:
        reaper.join(_POLL_SECONDS)


def get_supervisor_pid(directory: ClusterDirectory) -> int | None:
    """Return the process that holds the directory's lock. The kernel reports it, so it is never a stale id."""
    if not directory.lock_path.exists():
        return None
    with directory.lock_path.open() as lock_file:
        holder = fcntl.fcntl(lock_file, fcntl.F_GETLK, _FILE_LOCK.pack(fcntl.F_WRLCK, os.SEEK_SET, 0, 0, 0))
    lock_type, *_, pid = _FILE_LOCK.unpack(holder)
    if lock_type != fcntl.F_UNLCK and pid <= 0:
        raise InputError(f"the supervisor of {directory.path} runs on another machine or in another container")
    return None if lock_type == fcntl.F_UNLCK else pid


def stop_supervisor(directory: ClusterDirectory) -> bool:
    """Stop the supervisor and its nodes; return whether it was running."""
    pid = get_supervisor_pid(directory)
    if pid is None:
        return False
    deadline = time.monotonic() + _STOP_TIMEOUT_SECONDS
    with suppress(psutil.NoSuchProcess):
        process = psutil.Process(pid)
        process.terminate()
        process.resume()
        # The status is that of the main thread. The descriptors stay open until the last thread has exited.
        while process.is_running() and (process.status() != psutil.STATUS_ZOMBIE or process.num_threads() > 1):
            if time.monotonic() > deadline:
                process.kill()
            time.sleep(_POLL_SECONDS)
    return True


def _terminate_after_parent(parent_pid: int) -> None:
    # The kernel's parent-death signal would arrive as soon as the spawning thread ends.
    while os.getppid() == parent_pid:
        time.sleep(1.0)
    os.kill(os.getpid(), signal.SIGTERM)


if __name__ == "__main__":
    if len(sys.argv) > 2:
        threading.Thread(target=_terminate_after_parent, args=(int(sys.argv[2]),), daemon=True).start()
    run_supervisor(ClusterDirectory(Path(sys.argv[1])))
