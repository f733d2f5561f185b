"""The size and features of each feeder, drawn before any is built."""

from dataclasses import dataclass

import numpy as np

from tdopf.synthetic.envelope import RandomStream, create_rng

NODE_COUNT_MIN = 30
ENGINE_LOAD_BAND = (0.95, 1.05)
WIDE_LOAD_BAND = (0.8, 1.2)
_FEEDERS_PER_OVERSIZED_FEEDER = 200
_DERS_PER_NODE = 0.05


@dataclass(frozen=True, slots=True)
class FeederPlan:
    seed: int
    index: int
    node_count: int
    peak_kw: float
    volatility: float  # Bound of the noise that all the feeder's loads share.
    der_count: int
    pv_penetration: float  # PV capacity over peak_kw.
    has_support_generator: bool  # A generator without which the line upstream of it is overloaded.
    has_line_regulator: bool
    has_service_transformers: bool
    loop_count: int
    load_band: tuple[float, float]  # vminpu and vmaxpu of the load models that are continuous there.

    @property
    def name(self) -> str:
        return f"f{self.index + 1:04d}"


def plan_feeders(feeder_count: int, node_range: tuple[int, int], seed: int) -> list[FeederPlan]:
    """Draw sizes uniformly from ``node_range``, except that one feeder in 200 has two to three times its maximum."""
    rng = create_rng(seed, RandomStream.FEEDER_PLANS)
    node_counts = rng.integers(*node_range, size=feeder_count, endpoint=True)
    oversized = rng.permutation(feeder_count)[: feeder_count // _FEEDERS_PER_OVERSIZED_FEEDER]
    node_counts[oversized] = rng.integers(2 * node_range[1], 3 * node_range[1], size=len(oversized))
    return [_plan_feeder(rng, seed, index, node_count) for index, node_count in enumerate(node_counts.tolist())]


def _plan_feeder(rng: np.random.Generator, seed: int, index: int, node_count: int) -> FeederPlan:
    has_ders = rng.random() > 0.12
    return FeederPlan(
        seed=seed,
        index=index,
        node_count=node_count,
        peak_kw=110 * node_count**0.5 * rng.uniform(0.6, 1.4),
        volatility=0.15 if rng.random() < 0.05 else 0.04,
        der_count=max(4, round(_DERS_PER_NODE * node_count * rng.uniform(0.3, 1.7))) if has_ders else 0,
        pv_penetration=min(2.2, rng.lognormal(np.log(0.6), 0.7)),
        has_support_generator=has_ders and rng.random() < 0.2,
        has_line_regulator=rng.random() < 0.35,
        has_service_transformers=rng.random() < 0.3,
        loop_count=int(rng.integers(1, 4)) if rng.random() < 0.1 else 0,
        load_band=ENGINE_LOAD_BAND if rng.random() < 0.2 else WIDE_LOAD_BAND,
    )
