# One deadline and one incumbent

## The problem

Each option had its own clock and fallback. The plan had 40% of the deadline, less twice the previous forecast's solve. Contributions had half of it if the previous forecast had been fast.
N-1 passes and searches had no clock at all. Each fallback started again and discarded converged work, so every option could lose an interval that is published without it.
The secure day published nothing on two of three other networks of full size, because a missed forecast leaves no warm start.

## The order of work

| Option | Outcome |
|---|---|
| Better estimates from the previous forecast | Not built. A load step makes any of them wrong, and a cold start has none |
| A head start for the whole result, such as a sixth of the time, and then the plain solve | Not built. It costs nothing in an easy interval, but loses every forecast whose plain solve needs over five sixths, and discards a solve that is making progress |
| The plan beside the plain solve | Not built. A worker holds one attempt of a grid, so the reduction would precede the required work, and the plan would share the master's interpreter |
| **The plain solve first, always** | Strict: nothing optional runs before there is a result. A forecast with advisory rows is solved twice |

The second solve starts from the last published result, not from the first solve. That wastes iterations, but its numbers then depend on neither the clock nor a fault, equal those of `tdopf solve`, and a case
without a deadline needs no first solve. Starting from the first solution needs its feeders' warm starts on the standbys, or a request log that spans both solves. [That gains nothing in a warm case](direct-solve.md), which now usually omits the first solve instead.

The first solve replaces the calibration solve, which was the same work without being publishable.

### With N-1 security

| Attempt | Outcome |
|---|---|
| Only defer the screenings | The smaller cost weight of a secured run added up to 58% to the plain solve's iterations on generated grids. A required solve without carried rows now has the plain weight |
| Continue with ordinary passes | On `case13659_pegase` with 200 feeders, the first failed after 116-121 iterations. With a first run's limit and screenings it converged in 133 |
| Stop the required solve within the first quarter, always | A cold whole solve then missed the cutoff on a busy machine, and left 117 unpriced overloads. An unsecured solve now stops only within the first tenth |
| Keep the carried rows, without a proximal term | Warm first runs on `case13659_pegase` stalled; see [the measurements](../measurements/one-deadline.md#a-proximal-term-in-the-required-solve) |

## How the incumbent is kept

| Option | Outcome |
|---|---|
| Stop the solver at a checkpoint, restore its saved state, and then finalize | Not built. It must predict an iteration, a screening and the storage, none of which a cold case has measured. A slow feeder or a lost worker loses the incumbent |
| **Finalize the feeders whenever the solver saves a solution** | The incumbent no longer depends on any solver state, so the cutoff is a plain cancellation. It costs one finalization, and one unreferenced copy of the node voltages, per search or pass |

Every search and pass already began with `save_solution` on the best iterate, so that call reports it. The solver still reads no clock. The solutions are numbered, and the number is the stop point of a replay.
Each has its own solve ID: with the attempt's, a standby that had answered for an earlier solution would have adopted other warm starts under the same ID.

The screening and the check of an incumbent are wasted if the case ends early, which nearly all do. They wait until a quarter of the time has passed. That fraction, and the 40% of the remaining time for which a plan is
awaited, only order work within this case: neither cancels required work. A plan was first awaited until the cutoff, which [exposed the incumbent to faults](../bugs/waiting-incumbent-lost-to-faults.md).

## Contributions

| Option | Outcome |
|---|---|
| The region's own table first, as for the plan | Not built. A control room always has contributions, so every forecast would be solved three times |
| Exclude at the first failed run | Not built. A true overload often fails the warm run and converges cold, and its rows matter most |
| The feeder with the largest residual in the last 40 iterations | Built first. It blamed an innocent feeder in a cold run that converged 30 iterations later |
| **The feeder with the largest residual in three quarters of all iterations**, once 40 have brought no lower barrier | It named the right feeder from iteration 55 of 654, and from 81 of 490, and none in that cold run |

That rule alone [missed several mistaken feeders](../bugs/mistaken-feeders-miss-deadline.md), so the share is now that of a few feeders together, and a timeout backs it up.
Rows that leave their feeder's values unchanged are never excluded for a stall. An exclusion restarts the case, since a worker cannot change one feeder's table within an attempt.
So rows that do fail a case still cost it the time to find that out: a failed solve, or for a stall at least a quarter of the time.
