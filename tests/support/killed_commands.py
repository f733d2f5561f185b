"""Kills a ``tdopf cluster`` command after each of its steps.

A step is a durable change of a file, a transaction in etcd, or a call that changes another node. As a program, this
module runs the command up to a step that the file in its first argument lacks, adds that step, and kills itself.
"""

import importlib
import os
import re
import signal
import subprocess
import sys
import tempfile
from collections import Counter
from pathlib import Path

from tdopf.cli.main import main
from tdopf.cluster.etcd.transactions import TransactionSender
from tdopf.cluster.transport.client import RpcClient
from tdopf.filesystem import durability

_READ_METHOD = re.compile(r"\.(get|read|probe|locate|check|list|forward|retain|validate)")
_MAX_OCCURRENCE_COUNT = 3  # Of one kind of step, such as the write of a blob.
# These follow the command's output, so a repetition after them is a new command.
_FINAL_STEPS = ("remove_durably pending-storage-group 1", "remove_durably takeover.json 1")


def kill_after_each_step(*arguments, check_safety=lambda step: None, final_statuses=(0,)):
    """Repeat the command, each time killed after a further step. Return the steps, and the output of the last run."""
    with tempfile.NamedTemporaryFile("r") as steps_file:
        command, steps = [sys.executable, "-m", __name__, steps_file.name, "cluster", *map(str, arguments)], []
        while True:
            with tempfile.TemporaryFile("w+") as output_file:  # A pipe would stay open in a surviving child process.
                status = subprocess.run(command, stdout=output_file, stderr=output_file, cwd=_get_root()).returncode
                output_file.seek(0)
                output = output_file.read()
            if status != -signal.SIGKILL:
                assert status in final_statuses and "Traceback" not in output, f"after {steps}: {output}"
                return steps, output
            steps += steps_file.read().splitlines()
            check_safety(steps[-1])


def _get_root():
    return Path(__file__).parents[2]


def _install_hooks(steps_path):
    known_steps, counts = {*steps_path.read_text().splitlines(), *_FINAL_STEPS}, Counter()
    sync_path, call, send_write = durability.sync_path, RpcClient.call, TransactionSender.send_write

    def finish_step(kind):
        counts[kind] += 1
        if counts[kind] <= _MAX_OCCURRENCE_COUNT and (step := f"{kind} {counts[kind]}") not in known_steps:
            with steps_path.open("a") as steps_file:
                steps_file.write(f"{step}\n")
            os.kill(os.getpid(), signal.SIGKILL)

    def sync_and_finish(path):
        sync_path(path)
        caller = sys._getframe(1)
        if caller.f_code.co_name in ("write_durably", "remove_durably"):
            finish_step(f"{caller.f_code.co_name} {re.sub('[0-9a-f]{6,}', 'N', caller.f_locals['path'].name)}")

    def call_and_finish(client, address, method, *arguments, **options):
        future = call(client, address, method, *arguments, **options)
        if not _READ_METHOD.search(method.name):
            future.add_done_callback(lambda _: future.cancelled() or future.exception() or finish_step(method.name))
        return future

    async def write_and_finish(sender, comparisons, success, *arguments):
        result = await send_write(sender, comparisons, success, *arguments)
        if result.succeeded and success:
            finish_step("/".join(success[0].key.split("/")[:3]))
        return result

    durability.sync_path, RpcClient.call, TransactionSender.send_write = (
        sync_and_finish,
        call_and_finish,
        write_and_finish,
    )


if __name__ == "__main__":
    _install_hooks(Path(sys.argv.pop(1)))
    if "take-over" in sys.argv:  # No service manager restarts the supervisor.
        importlib.import_module("tdopf.cluster.supervisor.takeover")._SERVICE_RESTART_SECONDS = 0.0
    main()
