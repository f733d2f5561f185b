# A correct measurement of reverse flow was ignored

**Found by** an independent test of feeders.

**Symptom.** At light load beside a large PV plant, the warning said that no load draws the last result's own draw.

**Cause.** The iteration's slope counted all losses as the load's. Where DERs or transformer cores cause them, 20 steps did not
converge.

**Fix.** The losses add at most 30% to the slope.

**Test.** `test_last_draw_gives_the_last_load` in `tests/local/test_head_measurement.py`.
