# Checking the verdict "infeasible"

The certificate is local, and nobody had compared it with an outside reference. Figures are master iterations from one run each.

## The night of `case2000_goc`: mostly false

At 9294ff6, `benchmarks.real_day --feeders 100` called 53 intervals infeasible, from 01:20 to 05:40. We gave Ipopt the network, the five
most constraining feeders exactly, and the others' draws within 1% of their size, and minimized the total surplus. From four starts it ended once near our
violation and three times at zero. With `Pmin` raised toward that dispatch, our own solver published 02:00, 03:00 and 04:00.

An area with a reactive surplus absorbs it in the losses of a large flow, which can be an import or an export. The dispatches between the two are
infeasible. The center of the generators' ranges leads to the import, whose feasible part vanishes as the load falls. The export is then even cheaper:
367,600 $/h at 01:40, where the import cost 444,100 at 01:20.

| Start of the search, on ten feasible intervals of two grids, at barriers of 10 and 1 | Feasible within 24 iterations |
|---|---|
| The mirrored dispatch at flat angles (18ab853) | 8 of 20 |
| Generators at negative prices at their maximum and the others at their minimum, at flat angles | 19 |
| The mirrored dispatch at the angles of its linearized power flow (**chosen**, 1951ca8) | 19 |
| The second dispatch at such angles | 20. It has a threshold, and was not tried on other networks |

- We first rejected the angles, because they gained little on two-bus networks. An unseen night (80 feeders, seed 822) then had 17 false verdicts.
  Random dispatches found its feasible point in 1 of 15 searches.
- Three further unseen nights (seeds 831-833) had one more false verdict, in a third local minimum. A third search now mirrors only the generators
  whose price is below half of the most negative one. It found 5 of the 5 known feasible points, with or without ramp limits; a tenth of that price found 1.
  Further minima can exist, so a verdict of a surplus remains local.
- A small barrier does not hold a run near its start. At 0.1 and 0.01, 15 of 16 cases were not published.
- The second search runs only if the prices' sum is negative. Counting only the negative ones also started it for plain congestion.

On 300 random two-bus networks with a known optimum (those of `tests/solver/test_reactive_surplus.py`):

| | Called infeasible | Not converged |
|---|---|---|
| Without the mirrored dispatch | 13 | 45 |
| With it, and the next run started near the feasible dispatch | 3 | 5 |
| The second search at a tenth of the barrier (18ab853) | 1 | 5 |
| The last fallback starts at the feasible point itself (a116c44) | **1** | 0 |

That fallback also solves `case60_c` at 10% load. As the first fallback it lost 1 of 7 cases with feeders, which restart at other prices than the master's.

## The intervals that remain lost are true verdicts

A chain that imports still fails for two to four intervals, until the widening ramp limits reach the export. With those limits, and each other constraining feeder's
lowest bus voltage from Ipopt, the least surplus of three Ipopt starts is as follows. The other feeders' draws are the diagnosis's, so this is evidence and no proof.

| Grid | Interval | Least surplus, MW plus Mvar |
|---|---|---|
| 200 feeders, seed 41 | 02:00; 02:05 | 1.5; 3.9 |
| 100 feeders, seed 7 | 01:20; 01:25 | 0.5; 2.7. 01:30 was not checked |

We tried to leave the import earlier, with fixed draws and a quadratic or a linear cost toward the export's dispatch. From 00:00, 00:30, 01:00 and 01:30, no chain
crossed within the ramp limits. At midnight the import is still 0.7% cheaper, so only an optimization over several hours would avoid it.
A tenth of the costs in every cold run happens to choose the export for seed 41, but not for seed 7, and does nothing for a chain that began the evening before.

Within tight ramp limits every second start was rejected, after about 40 iterations or more. It is now omitted there (a7b4f67).
Scaling the costs continuously by the largest price lowered one night's maximum from 88 to 34. On the next commit the difference was noise, so we dropped it.

## 2,400 feeders, seed 71, from 18:30: true

These verdicts belong to a cold start at the peak, where each tap may move four steps from its model's position. A chain from 17:00 publishes them all.
Ipopt gave the voltage windows of the 40 most constraining feeders at their extreme taps: IEEE 34 needs 1.005-1.022 pu, and IEEE 13 allows 1.0264, as in our search.
With those windows and every draw free within 1%, Ipopt's least deficit is 42, 89 and 115 MW plus Mvar at 18:30, 18:40 and 18:45.

## PGLib at scaled loads (a96d896)

`benchmarks.verdicts` has 210 cases of up to 1,000 buses. Ipopt solved none that we call infeasible. But 4 of the 87 failures had no verdict, and 13 of 48 on networks of
1,001 to 2,900 buses. The search applied its proximal term whenever the *feeders* had no violation, so a violated master crept. Without that, all have a verdict or a
solution (the larger ones were rerun from 40% load), and the mean search on the small ones fell from 19.7 to 11.1 iterations.

## Still open

A feasible case whose optimum needs prices above about 10⁵ $/MWh can fail. One `voltage_min_pu` within 10⁻⁴ of its threshold took 809 iterations, and a branch that only a 300 kW
feeder's priced undervoltage could relieve did not converge.
