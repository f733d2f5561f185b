# A marginal verdict of the real day is probably false (open)

**Found by** a check with Ipopt of the two intervals that `real_day --feeders 200 --seed 9504` loses.

**Symptom.** Both are `infeasible` by their ramp limits, with one node of `smartds_035` below its minimum of 0.917 pu. Ipopt maximized that node's voltage:

| Interval | The verdict | Ipopt | Ipopt, with the other feeders' voltage windows |
|---|---|---|---|
| 01:20 | 0.916989 pu | 0.917134 pu | 0.917089 pu |
| 01:25 | 0.916427 pu | 0.916426 pu | Not run; it can only be lower |

Ipopt supports the verdict of 01:25, as a local one. At 01:20 it meets the limit by 9·10⁻⁵ pu.

**The model** had the whole transmission network with its ramp limits, and the 44 feeders from bus 1480 on, with fractional devices within their move limits.
Each load near an edge was confined to one side of it, so its equation was exact. The regulators' ratings were omitted. The other 156 feeders drew their power
of 01:15; to remove the margin, each one's P and Q would have to differ adversely by a fifth of its size. That is no proof, and whether whole positions exist is unknown.
The transmission network with `smartds_035` alone reaches 0.9229 pu, so it cannot check the verdict.

**Cause,** inferred. The loads' jumps make local minima close to each other: other sides for the loads on their edges changed Ipopt's maximum by 4·10⁻⁵ pu. The
[strict diagnosis](edge-of-feasibility.md) certifies a violation of 1.1·10⁻⁵ pu, which is less than that. 09ab128 lost the interval too, as `did not converge`.

**Not fixed.** No fix was tried. There is no expected failure, since the case needs 200 public feeders and 17 intervals, and its right outcome is not proven.
