# Kinks and jumps of the load models

## Problem

OpenDSS loads change formula at `vminpu` and `vmaxpu`. Losses fall with voltage and a constant-power load's draw rises
above `vmaxpu`, so the optimum often lies exactly on that kink. Ipopt needs a gradually narrowed smoothing there. The
published point must satisfy the exact equations.

## Options

| Option | Outcome |
|---|---|
| Smooth with a width tied to the barrier | Not built. Each cut moves a load on the kink out of the window, and a smoothed downward jump makes the power flow's Jacobian singular |
| A subgradient weight updated by distance / step size | It used the new width for the old step, which oscillates: a grid of 500 feeders never stopped |
| The weight as the multiplier of an augmented Lagrangian, with the width stored per port | Chosen. With the other safeguards, all 128 small test grids converge |

Only kinks that are convex in the Lagrangian are treated, since a minimum cannot lie on the others.

## Two power flows

Model 4 draws less just above `vminpu` than just below, so both sides can be consistent. On EPRI ckt5 the solver first
published 25 loads below the edge where the engine, coming from above, kept them in band: 2e-3 pu apart. Near the end
of a solve, one step now evaluates ports within 0.01 pu below such an edge as if they were above it.
