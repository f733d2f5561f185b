"""The process pool of a command exits with it. Orphans would wait for tasks for ever, and keep their memory."""

import os
import signal
import subprocess
import sys
from contextlib import suppress

import pytest

# Each script prints a line once its pool is running, and then blocks.
_VERIFY_SCRIPT = """
import signal
from tdopf.local.forked_map import map_in_forks

def verify_feeder(index):
    if index == 1:
        print(flush=True)
        signal.pause()

map_in_forks(verify_feeder, index_count=4, process_count=2, chunk_size=1)
"""
_GENERATE_SCRIPT = """
import pathlib, signal
from tdopf.synthetic import generate
from tdopf.synthetic.feeder_plan import plan_feeders

generate._NODES_PER_PROCESS_MIN = 1
for _ in generate._generate_feeders(pathlib.Path(), plan_feeders(2, (30, 50), 0), process_count=2):
    print(flush=True)
    signal.pause()
"""


@pytest.mark.parametrize("script", [_VERIFY_SCRIPT, _GENERATE_SCRIPT], ids=["verify", "generate"])
def test_pool_exits_when_its_parent_is_terminated(script, tmp_path):
    command = [sys.executable, "-c", script]
    with subprocess.Popen(command, cwd=tmp_path, stdout=subprocess.PIPE, process_group=0) as parent:
        try:
            assert parent.stdout.readline() == b"\n"
            parent.terminate()
            # The pool inherited stdout, so the end of the stream shows that every process has exited.
            assert parent.communicate(timeout=20)[0] == b""
        finally:
            with suppress(ProcessLookupError):
                os.killpg(parent.pid, signal.SIGKILL)
