# Switches of almost no impedance

**Problem.** A switch between two sets of nodes of one bus did not converge in 380 iterations. A 230 kV feeder with switches
of 1e-9 Ω converged and failed the release check by 1.5 kW. Ten arrangements at 24.9 kV (`tests/solver/test_stiff_branches.py`),
each at 1e-3, 1e-6, 1e-8, 1e-10 and 1e-12 Ω, failed 18 of 50 solves.

Every failure was an admittance of 1e10 pu or more that multiplied a rounded number:

| Where | Effect | Fix |
|---|---|---|
| A line within one bus, or off the tree, was a shunt admittance | The balance residual had a floor of 1e-16 × the admittance, above the tolerance | Current nodes: modified nodal analysis inside the cluster, without any kernel change |
| A bus that lines feed on only some nodes, such as one with a neutral | Its transfer matrix came from an inversion, and the error became a false shunt | The transfer is an exact 0/1 map plus a correction |
| A line between two base voltages, and a series reactor, were admittance elements | The stored matrix itself held a false shunt | Both are now `Lines`, with a base ratio |

Now 48 of the 50 are published, in 12 to 18 iterations. The other two are at 1e-12 Ω, where the import refuses the model
because the engine's solution differs from its own power flow by more than 1e-3 pu. No tolerance changed.

## What failed

- **A floor on the impedance** was rejected on paper: it changes how a ring of switches shares its current.
- **Current nodes alone** solved all of those, but not a ring of switches with a binding rating, from 1e-8 Ω down. The
  current nodes' scale (1 to 1e5) and the parallel admittance (1 to 1e3) made no difference. Merging the ends of the one
  line off the tree did not help either: the loop still closed through the branch impedances. All buses of a stiff ring
  are now merged, and the split of its current comes from the impedances alone. That case takes 16 to 26 iterations at any impedance.
- **A threshold of 1e6 pu** for stiffness was enough for the residual. With a binding rating, a tie of 2e5 pu took 66
  iterations instead of 15, because the limit adds the admittance's square to the Hessian. The threshold is 1e4 pu. No
  cluster of 40 generated and 40 public feeders changed its size.

## A wye DER behind a delta winding

This looked related and is not. The common-mode voltage of such a section follows from the sum of the DER's three
currents, which at constant power has a double root: it moves with the square root of any unbalance. Of 23 variants, 14
failed. The ones that worked were exactly balanced, or had a larger voltage-dependent wye load. Reconnecting the DER in delta
would solve them, but would publish setpoints for a model that the user did not write. The import refuses such a DER by name and suggests
`conn=delta`; if wye loads share the neutral, it warns and lets the power-flow check decide.
