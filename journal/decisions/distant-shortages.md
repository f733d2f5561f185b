# Distant shortages

**Problem.** A pocket's load falls with its voltage, so its price lowers the voltages far upstream, and deepens the unavoidable excesses there. [Those were bounded](restarts-within-a-solve.md#wrong-answers) at the voltage
that they have if the whole island rises together. One bus at a limit makes that rise 0, and a large network always has one. `stressed_feeders --pockets --fixed-bus` adds such a bus, and reproduced it.

**Decision.** `master/voltage_shifts.py` raises only the generators on which the short buses depend, in the network linearized at equal voltages. Each stops at the first voltage limit that it affects, and one at a limit of Q passes
the dependence on to further ones. The bounds then cover only the buses that have moved, instead of the whole island. A fall is estimated in the same way.

## Options

A seed counts if the shortage takes a bus below 1 pu and below its ample voltage, and an undervoltage that the ample case has too deepens by over 0.005 pu. The part of that rise which a fall to 1 pu explains, at 1.5 pu per pu, is not counted.
The seeds are 0-199, each with and without `[shortage]`.

| Option | Seeds | Worst, in pu | Shed MW | Outcome |
|---|---|---|---|---|
| Before | 12 | 0.081 | 323 | |
| A reference solve without the shortage, or a linear program | | | | Not built: a further run, or a further solver, in every congested interval |
| Move the generators that the short buses' multipliers hold back more than all others | 4 | 0.044 | 330 | A pocket at its own limit has a net gradient near 0, so the test was fragile. A share of a tenth changed nothing |
| Move all generators on which the short buses depend | 2 | 0.019 | 338 | On the as-found day it added bounds, and so a restart, at prices of a few hundred $/MWh, and took up to 0.9 s per call |
| The same without the island's uniform rise | | | | Three more seeds without the fixed bus broke the benchmark's rule, because the steps end 0.004 pu early. Both estimates are kept |
| **The same, where the short buses gain 3,000 $/h per pu of the feeder's bus voltage** | 4 | 0.044 | 334 | Chosen |

The chosen rule still added a search to one of 18 as-found intervals, for an overloaded feeder at 1.08 pu whose overload a higher voltage *lowers*. An overload therefore counts only in the direction of its feeder's gradient.

## Check

| Workload | Before | After |
|---|---|---|
| Unseen seeds 94000-94119 with the fixed bus: seeds that count; the worst | 10; 0.090 pu | 1; 0.011 pu |
| Their shed MW; results that become `infeasible` without `[shortage]`; failures | 237; 0; 0 | 243; 7, each of which had broken the benchmark's rule; 0 |
| The as-found day, 240 feeders on 10,192 buses, seed 4759, 18:35-20:00 | No bounds in 38 calls | The same from the same saved iterates, so the same iterations. A call takes 7 ms, as before |

On seeds 95300-95359 with the fixed bus, all 60 ample cases and all 60 under `[shortage]` are published, as at 791859b1. Without `[shortage]`, 4 of the 21 published short cases become `infeasible`.
Three had undervoltages 0.04-0.08 beyond their emergency limits that their ample cases lack. Seed 95339 had deepened one overload by only 1.5%, against the permitted 1%; without the fixed bus, 791859b1 calls it `infeasible` too.

The estimate itself takes 0.3-0.5 s on that network. With nine buses at their upper limit, it finds rises of 0.045-0.08 pu at five buses of 0.96-1.00 pu. No full-scale day and no secure day was compared.

## A supply voltage above 1 pu

The supply voltage was 1 pu unless the network could certainly give more, so a feeder that met its limit only above 1 pu lost that protection in a shortage.
It is now 1.05 pu unless the network can certainly give only less.

| Option | Breaches among seeds 8100-8136 with the fixed bus | Among 8200-8222 without | Shed MW of 60 cases, seeds 7000-7029 | Outcome |
|---|---|---|---|---|
| Before | 5 | 2 | 120.0 | |
| 1.05 pu in every rule that uses the nominal voltage | 1 | 0 | 124.1 | It took seed 8314 beyond an upper emergency limit |
| **1.05 pu as the estimate's target** | 1 | 1 | 121.0 | Chosen |
| Every bus of a short island counts as short | | | | It cured seed 29, but none of ten breaches among seeds 7000-7033, and deepened four |

The iterations of those 60 cases did not change. No large network was compared.

## Open

- **A small generator between the feeder and the pocket** takes the pocket's whole gradient while it regulates, so the feeder does not count as exposed: seed 29, by 0.044 pu.
- Seeds 49 and 140 end at another local minimum without any short bus, 0.014 and 0.019 pu deeper. They do so without the fixed bus too.
- **A feeder whose ample case is above the supply voltage** can still get a deeper excess: seeds 8136 and 8222.
- The bound is that of the feeder by itself, also where a neighbour's normal limit would hold the bus lower without the shortage. Seed 194 then sheds 0.45 MW instead of none, as it does without the fixed bus.
- `excesses_bounded` can still fail to converge, and is then rejected.
