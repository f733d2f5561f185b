# Multipliers that are not prices

**Problem.** A forecast opened the step-up transformer of a generator with `Pmin` 0 and a cost of 30 $/MWh. Its bus was
published at -179,705 $/MWh. The island has no interior, so every multiplier up to 30 is optimal, and the barrier drives
it towards minus infinity. The same happens when every generator of an island is at its maximum or fixed. When the load
sits exactly on a step of the supply curve, the multiplier is plausible but is neither neighbour's cost.

**Options.**

| Option | Outcome |
|---|---|
| Recognize islands without load | Covers one of the four situations above |
| Bound the price by the offers | Congestion gives true prices outside that range, and a step's midpoint is inside it |
| Publish the one-sided derivative | Needs a linear program for each affected bus, and is infinite when no supply is left |
| Probe the final KKT system, and publish null where the multiplier moves | Chosen |

A probe multiplies each barrier term's weight by a random factor. That leaves the problem unchanged, so a unique
multiplier moves by about the barrier, and any other by about the width of its interval. Fixed generators have no barrier
term, so the probe also moves each load by 1e-12 pu. Three probes are used, since one can cancel by chance.

**A wrong guess.** A purely relative tolerance missed the island with all generators at their maximum. Its multiplier had
reached 326,772 $/MWh, and the dual regularization of 1e-16 capped the response below 1% of that. The relative tolerance
now stops growing at 100 times the largest marginal cost.

**Result.** No price is withheld in 20 PGLib and MATPOWER cases of 30 to 13,659 buses. Islanding one generator of
`case500_goc` or `case10192_epigrids` withholds exactly one. The test costs one factorization and four solves: 1.3 ms at
500 buses and 20 to 32 ms at 10,192, on a busy machine.

## A feeder's null prices at 12b0ed2e

| Null | When |
|---|---|
| A feeder limit's `shadow_price` | Another limit bounds the same voltage or current, as at the two ends of an unloaded line. `feeder_shadow_price` is still given |
| A voltage limit's `shadow_price` and `feeder_shadow_price` | It coincides with the `vminpu` or `vmaxpu` of loads whose change of model there moves it by more than 1% |
| A DER's prices | It is idle, at a node of a limit that shares its voltage or current with another |
| A feeder limit's prices, and the DER prices that depend on them | The limit coincides with a DER's own bound, such as a line rated exactly at the DER's output. Other prices of that feeder can then be null too, although they vary by less than 1% |
