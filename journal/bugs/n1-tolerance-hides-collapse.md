# N-1 screening reported a collapse as solved within its reactive tolerance

**Found by** a review of the documented limitations.

**Symptom.** Of 33,000 outages of random five-bus networks, 29 were `solved` although neither lightsim2grid nor screening
with exact limits found a solution.

**Cause.** The last bus that held its voltage exceeded its limit by less than 0.1 Mvar, or stayed at its limit within the
tolerance of its setpoint.

**Fix.** Both tolerances shrink to 2e-6 pu once no bus holds its voltage within its limits. Screening and lightsim2grid then
agreed on the status of all of 32,990 outages, two thirds of them from unseen seeds. The counts of statuses and violations of
ten PGLib cases are unchanged. The opposite error, an outage that is `not_converged` although it has a solution, did not
occur in any of these; that status promises only that none was found.

**Test.** `test_last_regulating_generator_gets_no_reactive_tolerance` in `tests/solver/test_contingencies.py`.
