# A returning load ended on the lower branch of its PV curve

**Found by** an independent test of the speed changes, in 1 of about 370 random forecasts. No release had it.

**Symptom.** IEEE 34 had 1.28, 0.91, 0.45 and 1.52 times its load. The fourth solve converged with a node at 0.147 pu, failed the
release check, and lost its interval.

**Cause.** A [speed change](../decisions/iteration-time.md) dropped emergency limits that the light interval had made distant, so
nothing kept the warm run on the upper branch.

**Fix.** That change is reverted, which costs about a fifth of the feeders' time on `case13659_pegase`.

**Not changed.** A warm solution that fails the release check is not solved again from a cold start.

**Test.** `tests/solver/test_returning_load.py`, which needs the public feeders.
