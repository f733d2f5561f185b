"""A task for the engine's process pool, which imports it by name."""

import os
import signal
import time
from pathlib import Path

from tdopf.model.errors import InputError


def run_action(action: str) -> int:
    if action == "crash":
        os.kill(os.getpid(), signal.SIGKILL)
    if action == "hang":
        time.sleep(600)
    if action == "refuse":
        raise InputError("first problem", "second problem")
    return os.getpid()


def read_text_file(path: str) -> str:
    return Path(path).read_text()
