"""A signal in the middle of a worker's shard, for ``testbed.patching``. The switch file has its number and target."""

import os
from contextlib import suppress

from tdopf.model import screening
from tdopf.results.screening import PointScreener

SWITCH_NAME = "signal"
OWN_PROCESS = 0


def install_screening_faults(switch_directory):
    iterate_screening = PointScreener.iterate_screening

    def iterate_with_fault(*arguments):
        for step in iterate_screening(*arguments):
            with suppress(FileNotFoundError):  # Only one worker can rename the file.
                path = (switch_directory / SWITCH_NAME).rename(switch_directory / f"sent by {os.getpid()}")
                signal_number, pid = map(int, path.read_text().split())
                os.kill(pid or os.getpid(), signal_number)
            yield step

    PointScreener.iterate_screening = iterate_with_fault
    screening._SHARD_SIZE_MIN = 1  # Divides the outages of a small network too.
