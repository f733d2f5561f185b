# Shedding load within one run

**Problem.** A case with a deficit failed, so no unit was told to move, and a ramp shortage never ended. Under `[shortage]` it must end in a dispatch,
without making ordinary cases slower.

**Decision.** Shed load and overloads are variables with linear prices, each owned by a [constraint family](constraint-families.md). A run takes them in when its prices call for them,
rescales its costs, and continues. [Another entry](solver-rules.md#shortages) has the rules.

- **They are entries of `x`.** The trust region, the corrector, refinement and the price probes then need no change. A warm start stores only their bounds' rows, so its format is unchanged.
- **No fictitious slacks.** A prototype with overloads alone converged on 5 of 28 cases, and so gave every balance a slack. Shedding at constant power factor with rescaled costs proved enough:
  no solve below ended as `did not converge`. A surplus goes to the diagnosis, which then includes shedding.
- **An overload's row has `abs(S)`, not its square.** It is then linear in the overload, concave in the flow, and one variable serves both ends and both kinds of limit.
- **Prices are linear.** A slope would share shedding more evenly, but the optimum would no longer be that of the stated price.
- **`price_per_mwh` stays the multiplier of the active balance.** At a partly shed bus, the lost-load price equals it plus the reactive price times the load's Q/P. It was 4,926 $/MWh at a bus of
  `case14_ieee`, and 9,019 under congestion in `case5_pjm`. No penalty on shedding at constant power factor makes it equal by itself, since the shed Mvar have a value too. Publishing the
  lost-load price instead would misprice a generator at that bus, and break the sum of the price components.

## Tuning

`benchmarks.shortages --seed 1 --max-buses 2400`: 55 shortages, iterations as p50/p90. Each row changes one option.

| Variant | New | Continuing | Cold | Ordinary, against 14/23 without the policy |
|---|---|---|---|---|
| Trigger 5,000; barrier 0.1; lost load at 100, or 1,000 when continuing | 30/62 | 9/18 | 26/42 | 14/23 |
| Trigger 10,000 | 34/62 | 9/18 | 26/40 | 14/23 |
| Trigger 2,000 | 29/61 | 9/18 | 23/36 | 14/26 |
| Barrier 1; 0.01 | 30/61; 31/62 | 9/18 | 25/37; 26/40 | 14/23 |
| Lost load at 1,000 | 32/66 | 9/18 | 26/39 | 14/23 |
| Lost load at 10,000: hardly rescaled | 37/68 | 9/18 | 29/70 | 14/23 |
| **Lost load at 100 when continuing too** | 30/55 | 9/17 | 26/42 | 14/23 |

With 100 as-found feeders, the last row took 52, 31, 42 and 35 iterations in the four intervals after a trip, against 91, 193, 37 and 43. So there is one weight.

## What failed

| Attempt | Outcome |
|---|---|
| Triggering on the largest price of any sign, P or Q | `case1888_rte` has −9,000 $/Mvarh at a bus without load. It took 33 cold and 18 warm iterations instead of 24 and 10 |
| A final barrier from the objective without its penalty | It was always near 10⁻⁹, which cost about two iterations in each run and search |
| Shedding in the diagnosis after every failure | 46 of 344 feasible networks from the tests of the later stages shed load, some at 25 times the cost. Shedding absorbs a reactive surplus too, so the mirrored searches never ran |
| No search of capability curves after a solution | A machine stopped at a notch, and 34 MW were shed that another part of its curve serves |

## Check

Seeds not used above. `--seed 8471 --max-buses 3100`, and `--seed 8472 --max-buses 2000 --overload-price 5000`:

| Iterations, p50/p90 | Shedding | With overloads |
|---|---|---|
| Shortages; verdicts | 94; 10 | 52; 1 |
| New, counting a verdict as infinite | 28/80 | 30/41 |
| Continuing; ended; cold | 7/15; 23/33; 23/33 | 7/13; 22/38; 24/34 |
| Ordinary; without the policy | 14/22; 14/21 | 12/21; 12/21 |

Every verdict names a surplus, such as a negative load that was scaled up. Ipopt was run on the five of up to 200 buses, and solved none.
Of 25 shortages that it solved, 23 agree within 10⁻⁵ in cost and 1% in every price. The other two are other local minima of `case179_goc`: one is 3·10⁻⁵ dearer, and one 0.2% cheaper.
Of 400 random stresses of the 12-bus test networks, with lost load at 100 to 10⁶ $/MWh and bases of 1 to 1,000 MVA, none failed or differed by over 10⁻⁵ where Ipopt had a solution.

With as-found feeders on `case2000_goc`, the largest units were tripped at 18:10, under the day's ramp limits:

| Grid | Lost | New | Continuing |
|---|---|---|---|
| 40 feeders, seed 5521 | 7,600 MW | 30 | 23-38, median 33 |
| 100 feeders, seed 77, which was used for tuning | 9,500 MW | 51 | 21-37, median 25 |

Those are of 0d06f084. At 2cbb5f60, the second grid's new shortage took 405 iterations. A feeder's emergency bounds followed its bus voltage, and each revision
violated them; the rounding was wrongly suspected first.

## Open

- **With feeders, a continuing shortage takes over 20 iterations.** Its first run takes 11-30 iterations with the search for held limits, and the confinement of loads 8-17 more.
- The whole as-found day has not been run with `[shortage]` at full scale.
- Without `[shortage]`, the verdict still comes from the diagnosis. These variables cannot replace it, since they do not cover a surplus, a circulating flow or a feeder's limits.
