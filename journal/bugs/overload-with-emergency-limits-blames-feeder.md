# With emergency limits, an overload had no verdict and named a healthy feeder

**Found by** an independent test of the solver, with a flow that circulates through a transformer and a parallel line.

**Cause.** A certificate was discarded unless the first run had ended at scarcity prices. A circulating flow raises only its limit's multiplier.

**Fix.** The certificate is kept while the other runs follow, as before. If all fail, it is the verdict, provided that it also holds after each feeder
changes its draw by twice its size and its bus voltage by 0.2 pu. Without that condition, a case that has a degraded result would be called
infeasible. It then stays `did not converge`, and its reason names the transmission limits and no feeder.

**Cost.** None for a published case. This verdict still waits for every run. **Test.** `tests/solver/test_verdicts.py`.
