# A CGMES line with only temporary limits was unlimited

**Found by** an independent test of the file formats.

**Symptom.** A line with 300 A for 1,200 s and no permanent limit was published at 723 A.

**Cause.** Only limits of the kind `patl` reached rating A.

**Fix.** `add_implied_permanent_limits` adds a permanent copy of each temporary limit or tripping current that no permanent one
implies. It then takes the ordinary path, so it is also honoured or refused on switches, injections and DC terminals.

**Test.** `test_each_set_of_limits_is_honoured_by_itself` in `tests/formats/powsybl/test_cgmes_limit_kinds.py`. Two earlier tests
asserted that such a limit has no effect, and now assert that it holds.
