# A grid's first interval excluded a tap's true position

**Found by** an independent test of the [check of stated positions](contributed-limits-strand-a-tap.md), as its regression (66817f99).

**Symptom.** With `max_tap_moves = 2`, a tap that was stated at its steady optimum, beside a wider limit, was excluded. The published tap was 11 positions from the real one.

**Cause.** Without a last bus voltage, the rows were excluded if any of five voltages across the bus's limits put the region's limits out of reach.

**Fix.** If only some of them do, the solve starts, and the check is repeated at the voltage of its first solution. Requiring all five to fail was rejected: the network may be unable to give the one that passes.

**Cost.** Rows that do strand a tap are excluded after one solution instead of before it. If that leaves no time for another attempt, they stay merged.

**Tests.** `test_true_position_is_merged_in_a_first_interval`, and the case `first` of `test_stated_tap_is_excluded_only_if_the_limits_are_out_of_reach`.
