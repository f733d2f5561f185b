# A wye DER on a floating neutral was accepted beside any wye load

**Found by** a review of the known limits.

**Symptom.** With a constant-power wye load on its neutral, a DER only got a warning. The engine's replay of the result was 0.023
pu off, or diverged.

**Cause.** Any load counted as fixing the neutral's voltage, but one at constant power leaves the double root.

**Fix.** Only voltage-dependent loads count; otherwise the DER is refused by name.

**Cost.** Such a model must set `conn=delta`. Still open: a forecast that scales the voltage-dependent load down gives a result
that the engine does not reproduce (1.7e-4 pu at a third of 300 kW beside 100 kW, and divergence at 0). Refusing every such DER
would refuse models that replay within 1e-9 pu.

**Test.** `test_der_with_a_floating_neutral_is_refused_by_name`; the open case is in `tests/formats/opendss/test_known_issues.py`.
