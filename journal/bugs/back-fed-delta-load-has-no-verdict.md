# A back-fed delta load has no verdict (open)

**Found by** an independent test of the importer's fixes. 09ab128 says `infeasible`.

**Symptom.** One conductor is open before a three-phase delta load of constant power. Without emergency limits, the case can end as `did not converge`. The reason
names the nodes at 0.5 pu, but blames a floating neutral. No power flow meets the limits, so no result is lost.

**Cause,** by reading. The open conductor floats like a neutral, and a [floating neutral prevents a verdict](verdict-ignores-unsearched-choices.md).

**No fix was attempted.** The same mark makes the release check test that conductor's stability, so the model would need a second one. The rule stays, because
the wrong `infeasible` that it prevents is worse.

**Test.** A strict `xfail` in `tests/formats/opendss/test_known_issues.py`.
