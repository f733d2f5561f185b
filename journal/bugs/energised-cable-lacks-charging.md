# Closing a tie omitted the charging of a cable that is open at its far end

**Found by** an independent test of feeders. A verified result lacked 1.4 Mvar, and its voltages were 0.038 pu off. The export hid that by disabling the cable.

**Cause.** The admittance of a line with one open end was stored only if the model energised the other end. Conversely, `in_service=false` for such a line equalled the model's state, and was dropped.

**Fix.** The dormant part has these admittances too, and `false` removes one.

**Test.** `tests/local/test_random_switch_states.py`, section "ring cable".
