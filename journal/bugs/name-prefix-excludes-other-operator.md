# A problem of feeder `elm 2` excluded the rows of `elm`

**Found by** an independent test of the clients.

**Symptom.** The other operator's true outage was ignored.

**Cause.** A regular expression ended a name at the first space.

**Fix.** A failed solve has structured evidence. A table's problems are matched with the longest of the grid's feeder names.

**Test.** `test_feeders_are_found_in_reasons_and_in_problems`.
