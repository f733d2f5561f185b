# Criteria of tests and benchmarks that were eased

**Found by** a reading of this journal and of the tests. No check below found a wrong answer.

| Criterion | Check | Outcome |
|---|---|---|
| `optimality` passes a dearer local minimum | Of 16 grids from seed 28410, one is dearer than Ipopt's cold start, by 1.4e-6 | Kept: the solver is local, and the benchmark prints that gap |
| The stopping test uses mean dual residuals | On those grids, no objective differs from Ipopt's in the same minimum by over 1.4e-8 | Kept |
| The import's tolerance grows with the lines' admittances | With the original 1e-6 pu alone, all 14 public feeders are still imported | Kept for the [engine's rounding](../decisions/opendss-import.md#the-engines-rounding-error). A feeder with very stiff lines has a weaker check |
| A test grid of the oracle moved a load's `vminpu` | The oracle smooths edges, so it cannot check them. [Results at a jump](load-between-sides-of-a-jump.md) now replay in the engine within 1e-6 pu | Covered by those tests |
| The ablation has no barely met limit | A workload of three feeders just inside their voltage thresholds was built, on an unseen grid and on seeds 241-243. Without step rejection and both voltage radii, five of the six took the same iterations, and the sixth exceeded the limit either way | Not kept, since it would not have caught 21ade78. `infeasible --defects threshold` and `tests/solver/test_edge_of_feasibility.py` have such limits |
| The real day widens its limits | The as-found day does not, and publishes 288 of 288 at seed 28407, with emergency limits and no load floor | Kept |
| CI skips the tests of public RAW files | With the files of the four repositories, all 71 pass | Open: CI does not have those files |
| The CGMES reference shares its parser with the importer | Not examined | Open |
