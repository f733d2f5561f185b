"""The table ``[settings.storage]`` of ``cluster.toml``."""

from typing import Annotated

import msgspec

Positive = Annotated[float, msgspec.Meta(gt=0)]


DEFAULT_GRACE_SECONDS = 3600.0


class GraceSetting(msgspec.Struct, frozen=True):
    """The field of ``[settings.coordinator]`` that every writer of blobs needs."""

    garbage_grace_seconds: Positive = DEFAULT_GRACE_SECONDS


class StorageSettings(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    # How often the replicas of a group compare their contents.
    repair_interval_seconds: Positive = 10.0
    scrub_interval_seconds: Positive = 3600.0  # The pause between two verifications of every stored byte.
    scrub_bytes_per_second: Positive = 8e6  # The rate at which a scrub reads.
    # A node refuses writes that would leave less for etcd and the logs. Keep it above 200 MiB, for compaction.
    min_free_bytes: int = 256 << 20
    # Store all node voltages of a case in one group, so that losing every disk of a group damages only that group's
    # cases instead of a part of each. Off because a case then has the bandwidth of one group; turn it on if the groups
    # were added only for capacity. See journal/decisions/storage-groups.md.
    use_one_group_per_case: bool = False
