# A load whose optimum lay at its `vlowpu` stopped the whole grid

**Found by** a trace of 19:45 in [the as-found peak](peak-missed-its-deadline.md).

**Symptom.** The run stalled at its final barrier with a mismatch of 6·10⁻⁷ pu. A feeder with two loads shows it too, and ended as `did not converge` after over 1,000 iterations.

**Cause.** A load's power has a kink at `vlowpu`, but only the edges at `vminpu` and `vmaxpu` had a subgradient. The load changed sides in every Newton step.

**Fix.** A load within 0.01 pu of `vlowpu` blends the two slopes, as at the other edges. No other load's equations change.

**Limit.** A `vlowpu` within 0.01 pu of `vminpu` is still not blended, because a port has the state of one edge.

**Test.** `tests/solver/test_load_at_vlow.py`.
