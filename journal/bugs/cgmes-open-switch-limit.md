# The limit of an open CGMES switch rated a line in service

**Found by** an independent test of the transmission fixes. An open tie breaker of 100 A gave the only line to a bus a rating of 38 MVA,
and 60 MW at that bus was infeasible. A line behind an open breaker of 3,000 A and an open bypass of 100 A returned at 38 MVA.

**Cause.** A switch's limit went to the only terminal on either of its sides, whether or not the switch could carry that terminal's flow.

**Fix.** The limit of a switch that carries no flow, because it is open or nothing is connected behind it, goes only to equipment that would
return to service across it. Of parallel paths, the one with the highest stated limit counts. A path without any limit does not
replace one with a limit, since an operator might close either.

**Check.** Of 26 archives of the conformity and ReliCapGrid models in PowSyBl's repository, with their load responses removed, the same 22
import before and after, with the same ratings, converter ranges and elements that can return.

**Test.** `tests/formats/powsybl/test_cgmes_limits.py`: the tests of open switches.
