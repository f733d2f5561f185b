# N-1 screening understated lost load beside the outage of a half-open line

**Found by** an independent test of the fix for lost load.

**Symptom.** Two lines each had 100 MW on their side of a bus's breakers. The forecast took out the one that the model has open at its far end, and
stated 100 MW for the bus. The outage of the other had a `lost_load_mw` of 50.

**Cause.** The stated load was divided among all lines but those that the model has in service and the forecast does not.

**Fix.** A stated outage excludes a line too.

**Test.** `tests/formats/powsybl/test_cgmes_half_open_lost_load.py`.
