"""The table ``[settings.storage]`` of ``cluster.toml``."""

from typing import Annotated

import msgspec

Positive = Annotated[float, msgspec.Meta(gt=0)]


class StorageSettings(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    repair_interval_seconds: Positive = 10.0
    scrub_interval_seconds: Positive = 3600.0
    scrub_bytes_per_second: Positive = 8e6
    min_free_bytes: int = 256 << 20  # Left for etcd, the marks and the logs.
