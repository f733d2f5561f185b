# The outage of a converter's AC connection made the grid infeasible

**Found by** an independent test of transmission models.

**Symptom.** An 80 MW link kept its schedule into a bus without load.

**Cause.** Islands were labelled across DC lines.

**Fix.** Each AC island is judged by itself, with its converters as units. A line stops if either end's island can neither
use nor supply its power, which also covers both poles of a bipole. This repeats until nothing more stops.

**Test.** `test_dc_line_stops_with_its_isolated_converter` in `tests/local/test_islands.py`.
