"""Wrong wall clocks for the hosts of a test cluster."""

import os
from pathlib import Path

from tdopf.filesystem.durability import write_durably


def enable_clock_faults(monkeypatch):
    """Make ``set_clock_error`` apply to the hosts that start from now on."""
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).with_name("clock_fault")), prepend=os.pathsep)


def set_clock_error(host, error_seconds):
    write_durably(host.path / "clock-error", str(error_seconds).encode())
