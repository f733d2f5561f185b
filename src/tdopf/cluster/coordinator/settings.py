"""The table ``[settings.coordinator]`` of cluster.toml."""

from enum import StrEnum
from typing import Annotated

from msgspec import Meta, Struct

from tdopf.cluster.storage.settings import DEFAULT_GRACE_SECONDS


class StandbyMode(StrEnum):
    """How a standby reaches the present iterate. In both modes, warm starts are replicated between solves."""

    # Replay the case's request log when the primary is late. Costs nothing while no worker is.
    REPLAY = "replay"
    # The standby executes every request too, so a late primary adds no delay. Off because it doubles the feeders' CPU
    # time; turn it on where workers are late in most rounds and cores are idle. See journal/decisions/standbys.md.
    MIRROR = "mirror"


class SolvingSites(StrEnum):
    """Which sites have primaries. In every mode, a standby is in another site. See journal/decisions/sites.md."""

    # Another site gets as many feeders as it can answer for within a round, despite its round trip.
    AUTO = "auto"
    # Only the leader's site. Off because it leaves the other cores idle during a large solve; turn it on if the link
    # between the sites is narrow or erratic.
    LEADER = "leader"
    # Every worker gets an equal share. Off because each round then waits for the farthest site; turn it on if feeders
    # take far longer than their size suggests.
    ALL = "all"


class CoordinatorSettings(Struct, frozen=True, forbid_unknown_fields=True):
    # With `replay`, a standby computes only when its primary is late. With `mirror`, it computes every round.
    standby_mode: StandbyMode = StandbyMode.REPLAY
    # Send each round through the relays, which a cluster has by default only above 64 workers. See
    # journal/decisions/fan-out.md.
    use_relays: bool = True
    # Copy no warm start during a priority forecast, which saves about 15% of one that directly follows another. Off
    # because a worker's loss then restarts that solve, and can cost 3 s; turn it on if such forecasts saturate the
    # network. See journal/bugs/single-copy-warm-start.md.
    defer_warm_start_copies: bool = False
    solving_sites: SolvingSites = SolvingSites.AUTO  # Which sites have primaries: `auto`, `leader` or `all`.
    demotion_seconds: Annotated[float, Meta(ge=0)] = 900.0  # How long a slow or faulty worker holds no feeders.
    # The time between two garbage collections. A restart does not reset it.
    garbage_collection_interval_seconds: Annotated[float, Meta(gt=0)] = 6 * 3600.0
    # An unreferenced blob is kept until it is this old. A longer `grid add` or solve renews its blobs.
    garbage_grace_seconds: Annotated[float, Meta(gt=0)] = DEFAULT_GRACE_SECONDS
