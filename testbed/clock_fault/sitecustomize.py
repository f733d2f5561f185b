"""Shifts the wall clock of a host's Python processes by the seconds in the file ``clock-error`` of its directory.

The file ``monotonic-error`` does the same for the monotonic clock.

Python imports this module at start-up if its directory is on PYTHONPATH; see ``enable_clock_faults``.
"""

import sys
import time
from pathlib import Path


def _shift_clock(read_true_time, error_path):
    return lambda: read_true_time() + (float(error_path.read_text()) if error_path.exists() else 0.0)


for _argument in sys.orig_argv:
    if _argument.startswith("/") and Path(_argument, "host-name").exists():
        time.time = _shift_clock(time.time, Path(_argument, "clock-error"))
        time.monotonic = _shift_clock(time.monotonic, Path(_argument, "monotonic-error"))
