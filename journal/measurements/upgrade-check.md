# Checking the upgrade from 0.1.0

The archived data directory in the tests has two feeders, fixed taps and a ramp limit that never binds. This check used
more of the released commit, 234be93, against 7cf19c9 and 971792b.

## Method

234be93 wrote a cluster directory: a generated grid of 30 buses and 8 feeders with optimized taps and 15 MW ramps, four
results, an infeasible forecast between them, and a study. The new code opened it, and each result was downloaded, verified,
and replayed; the latest was exported; and the sequence was continued before and after `grid add`.

The shell and Python examples of the old quick start, API, operations and generator pages ran twice: with the new code
alone, and with the old command line and client against a new cluster. The commands' options, the client's signatures and
the reply types were compared by introspection.

## What held

- Downloaded results were the same bytes, and passed `tdopf verify`.
- Replays differed from the stored objectives by at most 1.6·10⁻⁵ relative.
- No example failed. No option, method or field was gone; only `--replicas` had changed.

## What broke

**`tdopf verify` refused every new result of a grid that had not been added again.** The stored model has no secondary
costs, so its results state 0, whereas the same directory now has them by default: `stated 0, recomputed 3.91`. The first
fix skipped a stated 0 whenever `model_digest` differed from the grid's. A test that sets the value to 0 showed that a
library solve has an empty digest, so the digest must now be present and different. Fixed in 053e62f.

**A stored forecast was parsed by today's rules.** Exports, voltage profiles, branch flows and replays parse the submitted
table again. 234be93 accepted `1.250` between semicolons, an extra column `rating`, and an extra column `rating_mva`, and
the new reader refuses all three tables.

| Option | Verdict |
|---|---|
| Try the new rules, then the old ones | A formerly ignored `rating_mva` on a branch row would be valid, and silently change the replay |
| Choose by the model's format version | A new forecast for an old model must have the new rules |
| Record `table_version` in the case | Chosen, in 2f5fcbb. Version 1 is a shorter list of columns, so there is still one reader |

**Left as a deliberate change:** `tdopf verify` imports the grid directory with today's limits. A result of 234be93 on its
own `small_grid` fixture fails, because a storage unit's 108 kW exceed the 105 kW that its idling loss leaves.

## Further grids

Eight PGLib networks that the real day does not use each got 21 public feeders, among them the unbalanced IEEE 8500, the
SMART-DS PV deployment and PowerModelsITD's three-bus feeders. PV, storage and generators were added at load buses, with the
engine's default cut-in and idling loss. Taps were optimized, ramps were 10% of `Pmax` and at least 5 MW, and voltage limits
0.9-1.06 pu. Each load and PV system followed a SMART-DS profile from 15:00 to 19:00, on a local cluster of three workers
(the first four at 971792b, the others at 75324ae).

Every twelfth result was replayed for all feeders in the OpenDSS engine, with the original devices.

| Network | Published | Iterations: median; maximum | Largest voltage difference, pu | Largest DER difference, kVA |
|---|---|---|---|---|
| `case118_ieee__api` | 48 of 48 | 11; 18 | 1.4·10⁻⁸ | 1.9·10⁻⁷ |
| `case588_sdet` | 48 of 48 | 12; 17 | 1.9·10⁻⁸ | 2.1·10⁻⁷ |
| `case793_goc` | 48 of 48 | 12; 20 | 1.4·10⁻⁸ | 5.4·10⁻⁸ |
| `case1354_pegase` | 48 of 48 | 12; 32 | 3.8·10⁻⁸ | 1.5·10⁻⁷ |
| `case300_ieee` | 48 of 48 | 12; 23 | 1.4·10⁻⁸ | 8.4·10⁻⁸ |
| `case500_goc__sad` | 48 of 48 | 12; 50 | 3.3·10⁻⁸ | 6.1·10⁻⁸ |
| `case2383wp_k` | 48 of 48 | 12.5; 24 | 1.4·10⁻⁸ | 1.7·10⁻⁷ |
| `case1888_rte` | 0 of 48 | | | |
| `case1888_rte`, `source_ratio` 0.95 | 48 of 48 | 16; 121 | 1.4·10⁻⁸ | 5.7·10⁻⁸ |

The first `case1888_rte` grid is infeasible, as every reason said. Bus 1800 has a minimum of 1.039 pu, and the IEEE 13
regulator behind it is still at 1.072 pu after its four moves.

The voltages of the three PowerModelsITD feeders were not compared, because their models do not compute voltage bases.
