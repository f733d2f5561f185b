"""Shifts the wall clock of a host's Python processes by the seconds in the file ``clock-error`` of its directory.

Python imports this module at start-up if its directory is on PYTHONPATH; see ``enable_clock_faults``.
"""

import sys
import time
from pathlib import Path

_read_true_time = time.time


def _read_shifted_time():
    return _read_true_time() + (float(_error_path.read_text()) if _error_path.exists() else 0.0)


for _argument in sys.orig_argv:
    if _argument.startswith("/") and Path(_argument, "host-name").exists():
        _error_path = Path(_argument, "clock-error")
        time.time = _read_shifted_time
