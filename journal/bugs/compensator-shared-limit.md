# A compensator kept a reserve of a shared limit for a stopped machine

**Found by** an independent test of the models.

**Symptom.** Behind a breaker of 195 MVA, which a stopped machine of 112 MVA could share, a compensator had 83 Mvar. A case that needed
more was `infeasible`.

**Cause.** The importer stored the reduced limit as the constant range of Q.

**Fix.** It stores the whole limit, and `apply_shared_limits` narrows the range while the other element is in service.

**Test.** `tests/formats/powsybl/test_cgmes_compensators.py`.
