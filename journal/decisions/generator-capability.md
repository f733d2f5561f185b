# Capability curves, power factors and reactive costs in the master

**Problem.** The reader refused a sloped capability curve, silently dropped a flat one, and left the power factor of a
dispatchable load free. A generator limited to 10 Mvar was published at 69.07 Mvar (1,090.70 $/h against MATPOWER's
1,863.15), and a 90 MW load at 0 Mvar instead of 45 (-5,631.27 $/h against -4,391.38). The master eliminated each
generator with two scalar pivots, which cannot express anything that couples P and Q.

**Options.**

| Option | Outcome |
|---|---|
| A fixed power factor as two opposite inequalities | Not built: the region has no interior |
| The same as an equality with its own multiplier | Not built: one more unknown per load, and a new warm-start format |
| Substitute Q = ratio * P in the balance, the limits and the cost | Chosen: no new unknown |
| A second epigraph variable for piecewise reactive costs | Not built: it lengthens `x` for every grid |
| One epigraph over all pairs of an active and a reactive segment | Chosen: the sum of two maxima is the maximum over the pairs |
| Invert each generator's 2x2 Hessian by its determinant | Not built: with a segment's weight near 1e12 and the other curvature near 1e-9, the determinant is all rounding |
| L D L' with each pivot as a sum of squares | Chosen (`solver/transmission/condensation.py`) |

A capability line is a segment without the epigraph term, so the warm start's format is unchanged. A line that is flat,
or whose generator has a fixed P, becomes a bound on Q. A curve whose lines cross before `Pmax` shortens the range of P.

**Result.** MATPOWER 8.1 in Octave 10.3, MIPS with tolerances of 1e-8, in $/h:

| Case | Feature | MATPOWER | This solver | Iterations |
|---|---|---|---|---|
| `case9Q` | reactive costs | 5301.104802 | 5301.104806 | 13 |
| `case30Q` | reactive costs | 623.006140 | 623.006141 | 13 |
| `t_case9_opfv2` | capability curves | 6621.737591 | 6621.737624 | 14 |
| `t_auction_case` | dispatchable loads | -245.207875 | -245.207873 | 16 |

**PGLib.** Five of its base cases (`case240_pserc` and `case6468_rte` to `case6515_rte`) have rows that MATPOWER's rule makes
dispatchable loads, although PGLib's baseline leaves their power factor free. All five still match the baseline's five
digits, so there is no switch for the convention. Several `__api` cases have loads with two nonzero Q limits, which
MATPOWER refuses. They keep a free power factor and get a warning.

**Reserves and soft limits** were ignored, as `runopf` ignores them until a `toggle_*` call. A file cannot show whether its
author makes that call, and `if` was already refused for the same reason, so they are now refused too.
