# A CGMES branch with two limit sets had no rating

**Found by** an independent test of the transmission formats. A line with one set for its permanent limit of 114 MVA and one for a
temporary limit was published at 303 MVA. The release check reads the same import, so it passed.

**Cause.** The importer read pypowsybl's selected limit group, and pypowsybl selects none if a terminal has several. It also
invents a permanent limit from a temporary one, and omits voltage limits that it cannot assign to a voltage level.

**Fix.** `powsybl/limits.py` reads flow and voltage limits from the archive. The rating is the lowest permanent limit of all sets.

**Check.** 23 archives of the CGMES conformity and ReliCapGrid models in PowSyBl's repository, and 95 of its modified or
smaller models, were imported before and after the changes to this importer, with their load responses removed. No conformity or
ReliCapGrid archive that was imported before is refused, and none of those has another rating or voltage limit. One modified model is
now refused, because its TP and SSH profiles disagree on whether a terminal is connected.

**Cost.** All these changes raise the CPU time to import a generated node-breaker model of 1,562 buses, 3,000 breakers and 3,000
limits from 2.7 to 3.4 s (one run each).

**Test.** `tests/formats/powsybl/test_cgmes_limits.py`.
