"""The CPU cores available to this process, and the environment that keeps each process on one of them."""

import os

# Parallelism is by process, and a BLAS thread pool does not survive a fork. BLAS reads these when it is loaded.
SINGLE_THREAD_ENVIRONMENT = {"OMP_NUM_THREADS": "1", "OPENBLAS_NUM_THREADS": "1", "MKL_NUM_THREADS": "1"}

# For gc.set_threshold. At the default of 700, collections take a tenth of an import's time, and delay a solve's rounds.
GC_ALLOCATION_THRESHOLD = 50_000


def count_cores() -> int:
    """Return the count of cores in this process's affinity mask."""
    return len(os.sched_getaffinity(0))
