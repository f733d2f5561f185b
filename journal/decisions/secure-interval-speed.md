# The time of a secured interval

**Problem.** At full scale, [a screening took 24 core-seconds, `reduce` 42, and rounding twice its usual time](../measurements/time-breakdown.md). A secured run also needed more iterations than a plain one.

Unless stated, the figures are of `real_day --as-found --security --reserves --interfaces --local --feeders 200 --case case10192_epigrids --seed 5311`, one run each.
To save time, the runs that count iterations screened only about 130 outages near a limit. The machine had a load of 25-80 on 32 cores, so equal runs differed up to twofold in CPU time.
Nothing here was measured at full scale.

## Iterations

**The cost weight** (40bd6a3f). A secured run had a weight of 0.03, at which an overload costs 60. With priced limits, a plain run has 0.1, and the feeders' barriers were chosen for that.
This also was the cause of the slow rounding: 1,560 trials per interval, against 820 without N-1. A weight of 0.1 alone gave 740, and trials at a barrier of 3e-4 alone 570. A rounding barrier of 1e-4 gave 1,640.
315aff90 then removed most trials at any weight.

| Warm intervals | Mean iterations; rounds at 0.03 | At 0.1 | Mean cost with penalties |
|---|---|---|---|
| 7:05-7:55 | 16.0; 19.3 | 14.1; 17.1 | −0.001% |
| 14:05-14:55 | 22.6; 27.5 | 15.7; 18.9 | −0.007% |
| 16:35-17:00, with a trip | 20.0; 25.5 | 17.7; 21.2 | +0.05% |

A shortage has a weight of 0.01 either way. Without feeders, `benchmarks.security intervals --count 6 --seed 3802` gave these warm medians at 0.03 and at 0.1: `2312_goc` 23 and 15, `2742_goc` 11 and 8,
`2746wp_k` 16 and 15, and `3022_goc` 60 and 71. But at 0.1 the rows at a collapsed outage no longer held its voltages in a test, for a cause that was not found. So only a grid with priced limits has the larger weight, and no plan has it. Since d320f001 it also needs [a preceding solution without a collapse](#paired-runs-on-unseen-seeds).

| Further change | Evidence | Its own gain |
|---|---|---|
| An early screening tolerates the gap of 15 iterations (40bd6a3f) | At iteration 2, the tolerance was a fifth of the final one, and three intervals of 22 repeated that screening | One screening at 7:05 and at 14:05. Iterations are within their noise |
| A pass whose gap is within 5% of the cost continues at 1e-3 (514000ce) | At 14:45, one new excess of 14 MVA restarted every feeder at 0.14 | 11 iterations instead of 18, in that one pass |
| A late price must suggest a shortage twice in a row (514000ce) | At 7:40, one step at a barrier of 1e-6 overshot 5,000 $/MWh, and the run restarted at 0.1 | 16 iterations instead of 38, in that one interval |

**A lost worker could change a result** (fc849c3c). The tolerated gap grows with the solve's iterations, and counted those of a lost run. The test of a lost state showed it only at another weight.

## The screening

Setup was a wrong guess: it is 85 of the 670 ms that one of 32 workers needs. The passes over the 2.6 MB of voltages wait for memory, and the release check with its copy was 43%.

| Change | CPU ms per call, before; after |
|---|---|
| The release check in SIMD lanes (cd6c4ed1), per 16 states | 4.9; 2.3 |
| Its far voltages are prefetched (6acf8496). Half of this network's branches join buses more than 3,000 rows apart | 1.6; 1.3 in the balances, alternating |
| Finished lanes are copied in the solver's order (6acf8496) | 0.91; 0.44, alternating |
| Rejected: the check's buses in depth-first order | 2.5; 1.9 in the balances, but 0.85; 1.9 in the transposition |

On every outage of `10000_goc` and `9241_pegase`, the check's errors and limits equal the earlier ones within 4e-11.

Six alternating shards of 791859b1 and 514000ce on one core, at a load of 30-60, in CPU ms per outage without a point's setup:

| Network | With the release check: before | After | Without it |
|---|---|---|---|
| The secure day's | 1.31 (1.12-1.61) | 1.08 (0.90-1.25) | 0.72 |
| `10000_goc` | 2.05 (1.57-2.43) | 1.78 (1.27-2.18) | 1.37 |
| `9241_pegase` | 1.11 (0.90-1.31) | 0.98 (0.77-1.14) | 0.69 |

The gain is 12-18%. That load slowed the unchanged part by 1.4-2.5 times, so these runs cannot show whether the targets of 0.5 and 1 ms are met.

Not built, with gains estimated from the profile: a batch of finished lanes that the limits and the check both read in place, 20%; fitting the carried rows after the publication, 60-90 ms.
States from the last screening would need 3 GB, and 44% of the outages already take the minimum of two steps.

## `reduce`

Overrides were a wrong guess: 85% of the time was the power flows and solves for [duties](local-duty.md), five per feeder, although most intervals have none.
563264ec let consecutive intervals with equal limits share one power flow and one solve, at their largest loads and lowest generation. Only the shared power flow remains.

| 200 feeders at 1.03 pu | 2:05 | 8:25 | 12:35 | 16:35 | 18:35 |
|---|---|---|---|---|---|
| CPU ms per feeder, before | 12.1 | 12.4 | 11.6 | 14.5 | 17.0 |
| With the shared solve | 9.3 | 6.7 | 7.0 | 8.6 | 12.4 |
| Intervals with a duty before; of those, without one now | 192; 1 | 57; 0 | 21; 0 | 166; 6 | 244; 1 |

A deeper excess has a lower marginal price, so the worst conditions can lack a duty that milder ones have. At the duty's own price, 13 of 166 were lost at 16:35, and at a fifth of it 3, for up to 20% more time.
The shared solve had half the price. Duties under priced limits were never stable: one IEEE 13 had 0.8 of its rating in one interval and none in the next, at the same load.

**The shared solve was removed, because the lost duties are real.** In a one-line feeder at the default prices, one phase has a mild overload after five minutes and a deep one after ten. The plan sold the battery's
energy at 108 kW instead of 50, and the next interval was `degraded` with an empty battery. With three overloaded phases, the solves that started from the shared one found a duty of −98 kW instead of 83.
A power flow without any excess does hold for milder conditions, so that shortcut is sound.
On 60 feeders of seed 95030, the CPU ms per feeder with separate intervals, the shared solve and the shared power flow (5fb58101) were 8.5, 6.0 and 7.2 at 8:30; 11.4, 9.1 and 10.3 at 16:30; and 15.8, 11.7 and 15.8 at 18:30.
The shared solve lost 6 of 213 duties there, and the shared power flow none.

**The goal of a few core-seconds is missed.** Starting from the feeder's last iterate saved at most 17%, and was dropped. Overrides are 1.5 ms, and the rest is Newton steps and their setup.
Carrying the duty's iterate between forecasts, or interpolating between two intervals, was not tried.

## Paired runs on unseen seeds

These are `real_day --secure --look-ahead 0 --local` with 20 or 40 feeders. Every forecast was published. On `case2000_goc`, rating A applies after outages, and every result is `unresolved`.
A cell has the cold interval's iterations / outages without a power flow / cost with penalties in million $/h, the last as the mean of one or two intervals. A collapse hides its outage's penalties, so a lower cost is not better.

| Seed, hour | 791859b1 | 514000ce, at a weight of 0.1 | At 0.03, as in d320f001 | At 0.03, without the pass at 1e-3 |
|---|---|---|---|---|
| 95001, 9 | 188 / 17 / 6.4 | 66 / 579 / 0.6 | 175 / 19 / 6.4 | 175 / 19 / 6.4 |
| 95006, 14 | 216 / 468 / 7.1 | 144 / 626 / 0.6; 7 unpriced | 223 / 422 / 7.6 | 227 / 422 / 7.2; a warm pass failed |
| 95010, 3 | 256 / 417 / 7.8 | 329 / 468 / 7.4; 1 unpriced | 284 / 474 / 7.4; 3 unpriced | 215 / 474 / 7.3; 1 unpriced |
| 95014, 20 | 71 / 2 / 9.6 | 75 / 2 / 9.6 | 71 / 2 / 9.6 | |
| 95050, 9 | 226 / 10 / 7.9 | | 227 / 6 / 7.9 | |
| 95051, 10 | 270 / 163 / 6.3 | | 184 / 185 / 6.3 | |
| 95052, 8 | 214 / 6 / 6.5 | | 160 / 5 / 8.6; a pass failed, 49 unpriced | The same |
| 95053, 11 | 212 / 218 / 2.4 | | 205 / 269 / 2.4 | |
| 95054, 16 | 173 / 193 / 5.1 | | 225 / 3 / 5.3 | |
| 95055, 9 | 223 / 665 / 0.4; a run failed | | 176 / 47 / 6.9 | |

**The weight of 0.1 now needs a preceding solution without a collapse** (d320f001). It had more collapses than 791859b1 on three seeds of four, and the secure day has none, so its warm intervals keep the gain.
That is a precaution, not a proof: the count of collapses is chaotic in every version, as seeds 95055 and 94412 show. The pass at 1e-3 stays, since no seed was clearly better without it.
At 0.03, two seeds of ten still have unpriced overloads, against none at 791859b1. The cause was not found; the early screening's tolerance was not varied.

| Sums of cold; warm iterations | 791859b1 | 514000ce | d320f001 |
|---|---|---|---|
| `2742_goc`, seeds 95005 and 95013, without collapses | 89; 112 | 115; 68 | 91; 55 |
| `500_goc`, seed 95009, without collapses | 187; 401 | 229; 465 | 127; 294 |
| `rts_gmlc` with 12 feeders, seed 95004, without collapses | 49; 993 | 201; 1,039 | 49; 1,035 |
| `2312_goc`, seeds 95003 and 95008 | 93; 89 | 112; 76 | 93; 92 |
| `793_goc`, seeds 95002, 95007 and 95011 | 221; 338 | 193; 365 | 214; 378 |

There the statuses and collapses are equal, nothing is unpriced, and the costs with penalties differ by -0.21% to +0.08%. `security stressed --count 12 --seed 95500` has equal costs and 106 mean iterations at 791859b1 and with both changes.

## Open

**The first unseen input got worse.** It is `case2000_goc` with 100 feeders, seed 94412, cold at 9:00. Rating A applies after outages there, and every result is `unresolved`.

| Solver | Iterations | Outages without a power flow | Outages' penalties, $/h |
|---|---|---|---|
| 791859b1 | 240 | 41 | 7.7 million |
| 514000ce. Its first run failed, and 348 overloads are unpriced | 567 | 37 | 21 million |
| Without the pass at 1e-3 | 172 | 68 | 7.6 million |
| With a weight of 0.03, with or without that | 134 | 418 | 1.8 million |

The second and third runs are equal up to their fifth pass, which continues at 1.0e-3 instead of 1.3e-3, so this input is chaotic. Without the pass at 1e-3, the next interval took 177 iterations and a pass failed; 791859b1 took 64.

More outages than at the plain optimum can still lose their power flow. The smallest input found is `179_goc`, with 42 against 30 in its second interval; it is now a strict expected failure.
Two evening intervals of another seed took 23 and 50 iterations in a late pass at full scale. 200 feeders did not reproduce that, so it is unknown whether 514000ce shortens them.
