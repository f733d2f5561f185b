# A CGMES unit's permanent limit applied to each machine, not to their sum

**Found by** an independent test of the fixes for transmission models.

**Symptom.** A `GeneratingUnit` of 200 MW with two machines and a permanent limit of 150 MW could deliver 200 MW, without a warning.
Asynchronous machines, which are loads, had the same fault, and the limit of a `BatteryUnit` was dropped.

**Cause.** `_list_limits` gave the whole limit to each machine's terminal, and found no terminal for a battery.

**Fix.** The model stores the limit with its machines. Each case divides it among those in service after the forecast has set their ranges,
so a stopped or derated machine leaves its part to the others. Asynchronous machines get fixed parts.

**Rejected.** Dividing it by `ratedS` at the import would curtail one machine to 75 MW while the other can deliver only 30 MW.

**Cost.** The division precedes the solve, so machines with different offers can cost more than under a constraint on their sum.
A limit in MVA reserves the whole reactive range, as that of a terminal does.

**Test.** `test_permanent_limit_of_a_unit_bounds_the_sum_of_its_machines` and the six tests after it in
`tests/formats/powsybl/test_cgmes_terminal_limits.py`.

**Later.** The [sum constraints and polygons](unit-and-curve-constraints.md) replaced the division of units and the fitted lines.
