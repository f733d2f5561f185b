# A back-fed delta load has no verdict

**Found by** an independent test of the importer's fixes. 09ab128 says `infeasible`.

**Symptom.** One conductor is open before a three-phase delta load of constant power. Without emergency limits, the case can end as `did not converge`. The reason
names the nodes at 0.5 pu, but blames a floating neutral. No power flow meets the limits, so no result is lost.

**Cause,** by reading. The open conductor floats like a neutral, and a [floating neutral prevents a verdict](verdict-ignores-unsearched-choices.md).

**Fix.** The ports of a three-phase delta load no longer withhold a verdict. The two at the open conductor carry one current and divide one line voltage, so no power flow
has both near 1 pu. The release check still tests that conductor's stability. Under `[shortage]`, the feeder is de-energised.

**Test.** `test_back_fed_delta_load_is_infeasible`.
