# The master's linear algebra

The master is serial work between feeder rounds, and the NumPy prototype took 28-44 ms an iteration. The target was 12 ms at 12,000 buses.
All timings come from a shared 32-vCPU AMD EPYC machine at load averages of 15-75, unless stated, and repeats differ by up to 2x.

## Decision

A left-looking LDL' with 4x4 SIMD blocks, on a postordered minimum-degree ordering. Each row writes only itself, so four
threads factor independent subtrees without locks, and the result is bitwise independent of scheduling. The pattern covers
out-of-service branches too, so an outage reuses it: constructing a problem takes 40-60 ms the first time and 3-5 ms afterwards.

## Each change by itself

Values a / b / c / d are for a generated 12,000-bus network / case9241_pegase / case10480_goc / case13659_pegase, in ms.

| change | measure | before | after |
|---|---|---|---|
| compiled evaluation and assembly, scalar left-looking factor (before: the prototype's own run) | iteration, one solve | - / 33 / 44 / 28 | - / 26 / 56 / 27 |
| SIMD blocks (load average 2) | iteration, one solve | - / 26 / 56 / 27 | - / 16 / 20 / 24 |
| four threads | factorization | 11.5 / 6.6 / 16.6 / 8.3 | 8.0 / 5.1 / 13.0 / 7.2 |
| rows loaded in batches of 128, and one allocation for all blocks | factorization, mean of 2 alternating runs | 9.9 / 6.2 / 17.9 / 9.1 | 7.1 / 3.8 / 13.1 / 5.7 |

## Where the time goes

One iteration on the generated network (55,000 factor blocks, 417,000 block updates, 100,000 inequalities) took 22.5 ms under load:
factorization 4.9, two solves 4.1, assembly 2.1, evaluation 2.0, passes over the inequalities 3.9, and NumPy and Python for most of the rest.
In alternating runs at load averages of 12-42, an iteration took 16-26 ms with four threads (median 19) and 19-25 ms with one (median 21).
**The 12 ms target is missed** on this machine; it was not measured on an idle one.

The block update is 20 vector instructions, so arithmetic bounds the factorization at about 1.2 ms on one core. The rest is memory
latency and the data-dependent pivot selection. The working set is about 25 MB, and the 32 MB L3 cache is shared by all cores: the assembly and Jacobian
kernels run about three times faster when called repeatedly than inside the loop.

## Against Ipopt

One core each, cold, symbolic analysis included. Ipopt (MUMPS, AMD, flat start) ran once, between the first and second of our runs; its model
building is excluded. It uses flow variables on case13659_pegase.

| case | ours, s | Ipopt, s | ratio to our slowest |
|---|---|---|---|
| case9241_pegase | 1.09, 0.95, 1.22 | 35.9 | 29 |
| case10000_goc | 0.54, 0.28, 0.29 | 22.2 | 41 |
| case10480_goc | 0.36, 0.46, 0.49 | 29.0 | 59 |
| case13659_pegase | 1.40, 0.71, 0.82 | 47.9 | 34 |

## What failed

- **Threads in the triangular solves:** 3.6 / 1.8 / 4.9 / 1.6 ms became 4.3 / 3.8 / 4.9 / 4.2. A thread took from 0.2 to several ms to start on the
  loaded machine. For the same reason the factoring thread takes over partitions that have not started.
- **Iterative refinement** above a relative residual of 1e-10: a mean of 22.4 iterations against 22.3 on 120 cases, all solved either way. It is omitted.
- **The pivot block in SIMD** was no faster than scalar loops. It was kept because it is shorter.

Not tried: a minimum-fill or nested-dissection ordering, and dropping the angle limits that flow limits imply (up to a third of the inequalities).
