"""Faults of one coordinator process, for ``testbed.patching``. A switch file has that process's ID."""

import ctypes
import os
import threading
import time

from tdopf.results.lifecycle import Case

EVERY_PROCESS = "all"


def install_coordinator_faults(switch_directory):
    def is_active(name):
        path = switch_directory / name
        return path.exists() and path.read_text() in (str(os.getpid()), EVERY_PROCESS)

    solve_master, get_bus_voltages = Case.solve_master, Case.get_bus_voltages

    def solve_with_faults(*arguments):
        if is_active("memory"):
            raise MemoryError
        if is_active("thread"):
            raise RuntimeError("can't start new thread")
        if is_active("corrupt"):
            raise ValueError("corrupt")
        if is_active("hang"):
            threading.Event().wait()
        return solve_master(*arguments)

    def get_voltages_with_faults(*arguments):
        """This runs on the event loop."""
        end_time = time.monotonic() + 6 * is_active("long step")
        while time.monotonic() < end_time:
            pass
        if is_active("native call"):
            ctypes.PyDLL(None).sleep(6)  # Unlike ``CDLL``, this holds the GIL.
        if is_active("blocked loop"):
            time.sleep(600)
        return get_bus_voltages(*arguments)

    Case.solve_master, Case.get_bus_voltages = solve_with_faults, get_voltages_with_faults
