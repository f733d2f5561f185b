"""A task for the engine's process pool, which imports it by name."""

import os
import signal
import time
from pathlib import Path

from tdopf.model.errors import InputError


def run_action(action: str) -> int:
    if action == "crash":
        os.kill(os.getpid(), signal.SIGSEGV)
    if action == "kill":
        os.kill(os.getpid(), signal.SIGKILL)
    if action == "hang":
        time.sleep(600)
    if action == "refuse":
        raise InputError("first problem", "second problem")
    return os.getpid()


def send_signal_once(task: tuple[str, int]) -> int:
    """Send the signal to this process, unless an earlier attempt has created the marker file."""
    marker_path, signal_number = Path(task[0]), task[1]
    if not marker_path.exists():
        marker_path.touch()
        os.kill(os.getpid(), signal_number)
    return signal_number


def read_text_file(path: str) -> str:
    return Path(path).read_text()
