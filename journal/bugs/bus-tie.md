# A bus tie at its rating did not converge

**Found by** an independent test of the solver.

**Symptom.** With a branch of 1e-5 pu, the import's value for a zero impedance, a feasible case ended `did not converge`.
Every run took full steps, and its primal residual stayed at 2.5e-7.

**Cause.** The tie was at its rating, and the flows at its two ends differ by only about 1e-7 of it. Both limits look active until the
barrier is below that difference; then the whole multiplier must move to one end. The dual regularization of a branch limit, which grows
with the square of its admittance, let each step move 1% of it and left the difference as a residual. The run counted as stalled, and each
restoration divided the multiplier evenly again. The factorization was accurate.

**Fix.** `transmission/refinement.py` removes the regularization's error by conjugate gradients, with the existing factor. It acts only at a
barrier of at most 3e-4, on a full step that would leave more than `primal_tolerance` and over 70% of the primal residual. It does not look
for ties, so it also serves other limits that are almost parallel. A smaller regularization was not tried, because it exists to
bound the rounding in the same block.

**Check.** 200 PGLib networks of 5 to 500 buses got one to six ties of 1e-6 to 3e-5 pu, rated at 90-102% of their flow. Before, 42 had neither
a result nor a verdict; now none. The 45 verdicts are the same. PGLib's 198 cases keep their objectives and iteration counts.

**Test.** `tests/solver/test_bus_ties.py`.
