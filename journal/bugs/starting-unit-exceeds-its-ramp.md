# A starting unit was sent to its `Pmin` at once

**Found by** a trial of the closed loop: a unit at 10 MW with a ramp limit of 20 MW got 170 MW.

**Cause.** A range that was out of reach took precedence over the ramp limit, at either end.

**Fix.** The two ends differ. The end nearer to 0 MW is a minimum stable load, which a unit passes through while it starts, so the ramp limit wins, with a warning. That holds for a pump's least
consumption and for the minimum of a CGMES unit with several machines. The far end is a capability, and still wins, as do a maximum that the forecast lowers and the schedule of a fixed injection.
A measurement on the wrong side of 0 MW, such as an auxiliary load, gives at least 0 MW.

**Tests.** `tests/local/test_starting_units.py`. Two earlier cases expected the jump to the minimum, and now expect the ramp.
