# The engine does not reproduce some results near a collapse (open)

**Found by** an independent test of the solver.

**Symptom.** Of 72 degraded results on random overloaded feeders, three passed `tdopf verify`, but their exported scripts gave voltages that differed by 0.02 to 0.17 pu.
Their lowest nodes were at 0.56 to 0.59 pu.

**Cause.** On those three feeders the engine reports that it has not converged, so its voltages are no power flow. The published ones have no outside check.

**Failed attempt.** A further 20,000 iterations of the engine do not converge either.

**Test.** None: no small input is known.
