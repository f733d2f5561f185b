"""A slow disk for running processes. Requires `strace`, and the permission to trace them."""

import subprocess
from collections.abc import Iterable, Iterator
from contextlib import contextmanager


@contextmanager
def delay_fsyncs(process_ids: Iterable[int], delay_seconds: float) -> Iterator[None]:
    injection = f"inject=fsync,fdatasync:delay_exit={round(delay_seconds * 1e6)}"
    options = ["-f", "-qq", "-o", "/dev/null", "-e", "trace=fsync,fdatasync", "-e", injection]
    with subprocess.Popen(["strace", *options, *(f"-p{process_id}" for process_id in process_ids)]) as tracer:
        try:
            yield
        finally:
            tracer.terminate()
