# 1,000 interfaces that could not bind made a solve of one second take a minute or more

**Found by** an independent test of the solver, on `case10192_epigrids` with six scattered branches per interface.

**Cause.** Each interface was a vertex of the Newton system that joins its branches' buses, so the factor was nearly dense. Only branch limits were screened.

**Fix.** Above 128 rows, interfaces are screened like branch limits, also from a cold start. The command takes 3 s instead of 57 s, as without interfaces.
On 40 random PGLib cases with 100 interfaces, of which several bind, the outcomes and costs are equal, in 591 iterations instead of 580.
Each change of the selection needs a new analysis of the matrix.

**Open.** A diagnosis has every row, and reserve zones are not screened: the test measured 29 s for 1,000 zones of 30 scattered generators.

**Test.** `tests/solver/test_many_interfaces.py`.
