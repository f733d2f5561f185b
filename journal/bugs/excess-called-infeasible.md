# A limit that a feeder's excess could meet was called infeasible

**Reversed:** emergency limits are [now constraints](../decisions/emergency-limits-as-constraints.md), and such a case is `infeasible`.

**Found by** a reading of this journal. A branch that holds only with a 3 MW feeder at 0.89 pu, below its emergency limit, was `infeasible`.
With a feeder of 300 kW, the case did not converge even within the emergency limits.

**Cause.** The diagnosis treats emergency limits as hard, and its verdict counted if the first run had failed at extreme prices. But the optimum has
such prices: those of the excess, divided by the feeder's small effect on the flow. The usual costs then leave the barrier far too small for the multipliers.

**Fix.** Such a verdict counts only if a search without the feeders' limits confirms it, and it then has that search's amounts. Otherwise a `rescaled`
run follows, with a thousandth of the costs. That run is also a late fallback of any solve that has failed at such prices, which solves a feeder's
voltage threshold at seed 241 too. Both act only after the ordinary runs have failed.

| Cost weight of one cold run | 0.1 | 0.01 | 0.001 | 10⁻⁴ | 10⁻⁵ | 10⁻⁶ |
|---|---|---|---|---|---|---|
| Solved, of nine cases from 30 kW to 30 MW | 5 | 8 | 8 | 8 | 5 | 0 |
| Their median iterations | 119 | 77 | 26 | 29 | 56 | |

The ninth, a 30 kW feeder that alone must relieve a 10 MW branch, is solved by the [`relaxed` run](edge-of-feasibility.md) that follows.

**Cost.** Such a case takes one more search and one more run. If that run fails, it ends as `did not converge`, naming the branch, and has no table of violations.
No full-scale case with these prices was rerun. With optimized devices, `rescaled` can follow all the other runs: an independent test on small grids
counted 800 to 2,900 iterations, of which it needed 16 to 120. A large grid would miss its deadline; 09ab128 did not converge on the one such case that was compared.
`ablation`, `discrete` and `convergence generated` lose no case [against 09ab128](results-dearer-than-documented.md).

**Test.** `tests/solver/test_degraded_results.py`, where a test had asserted the false verdict.
