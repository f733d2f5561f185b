# A rated branch below 1e-6 pu did not converge

**Found by** the check of the [fix for ties of 1e-5 pu](bus-tie.md).

**Symptom.** On networks of 12 to 300 buses with one to four such ties, 4 of 29 feasible cases failed at 3e-7 pu, 11 of 29 at 1e-7, 33 of 36 at 1e-8 and 34 of 38 at 1e-9.
None failed without the ratings.

**Cause.** The limit's gradient is proportional to the admittance. A second-order or rounding error in the flow therefore left dual residuals of up to 1e7,
with opposite signs at the tie's ends. Good steps were rejected, and the tolerance was out of reach. The prices were wrong only by the residual over the admittance.

**Fix.** `transmission/bus_ties.py` measures the dual error with the sum over the tie's ends unchanged, and their difference scaled to that of an ordinary line.
It also caps the limits' dual regularization at 0.1, which cut the failures at 1e-8 pu from 7 of 27 to about 1. Networks without a rated branch below 8e-6 pu are unaffected.

**Failed attempts.** The regularization was long taken for the cause. Capping it alone lowered 27 failures in 112 networks only to 20. Removing it exactly,
by a low-rank correction of every direction, made more cases fail. Its trace showed the rejected steps.

**Check.** On unseen seeds, 130 of 130 cases are solved and verified at each of 3e-7, 1e-7 and 1e-8 pu, within 1e-5 of the cost at 1e-6 pu. In another 47 at 1e-7 and 1e-8 pu,
one fails at 1e-8; the others' prices, warm starts and verdicts agree with those at 1e-6 pu. With tighter ratings, 7 of 108 had failed even at 1e-6 pu, and 1 at 3e-6; now none.

**Open.** At 1e-9 pu, 4 of 23 still fail. One rounding error of a voltage is then 2e-7 pu of flow, above the solver's tolerance. A fix needs the tie's flow as a variable of the result.

**Test.** `tests/solver/test_bus_ties.py`; the expected failure is in `test_known_convergence.py`.
