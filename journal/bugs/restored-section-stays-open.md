# A branch with status 1 stayed open when a forecast energised its island

**Found by** an independent test of transmission models.

**Symptom.** A line of three sections carried 0 MW instead of 75 after a forecast closed the two open ones.

**Cause.** The import overwrote `in_service` of every element in a dead island or at a type 4 bus, so the file's statuses
were lost.

**Fix.** A network with a de-energised bus keeps them in `statuses`, and each forecast derives its flags from those. Table
versions 1 and 2 ignore them, so stored cases replay unchanged. An earlier model has no statuses, so a forecast is refused if
it energises a branch or DC line whose status is unknown. Whether a bus of such a model had type 4 cannot be told, so the
generators at it, and its branches to energised buses, stay out until named, as was documented.

**Test.** `test_elements_with_status_1_return_with_their_buses` and the four tests after it in `tests/local/test_islands.py`.
