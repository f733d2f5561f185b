# The master's time per iteration

## Problem

The master is serial work between rounds: 35-45 ms per iteration at 12,000 buses, and 0.3 s at 78,484. It had no single hot spot. Of 45 ms on
a loaded machine, two factorizations took 10, four solves 5, passes over the 100,000 inequalities 9, four evaluations of the
equations 3.5, assembly 3 and the feeders' models 3.5.

## What was kept

| Change | Own effect, from profiles of three warm generated forecasts |
|---|---|
| A warm run omits branch limits below 60%, and adds them when one passes 80% | The passes over inequalities take about a third of their time |
| The constraints' curvature comes from one pass, instead of two full evaluations | 3.4 to about 1 ms |
| A step that factors again reuses its assembly | 103 to 80 assemblies |
| The feeders' right-hand sides are kept per barrier, and the replies are stored by column | 2.2 ms to under 1 |
| Eight partitions instead of four; threads in the solves from 18,000 buses, and in evaluation and assembly from 24,000 branches | At 78,484 buses a solve takes 9-11 ms instead of 14-16. Within the noise at 10,192 |

Screening needs no rule for outages. The flow of a branch that has opened appears as an imbalance at the warm start, and every limit
with less headroom than the largest imbalance is kept.

Together (`benchmarks.master_iteration`, three alternating runs on 32 otherwise idle virtual cores, the set-up and the prices of each solve included):

| Network | Before: ms per iteration; iterations | After |
|---|---|---|
| `case10192_epigrids`, six forecasts | 22.0, 23.5, 33.8; 47 | 17.2, 26.8, 19.1; 44 |
| `case78484_epigrids`, two forecasts | 221, 248, 286; 32 | 175, 311, 207; 27 |

The host withheld 7 s of CPU during the second run of the new version. The factorization is now about 45% of the time, and gains
only a factor of 1.2 (10,192 buses) to 2 (78,484) from its threads: the dense top of the elimination tree is serial, and waking a thread takes about as long as its task.

## What failed

Factorization times of `case78484_epigrids`, in ms.

| Attempt | Result |
|---|---|
| The separator's rows as a pipeline, with threads that claim tasks atomically and spin on each other's rows | 42 on one thread, and at best 15 on four against 21 before. But at a load average of 40-50 on 32 cores, eight threads took 56-270 and sixteen 230-770, because a preempted thread holds up all the others. Concurrent studies create exactly that load |
| Nested dissection (METIS) instead of minimum degree | 13-15% more block updates; 43-47 against 39-47 |
| Sixteen partitions | 46-52 against 39-47 |
| Each thread pinned to a core | 30-35 against 39-47 on an idle machine. Not kept: the masters of concurrent studies would need an allocation of cores, and a pinned thread cannot leave a busy core |
