# The exported script missed Windows-1252 names

**Found by** an independent test of feeder models.

**Symptom.** The engine silently skipped the edits of accented elements: a PV system gave 900 instead of 270 kW.

**Cause.** The script was UTF-8 and in lower case, whereas the engine compares bytes and folds only UTF-8.

**Fix.** The model stores the bytes of each such name, and the script uses them. Python callers get them as surrogate escapes. An
ASCII script with `BatchEdit` patterns was rejected, because `Open` and `bus1` take no pattern.

**Cost.** The script of such a model is not UTF-8. A stored model must be added again.

**Test.** `test_script_names_the_elements_and_buses_of_the_model`.
