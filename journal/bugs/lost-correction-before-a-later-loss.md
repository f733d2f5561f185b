# A later lost publication hid a lost correction

**Found by** reading the [fix for a lost correction](acknowledged-loss-serves-replaced-setpoints.md); reproduced by rolling back the grid's keys.

**Symptom.** After `acknowledge-loss`, a bare forecast time gave the replaced setpoints if a later forecast was lost with the correction, or
in a second loss.

**Cause.** The only evidence was the time of the newest lost publication, and each acknowledgement overwrote it in `lost_until`.

**Fix.** The storage nodes also record the time of each grid's newest correction, before a client sees it. If that follows the last remaining
result, the acknowledgement appends the range between the two to the grid's record, and the forecast times in it give 404. A storage node keeps
only the highest entry of each counter, so the marks do not grow with the corrections.

**Rejected.** A mark for each correction would be exact, but every process reads all marks every 2 s. Refusing the range without a counter would
make the last remaining result unreadable by time after every loss.

**Cost.** One more small write per correction. A forecast in the range gives 404 even if only a later one was corrected; `TIME-r0` reads it.

**Tests.** `test_forecast_time_of_a_lost_correction_names_no_case` and the two after it, in `tests/cluster/catalog/test_metadata_loss.py`.
