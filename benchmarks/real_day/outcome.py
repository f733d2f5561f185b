"""What a driver returns for one forecast."""

import math
from dataclasses import dataclass, field

RESULT_FILES = ("summary.json", "ders.parquet", "devices.parquet")


@dataclass(frozen=True)
class Outcome:
    elapsed_seconds: float  # Until the result was read, or until the failure.
    core_seconds: float = math.nan  # Of all processes, over the five-minute interval.
    files: dict[str, bytes] = field(default_factory=dict)  # At least RESULT_FILES; empty after a failure.
    reason: str = ""
    phase_seconds: dict[str, float] = field(default_factory=dict)  # Empty without a cluster.
    started_at: float = math.nan  # The Unix time of the submission to a cluster.
    excluded_count: int = 0  # Of the contributions.
    settling_seconds: float = 0.0  # After the publication, until the work for the next forecast has ended.
