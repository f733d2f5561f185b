# A neutral that a load grounds was reported as floating

**Found by** an earlier comparison with the engine.

**Symptom.** With a model 2 `Load` from the neutral to ground, the import warned of a floating neutral and limited line-to-line
voltages.

**Cause.** Only network elements counted as grounding.

**Fix.** A single-phase model 2 load between ground and a node below 0.1 pu at no load counts too.

**Cost.** None.

**Test.** `test_neutral_that_an_impedance_load_grounds_is_not_floating`.
