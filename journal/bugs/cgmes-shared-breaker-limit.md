# A returned line overloaded a shared CGMES breaker

**Found by** an independent test of the transmission fixes. A forecast returned a second line behind a breaker of 114 MVA, and the
result had 228 MW through it.

**Cause.** The limit went to the one line that the model connects there. Disconnected equipment behind the breaker was not considered.

**Fix.** The importer lists the branches and generators that can return only behind the switch. They cannot return if the sum of their
ratings and that of the connected equipment exceeds the limit.

**Cost.** Such a forecast is refused even if its flows would be within the limit: the switch's flow is not a variable of the solver.

**Test.** `test_line_cannot_return_behind_a_breaker_that_it_could_overload_with_another` in `tests/formats/powsybl/test_cgmes_limits.py`.
