# A feasible case was called infeasible on a base of 1 MVA

**Found by** an independent test of the solver, on four buses with an angle limit. The same network was published on 10 and 100 MVA.

**Cause.** The search stalled at a point that was not stationary: the generators' residuals equalled their prices, and the violation still fell with
each step. The certificate valued a residual over a move of 1 pu, which was 1 MW, although the generators could move by tens of MW.

**Fix.** A verdict must also hold when each generator's P and Q move against their residuals to their bounds, by at most the total load.
Otherwise the diagnosis has failed and the other runs follow. The tightened one publishes this case. The test follows all searches, so it changes
no iterate of a case that was published before. It did lose true verdicts on small bases, which
[the comparison with 09ab128](deficit-understated-behind-large-branch.md) missed; [a second fix](small-base-loses-verdicts.md) restores all but one of those found.

**Still open.** The iteration itself works in the case's per unit, so its path depends on `baseMVA`. A verdict on a small base can therefore
wait for every run. The remedy is an internal base that follows the network's size. It changes every iterate, the stored warm start and the
relation to the release check's tolerance in per unit, and needs comparisons at full scale.

**Tests.** `tests/solver/test_verdicts.py`.
