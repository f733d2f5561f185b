# A battery took over another's energy in a new model

**Found by** an independent test of look-ahead.

**Symptom.** After the first of two unnamed batteries at a bus was removed, the empty one got its 26,667 kWh, and a setpoint of 20
MW.

**Cause.** Generators with equal limits and costs were paired by order, and only ramp origins were checked for uncertainty.

**Fix.** The capacity is part of a battery's identity. If equal batteries with different energies become fewer, the case fails by
name until a forecast states the energy. The stored identities are unchanged, so that earlier results still match.

**A failed attempt.** At first the capacity was always part of the limits' digest. An independent test showed that a battery whose
capacity fades then lost its match. It now separates only batteries that were added, removed or reordered.

**Test.** `test_capacity_separates_equal_batteries_in_a_new_model` and the next test in `tests/local/test_transmission_batteries.py`.
