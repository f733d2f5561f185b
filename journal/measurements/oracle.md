# The monolithic Ipopt oracle and peers

## Problem

Optimality needs a reference that shares no code with the solver, is accurate with 1e-8 pu switches, and builds fast enough for 100 grids.
The prototype's CasADi model took 18-93 s to build for a 10,000-bus case without feeders.

## Form

Feeders use rectangular voltages and a series current for every line. The whole program is `A x + sum(B f(C x))`, with SciPy matrices and small
element functions `f`; CasADi differentiates only those. A grid of 4,578 variables builds in 0.7 s and solves in 1.5 s. Function evaluations are
about a quarter of the time on a medium grid.

It reproduces two PGLib optima and the seven PowerModelsITD optima, and its solutions pass the release check.

## Load edges

| smoothing of the edges | result |
|---|---|
| fixed width of 1e-4 pu | Ipopt reached 500 iterations on a grid whose optimum is on a kink; a fixture missed the release check by 2.7e-6 pu |
| 3e-3, divided by 10 per warm re-solve, to 3e-6 | 28 of 30 random grids; the other two failed in a re-solve |
| **2e-3 to 1e-5, divided by 6, more gently after a failure** | No failure on any seed run |

The smoothing has compact support, so re-solves stop as soon as no load is inside it.

The kink at `vminpu` is concave and gives real local optima. On seed 43, one feeder's lowest voltage is 0.952 pu in Ipopt's solution and
0.943 in ours, which is verified and 3e-6 cheaper. The benchmark counts such a grid as failed, and reports how many of its failures are of this sign.

## Peers

Ipopt's settings on one medium grid, one run each on a loaded machine: AMD 10.5 s, METIS 12.4 s, no MUMPS scaling 10.3 s, adaptive barrier 10.4 s.
None wins clearly, so `benchmarks.peers` tries five settings at each size and repeats the fastest. HSL solvers were not tried.

Ipopt per feeder under an Ipopt master, with exact sensitivities, reached the monolithic objective within 1.2e-7 on two small feeders in 71 master
iterations and 14 s, against 0.3 s for the monolithic solve. On two feeders of 3,361 nodes in all it had reached a barrier of 1e-3 after 40 s. It runs on one core.
