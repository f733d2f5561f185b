# N-1 screening lost an island whose infeed is a negative load

**Found by** an independent test of transmission models.

**Symptom.** The outage of one of two parallel cables was `islanding` without a violation, although the other carried 80 MVA
of 50.

**Cause.** Only a generator with a positive `Pmax`, or an inverter, supplied an island.

**Fix.** A part with a net infeed is supplied if it has any unit to take the slack: a rectifier, a dispatchable load or a
condenser. Whole three-winding transformers and angle limits are not screened, which the manual now says; neither makes a
reported outage wrong.

**Test.** `test_island_whose_infeed_is_a_negative_load_is_supplied` in `tests/solver/test_contingencies.py`.
