# An open ungrounded capacitor failed the release check

**Found by** an independent test of feeder models.

**Symptom.** Up to 5 of 6 intervals ended with `power_flow_voltage` violated at the bank's star point.

**Cause.** Only the engine's 1e-12 S connects that node while the bank is open, so rounding set its voltage.

**Fix.** The import eliminates a star point that nothing else touches, by Kron reduction. Pinning it was rejected: no matrix that
is affine in the setting gives both the closed bank's voltage and the engine's 0 V of the open one. A bank with its star point on
a bus of its own is now optimized too.

Banks on the same phases may share the star point. A leakage to ground of 1e-7 of their admittance was tried for that case, and
left 2.5e-5 pu. Single-phase banks with separate controls keep their common star point, which a single closed bank determines.

**Cost.** `nodes.parquet` has no row for that node. A stored model must be added again.

**Test.** `test_ungrounded_capacitor_switches_on_an_unbalanced_feeder`.
