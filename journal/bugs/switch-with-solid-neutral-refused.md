# A three-phase switch could not be opened if the neutral stayed connected

**Found by** an independent test of formats. The row was refused for leaving a phase without supply. The random comparison then showed that the import refused most models with such a switch open.

**Cause.** A neutral counted as a coupling between the de-energised phases and the source.

**Fix.** A phase that only neutrals couple to the source is de-energised, in a forecast and in a model whose open line can supply it. Lines keep their neutral conductors there, with their groundings.

**Failed attempt.** Opening those phases at both ends of each line in the engine gave errors of 3e-4 pu: without capacitance, its Kron reduction divides by rounding error, and the neutral got 9e15 S.
The import and the export ground each such conductor through 10 MΩ instead.

**Test.** `tests/local/test_random_switch_states.py`, section "solid neutral".
