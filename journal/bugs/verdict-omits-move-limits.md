# A verdict did not name the move limits

**Found by** the real day with 2,400 feeders and seed 71: [a cold start at the peak](../decisions/false-verdicts.md) is infeasible only because each tap may move four steps.

**Cause.** The bounds of a device are never soft, so they appear in no violation.

**Fix.** The reason names the devices that rest at their move limit and have further positions. It examines the feeders at fault and, if the transmission
network is a cause, the 20 feeders that resist its voltages most. It does not claim that a larger limit suffices, which would take another search with other
conditions. The fix was tested on one feeder, and seed 71 was not rerun.

**Cost.** One more request to at most 20 feeders in a diagnosis. **Test.** `tests/solver/test_verdicts.py`.
