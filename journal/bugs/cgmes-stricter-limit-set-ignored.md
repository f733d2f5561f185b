# Rating C came from the less strict of two limit sets

**Found by** an independent test of the file formats.

**Symptom.** Sets with 120 MVA for 600 s and 200 MVA for 1,200 s gave `secure` at 200 MVA.

**Cause.** Sets were compared only at equal durations.

**Fix.** Each set with a permanent limit gives its own rating C, and the lowest holds. Sets without one count as a single set,
because some exporters write each limit in a set of its own; judging those separately would have made C equal B.

**Test.** `test_each_set_of_limits_is_honoured_by_itself` in `tests/formats/powsybl/test_cgmes_limit_kinds.py`.
