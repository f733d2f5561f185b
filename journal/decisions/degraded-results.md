# Degraded results

These figures predate [emergency limits as constraints](emergency-limits-as-constraints.md) and the [price per MW](../bugs/small-feeder-sets-bus-price.md).

**Problem.** With utility feeders at 0.95-1.05 pu and their own ratings, some feeder is outside its limits in every interval.
The [first design](#the-first-design-the-least-violation) then took 80-900 iterations or failed. It also ran 73 MW of peaking
plant to take a 25 kVA transformer from 128% to 126%, and published 0.853 pu where 0.90 was reachable.

Figures are master iterations of single runs, which are chaotic: variants of one rule differ by 20% on six intervals.
"The peak" is the as-found day with 2,400 feeders and seed 7, from 17:25 or 17:35.

## The objective

A feeder pulls on its bus's voltage with the *sum* of its limits' multipliers. One binding limit of a healthy feeder needs
up to 60,000 $/h per pu, while a thousand violated limits of its neighbour must together pull less.

| Option | Outcome |
|---|---|
| An l1 penalty per limit | In a prototype, every price was too small for feasible cases, too large for gross ones, or both |
| The largest excess alone | Not built: one unavoidable overload would make every other one free |
| A quadratic penalty whose weight keeps the sum within a band | The prototype: 15-46 iterations. Its result depends on the path, and minimizes no stated cost |
| A Euclidean norm, with its exact Hessian | Not built: the rank-one term needs a third right-hand side in every sweep |
| **The minimum over quadratic penalties whose weights are powers of four** (366427b) | Chosen. It approximates a concave function of that norm, each piece is separable, and Ipopt can solve each piece |

An emergency limit is a normal limit's row plus a constant, so it shares that row's derivatives.

| Input | Before | 366427b |
|---|---|---|
| A 25 kVA transformer at 128% | 14,802 $/h, 200 $/MWh | 1,729 $/h, 21 $/MWh, 14 iterations |
| An emergency limit that can be met | 0.853 pu | Met |
| A rating missed by 0.3% | No convergence in 770 | 15 |
| Five EPRI feeders | 321 violations; 71 under a tighter bus limit | 133 under both |
| `benchmarks.degraded`'s limits, seeds 23, 22 and 21 (a2177c7, on another grid seed) | 110-130, 343-531, failed | 13-19, 16-21, 18-31 |

## The price of a gross overload

Current falls with voltage, so an overload's price also pulls on the bus. The meshed network has cables at five times
their default rating: undiscounted, its emergency tier pulled with 280,000 $/h per pu. A cold start that held those limits
moved its own voltage to 0.72 pu and diverged, so a gross excess is priced at once.

| Price of a gross overload, $/MVAh at 1 MVA | 400 feeders, evening | The peak |
|---|---|---|
| 750 | 25 to over 70; bus prices from −180 to 84 $/MWh | 44 to over 70 |
| 375 | | 25-34 |
| **190** | 19-26; from 5 to 50 $/MWh | 21-39 in the same batch |
| 2,000 up to an overload of 10%, then falling to 60 | 19-35 | The cold start exceeded 130 |

The choice has a cost. A generator at 200 $/MWh was not started against a sudden overload of 28%, once the warm start had
priced it. Since a2177c7 a run first tries to hold every limit that held before, which starts one at 400. Keeping the full price for a
round did not help, because the overload really is the cheaper minimum.

## What stopped the as-found day

| Cause | Change | Its own gain |
|---|---|---|
| EPRI J1's 5 MW load jumps at 1.05 pu, down in P and up in Q. The jump's slope was in the Newton system | The side is constant in a step, and bisects (6322744) | 400 feeders: five of 15 intervals over 90, then none; the warm mean fell from 55 to 23. Blending only the rising part, and a wider hysteresis, had not helped |
| The master crossed a limit at a feeder's source again and again, because every limit had an allowance of 0.01 pu for the controls | The allowance follows the limit's sensitivity to Q (a2177c7) | 400 feeders: 34 to 25. The peak: 85 to 50 cold, and no change warm. Real day: 18.7 to 17.0 |
| A load crossed its kink by more than the step's size, which screening had come to measure at few nodes | Every node counts (530d483) | About one interval in twelve at the peak had exceeded 130. 240 European LV feeders: the maximum fell from over 60 to 34 |
| A feeder's gradient could only double per round, and its voltage shifted by up to 0.02 pu | Fivefold growth | The peak: 35 to 30 |
| One step's overshoot of a multiplier priced a limit that could be held, also in a healthy feeder | A group holds its limits up to eight times its price, instead of twice | Two tests of `test_excess_prices` |
| A feeder's controls alternated across one limit, in the same way in every round | Each such round raises the proximal weight tenfold | One interval of 120 other public feeders: 298 to 28 |

Without a gain: remembering the voltage at which a feeder had shifted (over 120 cold), a window that shrinks with the barrier, 30 local
steps, tighter local tolerances, a proximal weight in proportion to the dual residual, and softening a group at 30% of its price.
A damping of 0.01 per violation made two of ten severe intervals exceed 120. The prototype's coupling that stiffens during a cycle
kept a feeder from resting on a kink, and was dropped.

## Results

At f993af3, with unseen seeds and `LocalSolver`. The target is a warm p50 of 25, p99 of 60 and maximum of 100.

| As-found day | Published | Warm p50, p99, maximum | Cold |
|---|---|---|---|
| 100 feeders, rts_gmlc, seed 8125 | 288 of 288 | 12, 38, 83 | 18 |
| 2,400 feeders, seed 8123, 00:00-18:00 and 22:00-24:00, with a cold start every two hours | 240 of 240 | 19, 107, 181 | 31-106 |
| The same, from a cold start at 17:25 until 18:20 | 12 of 12 | 32, 125, 125 | 122 |
| The same, cold at 18:00 and 20:00, and five minutes later | **0 of 4** | | Stopped at 400 |
| The same, cold at 17:45 and 21:00, and five minutes later | **0 of 4** | | Stopped at 200 |

No warm run covered 18:25-22:00. In the traced cold starts, 30-150 feeders kept shifting their voltage, by 0.01-0.09 pu at most, and the barrier stayed
above 10⁻³. A `gradient_growth` of 2 did not help in 200 iterations, nor did either setting under [Open](#open) in about 100.

`benchmarks.degraded_optimality --first-seed 300` matched Ipopt's cost within 10⁻⁵ on 45 of 50 grids, six of them without a violation. The other
five cost up to 0.14% more, and all match with a `band_hysteresis` of 1.02, which is untested at scale. Holding limits up to eight times
their price raised those five cold solves from 18-28 iterations to 17-65.

## Step rules for priced limits

At 2ed56e9, the as-found day with 100 feeders (seed 1, noon, four workers) published none of three forecasts within 90 s, and a third
of its J1 feeders could not be imported.

A trace of a cold start at 18:50 (2,400 feeders, seed 9107) showed why the evening failed. The largest `Δs·Δz` kept raising the barrier to
0.02-1, and reactive prices were seventy times the reference price. Each row is one run of that interval.

| Change | Iterations |
|---|---|
| None | Devices not yet rounded at 334 |
| 20 local steps; a hundred times stiffer voltage coupling | Not yet rounded at 100; at 96 |
| Rounding at a barrier of 0.3 | Prices above 10⁵; barrier still 0.6 at 61 |
| Costs divided by 10, and 15 local steps | Rounded at 117 |
| No raised barrier, and 15 local steps | 153 |
| All three (d370934) | 63 |

Warm runs gain from the divided costs too. From 22:00, nine warm solves took 17-52 iterations without the division and 14-24 with it; from 18:50, the
first took 125 and 64. The rules apply only where limits are priced: they were not tried on other grids, for which five local steps
had measured better. A feasible case therefore no longer gives the same bytes with and without emergency limits.

With unseen seeds, at d370934:

| Workload | Published | Warm p50, p99, maximum | Cold |
|---|---|---|---|
| 100 feeders on RTS-GMLC, seed 9212, on a cluster | 288 of 288 | 11, 37, 44 | 18 |
| 2,400 feeders, seed 9211, `LocalSolver` in six chains, without 19:00-19:55 | 276 of 276 | 19, 83, 157 | 26-73 |
| The same at 19:00, the day's peak with a large generator out | **No result in seven minutes on 7 shared cores** | | |
| The [unseen grid](../measurements/unseen-grid-audit.md), on a cluster | 288 of 288 | 15, 47, 63; one more took 442 after two failed runs | 23 |

A diagnosis alone finds 19:00 feasible with fractional taps, in 23 iterations. The rest of that hour was not run.
`degraded_optimality --first-seed 300` now matches 48 of 50 grids; seeds 311 and 331 cost 0.5% more, and were not traced.

## Open

- A `limit_weight` of 0.01 took the peak from 28 to 23 warm and from 57 to 36 cold, and severe cases from 33 to 23. But rounding
  then missed the enumerated optimum by 0.02 $/h in a test. At 0.003 it missed another by 0.26 $/h, and one diagnosis did not converge.
  Trials and the diagnosis need their own weight first.
- A `voltage_inverse_penalty` of 2·10⁻⁵ took the peak from 30 to 25-28, but rounding missed an enumerated optimum by 0.26 $/h.
- Inside a group that cannot meet its emergency limits, a further emergency excess is cheap. EPRI ckt7 raises such an overload
  to hold its normal voltage limits.

## The first design: the least violation

**Problem.** One infeasible feeder left a whole region without setpoints. The policy had to leave feasible cases
unchanged, exceed limits by as little as possible, keep taps moving, and keep a feeder's state a function of its requests.

### Options

| Option | Outcome |
|---|---|
| Soft limits with a steep penalty in every solve | Not built: it changes every ordinary result and the stopping test |
| Widen a feeder's whole band, sent in the START row | Not built: the cost then takes every node to the wider limit |
| Widen each violated limit alone, after the ordinary solve fails | Chosen (e8923a3). The limits are part of a feeder's setup, and a change begins a new attempt, so replay and standbys need nothing new |

The release check keeps the normal conditions and measures the excesses itself. The solver only tells it which feeders it
has widened, and which of those cannot meet their emergency limits.

### What failed

The runs use the real day with 200 public feeders and optimized taps. They are single runs on a busy machine, so only
their iteration counts compare.

- **Margins of 0.0001 pu and 0.1%, with every recovery run.** With two degraded feeders the solve had not ended after 90 s.
  The least violation pushes the whole transmission network to an extreme, and rounding the other feeders' taps puts that out of
  reach. Margins 2.5 times larger, raised fourfold after each single failed run, solved it in 137 iterations.
- **Larger margins alone.** With nine degraded feeders, 16 times the margins still failed. Taking the least violation at the
  bus voltages of an optimum without those feeders' limits published three intervals in 277-366 iterations.
- **The diagnosis's own penalties.** With 16 feeders at fault the master's balances yielded, by 3 Mvar at one bus, so the
  widened limits could not be met, and three of three intervals failed. Since 0e6566a the master's penalty is 30 times larger. On 23
  small cases and one test, that cut the fallbacks to fixed voltages from 8 to 2; a factor of 1,000 gave the same.
  One search on a two-bus grid did not converge at 30, so a failed search is repeated at 1 and 1,000.
- **Rounding at the least violation itself.** Beside an excess of 0.03 pu at a source node, which no tap changes, the
  substation tap stopped at 1.05 and left another node at 0.918 pu in every later interval. Rounding under limits that admit
  the fractional point costs one more search, and the tap now moves a step in each interval, up to its end at 1.08. The search is still a
  heuristic: in one interval it left a capacitor step out, which cost 0.004 pu.

### Runs of `benchmarks.degraded`

Each has three degraded intervals, unless stated. Every published result passed `verify_result`, and held no device.

| Code | Options | Degraded feeders | Iterations |
|---|---|---|---|
| e8923a3 | `--affected 12 --first 228 --seed 11` | 7 | 370, 293, 362 |
| e8923a3 | `--affected 12 --severe --first 90 --seed 13` | 8-9 | 349, 240, 340 |
| e8923a3 | `--affected 30 --severe --first 144 --seed 12` | 14-19 | 1,096, 386, failed as infeasible |
| e8923a3 | `--feeders 2400 --affected 3 --severe --first 216 --seed 14`, one interval | 3 | 504; 334 s with three processes, and 15.5 s for the next, ordinary interval |
| 0e6566a | `--affected 3 --severe --first 84 --seed 23` | 1 | 110, 130, 130 |
| 0e6566a | `--affected 12 --first 240 --seed 22` | 6-7 | 343, 366, 531 |
| 0e6566a | `--affected 12 --severe --first 156 --seed 21` | | The first interval did not converge; one of its solves took 1,545 |

The failure of seed 12 came from limits found at fixed bus voltages that the network could not hold. 0e6566a revises them in
the whole network; that interval was not run again.

## The rules at 12b0ed2e

No price takes a feeder beyond an emergency limit that it can meet by itself. A feeder *by itself* has a bus voltage of 1 pu, or
the nearest that its bus permits. Its draw and its controls cost nothing, its devices keep their move limits, and it minimizes the cost of
its excesses. There every voltage counts as 1 MW, and an emergency excess adds ten times the price, with eight times the discount.

There are three kinds of limit: lower voltage, upper voltage and current. Those kinds that the feeder meets by itself are constraints. Under
[`[shortage]`](../../docs/reference/shortages.md), the feeder sheds its own load if that is the cheapest way to meet them. The other kinds are *unavoidable*:

| The feeder's bus | An unavoidable voltage excess | An unavoidable overload |
|---|---|---|
| Is not short | Has ten times the normal price with eight times the discount, and at least that of a feeder of 0.5 MW. In a run that may shed load, even a first excess has the normal limits' largest discount. Taps and capacitors take their positions of the feeder by itself if those give an excess that is smaller by 0.002 pu | Is bounded by the feeder's own currents at any bus voltage within the bus's limits. If it exceeds no other kind, and its controls could lower the largest overload, none may be larger than that one |
| Is short | Is bounded by the feeder's largest one by itself at the supply voltage, plus 0.002 pu | The same, plus 1% |

A bus is *short* if generation and branch limits alone give it a price above 1.2 times the highest offer; a lack of reactive power at all generators counts.
Its neighbours count too, and so does a bus at 80% of the price of lost load. A voltage drop in the network is no shortage, so it can deepen an unavoidable excess.
If the rest of a short bus's island has left its supply voltage too, it gets the same bounds, at the nearest voltage that it can have when the whole island moves, or only the generators around the short buses.
The latter applies where the short buses gain at least 30 $/h from a change of 0.01 pu.
From four times the marginal offer of a merit-order dispatch, the solver tries the same bounds, and keeps them unless they fail or shed more than the deeper excess saved.

The *supply voltage* is 1 pu, unless the network can certainly give more, up to 1.05 pu, or certainly less. It can give the bus's voltage plus the smallest distance of
any bus from a limit, or of a feeder from a limit that it reaches above 1 pu, and no more than that voltage plus the largest distance of a regulating generator's bus. A bus whose unavoidable overvoltages affect more load than its undervoltages has at most 1 pu, if it can reach that.
An overvoltage or an overload may always be as large as at 1 pu.

### The release check

The verifier alone decides what is degraded. It measures each excess from the published rows, and writes the table and
the summary's fields. `max_limit_violation_pu` omits the listed excesses. `tdopf verify` repeats this, and refuses a
result that omits or misstates an excess.

For a feeder that exceeds an emergency limit, it also solves the power flow at a bus voltage of 1 pu, with idle DERs and the present device settings. If every
emergency limit holds there, by 0.005 pu and 2%, the result is refused. So is an undervoltage that is 0.01 pu deeper than there, at a bus that sheds load and can certainly have 1.03 pu.
It does not repeat the optimization, so it checks no other bound, nor a bus whose limits exclude 1 pu.

### Limits

- While hundreds of feeders are degraded and the transmission network is congested, a solve can take [ten times its usual iterations](../measurements/headline-measurements.md); that was measured with priced emergency limits and one price for every feeder.
- At a bus that is not short, an unavoidable excess follows the bus's voltage. A redispatch or a neighbour's limit can deepen it. So can a distant shortage, if a small generator regulates a bus in between.
- In a large network, some bus or feeder is usually at a limit, so the supply voltage is 1 pu or the bus's own. A shortage can then take a feeder that meets its limits only above 1 pu to its excess at 1 pu.
- A feeder that meets its emergency limits at 1 pu keeps them even where the network cannot supply enough voltage. Without `[shortage]`, that case is `infeasible`.
- A verdict's deficit assumes fractional taps and capacitors. With whole positions, up to the effect of one more step must be shed.
