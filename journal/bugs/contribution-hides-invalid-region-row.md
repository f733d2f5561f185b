# A contribution hid the region's invalid cell

**Found by** an independent test of the clients.

**Symptom.** The forecast got 202, and failed on its own table after an exclusion.

**Cause.** Only the merged table was validated.

**Fix.** The gateway validates the region's own table during the merge.

**Test.** `test_regions_invalid_cell_is_refused_although_a_contribution_replaces_it`.

**Cost.** One more parse in the gateway, beside the merge.
