"""Wrong clocks for the hosts of a test cluster."""

import os
import time
from contextlib import contextmanager, suppress
from pathlib import Path

import psutil

from tdopf.filesystem.durability import write_durably


def enable_clock_faults(monkeypatch):
    """Make ``set_clock_error`` apply to the hosts that start from now on."""
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).with_name("clock_fault")), prepend=os.pathsep)


def set_clock_error(host, error_seconds):
    write_durably(host.path / "clock-error", str(error_seconds).encode())


@contextmanager
def _pause_processes(host):
    processes = host.list_processes()
    for process in processes:
        with suppress(psutil.NoSuchProcess):
            process.suspend()
    try:
        yield
    finally:
        for process in processes:
            with suppress(psutil.NoSuchProcess):
                process.resume()


def _set_monotonic_error(host, error_seconds):
    write_durably(host.path / "monotonic-error", str(error_seconds).encode())


@contextmanager
def suspend_host(host):
    """Stop the processes and the monotonic clock of ``host``, as in a virtual machine. Use it once for each host."""
    with _pause_processes(host):
        start_time = time.monotonic()
        try:
            yield
        finally:
            _set_monotonic_error(host, start_time - time.monotonic())


def advance_clocks(host, seconds):
    """Make the wall clock and the monotonic clock of ``host`` jump together."""
    with _pause_processes(host):
        set_clock_error(host, seconds)
        _set_monotonic_error(host, seconds)
