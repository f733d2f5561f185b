# A contributed advisory load was judged at the binding interval's bus limits

**Found by** an independent test of contributions, as a regression of the check of advisory loads.

**Symptom.** The region lowered a bus's limit until 10:25, and an operator announced a load from then on that its feeder carries
only at the higher voltage. Five plans ignored that load and did not ramp, so the true rows were excluded twice.

**Cause.** Every advisory interval was checked with the binding interval's limits of the feeder's bus.

**Fix.** Each has its own, without the limit of change.

**Test.** `test_contributed_load_is_judged_at_the_bus_limits_of_its_own_interval`.
