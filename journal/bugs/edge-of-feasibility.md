# Cases at the edge of feasibility had neither a result nor a verdict

**Found by** a reading of this journal's admitted failures, and by the real day with 200 feeders at seed 9504.

**Symptom.** A load within about 1e-5 of a network's limit, or a voltage limit within about 3e-4 pu of a feeder's threshold, ended `did not converge`.

**Causes.** There were three.

- Runs converge up to the exact limit and no further, since the multipliers diverge at any violation. The diagnosis called a violation of up to 1e-6 at
  every bus feasible. The cases between got neither outcome.
- Just beyond that, the diagnosis's penalty is too small against its barrier and its residuals to be a certificate, and the search used all its
  iterations. Seed 9504 at 01:20 is such a case: within its ramp limits, one feeder stays 1.1e-5 pu below its minimum.
- Just inside, a feeder's limit has a dual of up to 1e7 and more, which its damped steps did not reach before the run stalled. With smaller costs they do.

**Fix.** Two stages follow all the earlier ones, so no case that was published changes.

- `strict_diagnosis` has a tolerance of 1e-9, and so a penalty 1,000 times as stiff, in the master and in the feeders. If the first diagnosis found a
  feasible point, a gross violation is another local minimum and gives no verdict.
- `relaxed` is a cold run with a hundredth of the costs. If a run failed at diverging multipliers, it also shifts loads and branch limits in their
  direction, by at most half of the release check's tolerance. The release check is unchanged.

**Check.** Bisections of the load to 1e-10 met no failure on `case89_pegase`, `case162_ieee_dtc`, `case179_goc` and `case300_ieee`.
Seed 241 is published at 1.0205 pu and `infeasible` at 1.02052 pu. A branch that only a feeder of 100-300 kW can relieve gives its degraded result.

`ablation`, `discrete` and `convergence generated` lose no case [against 09ab128](results-dearer-than-documented.md).

**Failed attempts.** A strict tolerance of 1e-7, the runs' own, left the search undecided on five of nine networks; smaller steps, a slower barrier
and three times the iterations did not help. A shift by the violations at the diagnosis's feasible point needs such a point, which those networks lack.

**Cost.** These cases still take every earlier stage first: about 350 iterations without devices, and 1,300 at seed 9504. A large grid can
therefore miss its deadline before it has the outcome. A case that fails anyway takes a further search and run, 100 to 400 iterations. Running the strict diagnosis
earlier was rejected, because its local verdict could replace a later run's result.

**Still open.**

- Seed 9504 at 01:20 has [no outcome](marginal-verdict-of-seed-9504.md).
- Seed 241 fails at 1.02051 pu, 1e-5 pu below its threshold. A thousandth of the costs solves it, but was not compared on other cases.
- Two of four small feeders fail within about 1e-8 pu of their thresholds, and `case1354_pegase` failed within 1e-7 of its limit before the last run had smaller costs.
- On a generated grid of two feeders, seed 5, neither a run nor a diagnosis converges at a `voltage_min_pu` of 1.025488. The feeders' residuals keep
  alternating; the cause is not traced. It has a strict expected failure in `tests/solver/test_known_convergence.py`.

**Test.** `tests/solver/test_edge_of_feasibility.py`.
