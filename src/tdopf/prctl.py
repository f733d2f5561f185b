"""Attributes of this process that Linux sets with ``prctl``."""

import ctypes
import os
import signal

_PR_SET_PDEATHSIG = 1
_PR_SET_NAME = 15
_PR_SET_TIMERSLACK = 29
_LIBC = ctypes.CDLL(None)


def exit_with_parent(parent_pid: int) -> None:
    """Have the kernel kill this process when ``parent_pid`` exits, so that no orphan keeps its resources."""
    _LIBC.prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)
    if os.getppid() != parent_pid:
        os._exit(1)


def set_process_name(name: str) -> None:
    """Set the name that ``top`` and ``ps -o comm`` show; forked nodes all have the same command line."""
    _LIBC.prctl(_PR_SET_NAME, name.encode())


def set_timer_slack(seconds: float) -> None:
    """Let the kernel delay each timer of this process by up to ``seconds``. The setting is preserved across exec."""
    _LIBC.prctl(_PR_SET_TIMERSLACK, ctypes.c_ulong(round(seconds * 1e9)))
