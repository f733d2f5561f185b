# An island without load left the whole grid without a result

**Found by** an independent test of transmission models.

**Symptom.** Opening an idle solar plant's line gave `infeasible` or `did not converge`. So did isolating a storage unit
under a ramp limit, or a plant with `Pmin` and a small `Gs`.

**Cause.** Only an island with a positive `Pmin` was shut down, and any `Gs` or negative `Pmin` counted as load. Every other
island had to supply its own losses and charging.

**Fix.** An AC island without load is shut down unless one unit can absorb another's output, whether a forecast or the model
isolates it. Shunt conductance counts as a unit from 1 MW, because RAW files state constant-admittance loads that way;
ignoring it would drop them. An island that stays loses its ramp limits only if they prevent its [power flow](idle-island-misjudged.md). Cost: a generator
that used to idle in such an island is now off, without its no-load cost, so `tdopf verify` refuses an earlier result in
which it ran. Table versions 1 and 2 keep the earlier rule.

**Test.** `test_island_without_load_is_shut_down` and the two tests after it in `tests/local/test_islands.py`.
