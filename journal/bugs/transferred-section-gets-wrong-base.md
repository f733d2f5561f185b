# A section that a forecast energised got wrong voltage bases

**Found by** an independent test of feeders. Behind a boosting regulator, a 240 V bus got the base 0.48 instead of 0.416 kV, and was published 13% too low.

**Cause.** The import closed the open lines and repeated `CalcVoltageBases` at the solved taps. That picks another listed base, and discards `SetkVBase`.

**Fix.** The model is compiled a second time, with [the lines that supply its sections](../decisions/switched-circuits.md) closed before each of its own commands that depend on them.

**Cost.** A model with a load, DER or transformer behind an open line is compiled twice.

**Test.** `tests/local/test_random_switch_states.py`, sections "boosted service" and "devices".
