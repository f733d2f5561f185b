# A conductor beside a partly open switch had a wrong voltage

**Found by** a review of the documented limitations.

**Symptom.** Behind a switch with one open conductor, an unloaded conductor was published 7e-5 pu from the engine's voltage.

**Cause.** [The fix for open switches](stray-capacitance-of-open-switch.md) kept the stray capacitance only of elements whose conductors are all open.

**Fix.** It applies to each open conductor. In eight variants, the largest difference from the engine fell from 8e-5 to 3e-8 pu.

**Test.** `test_unsupplied_conductor_beside_a_partly_open_switch_has_the_voltage_of_the_engine`.
