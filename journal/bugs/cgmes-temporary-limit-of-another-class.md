# A temporary current limit lifted a permanent limit in MVA

**Found by** an independent test of the changed CGMES limits.

**Symptom.** One set with a permanent current of 100 MVA, a temporary one of 150 MVA and a permanent 110 MVA permitted 165 MW after an outage. With the last limit in its own set, it permitted 110 MW.

**Cause.** Any temporary limit replaced every permanent limit of its set. One in a set of its own replaced all those of the terminal.

**Fix.** It replaces those of its own class. Only if there are none does it replace the others, since it would otherwise have no meaning.

**Test.** `test_temporary_limit_replaces_the_permanent_limit_of_its_own_class`.
