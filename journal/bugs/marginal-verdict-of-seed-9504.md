# A marginal verdict of the real day was probably false

**Found by** a check with Ipopt of the two intervals that `real_day --feeders 200 --seed 9504` loses.

**Symptom.** Both were `infeasible` by their ramp limits, with one node of `smartds_035` below its minimum of 0.917 pu. Ipopt maximized that node's voltage:

| Interval | The verdict | Ipopt | Ipopt, with the other feeders' voltage windows |
|---|---|---|---|
| 01:20 | 0.916989 pu | 0.917134 pu | 0.917089 pu |
| 01:25 | 0.916427 pu | 0.916426 pu | Not run; it can only be lower |

Ipopt supports the verdict of 01:25, as a local one. At 01:20 it meets the limit by 9·10⁻⁵ pu.

**The model** had the whole transmission network with its ramp limits, and the 44 feeders from bus 1480 on, with fractional devices within their move limits.
Each load near an edge was confined to one side of it, so its equation was exact. The regulators' ratings were omitted. The other 156 feeders drew their power
of 01:15; to remove the margin, each one's P and Q would have to differ adversely by a fifth of its size. That is no proof, and whether whole positions exist is unknown.
The transmission network with `smartds_035` alone reaches 0.9229 pu, so it cannot check the verdict.

That model also relaxed the minimum of every other node of `smartds_035`, and one fell to 0.9160 pu. Restoring those limits costs only 2.6·10⁻⁵ pu.
With them, and with the 156 feeders at the diagnosis's own power of 01:20 but without their windows, Ipopt reaches 0.917121 pu.

**Cause.** The case is that of 09ab128: the forecast, the master's warm start and the common columns of the initial state are equal, and so are the iteration counts
of all its stages. The verdict came from the new [strict diagnosis](edge-of-feasibility.md). Its searches stall at a barrier of 10⁻⁷, with a gap of 40% of the penalty or more
and a boundary mismatch above 10⁻⁴ pu. A stalled search returns its certificate all the same, here for a violation of 1.1·10⁻⁵ pu.
Why its point is worse than Ipopt's is not traced. Other local minima are likely: other sides for the loads on their edges change Ipopt's maximum by 5·10⁻⁵ pu.

**Fix.** The strict diagnosis fails if its certificate's gap and error are at least a tenth of its penalty, and the feeder at fault has a violation below the largest boundary
mismatch. 01:20 ends as `did not converge`, as in 09ab128, and 01:25 keeps its verdict. The rule has no new constant, but it was derived from this one case.
It tests the search's convergence, and does not exclude another local minimum.

**Failed attempts.**

- The mismatch alone also withheld the accurate verdict of seed 241 at 1.02052 pu, whose gap and error are 4.5% of its penalty.
- The jumps of the loads that rest on an edge are worth only 7% of the penalty, so subtracting them leaves the certificate valid. The favourable jumps within 0.01 pu
  are worth 2.6 times the penalty, against 5% at 01:25. That term may be the better test. It needs another reply from the feeders, and was not built.
- A first diagnosis of 250 iterations stays undecided, and the `relaxed` run fails.

**Cost.** Such a case takes the `relaxed` run too, here 226 iterations, and its reason names no feeder. A true verdict of this kind is withheld as well.

**At full scale,** `real_day --local --as-found --feeders 2400 --seed 9977 --hours 19-19.5` publishes 6 of 6 with the fix.

**A later attempt.** After all stages, the [search with backtracking](displaced-neutral-without-verdict.md) finds a point within 10⁻⁶ pu of all limits with fractional devices, and the reason
now says so. That agrees with Ipopt. Two runs from that point, with costs weighted by 10⁻³ and 10⁻⁵, failed after 178 and 104 iterations. As the first diagnosis, on the unshifted
network, the same search stays at a violation of 1.5·10⁻⁶ pu for 200 iterations. The runs come within 1 to 5·10⁻⁵ pu, at a fifth more cost than 01:15.

**A continuation** lowered every feeder's voltage minimum, and then restored it in steps, each a warm run from the last solution:

| Lowered by, in pu | 10⁻³ | 3·10⁻⁴ | 10⁻⁴ | 5·10⁻⁵ | 2·10⁻⁵ | 0 |
|---|---|---|---|---|---|---|
| Cost with whole positions, in $/h | 405,697 | 426,352 | 440,879 | 447,792 | Fails | Fails |

**Still open.** 01:20 is not published. Whether whole positions exist is unknown; its strict expected failure asks for a result.
`tests/solver/test_known_convergence.py` has small cases without an outcome near a threshold.

**Test.** `tests/solver/test_marginal_verdict.py`, which needs the public data.
