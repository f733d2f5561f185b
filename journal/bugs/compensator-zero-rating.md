# A CGMES compensator with a rating of 0 had unlimited Q

**Found by** an independent test of the models.

**Symptom.** With a `capacitiveRating` or `inductiveRating` of 0, Q had no limit on that side. One result used 210 Mvar.

**Cause.** The ratings are reactances, and pypowsybl imports 0 ohm as the largest susceptance. PowSyBl's own export, however,
writes 0 for a susceptance of 0.

**Fix.** A stated rating of 0 is a susceptance of 0. A stored model needs `grid add`. An absent rating is still left to pypowsybl.

**Test.** `tests/formats/powsybl/test_cgmes_compensators.py`.

**A refuted lead of the same test.** In two random RAW grids, its power flow had reached other voltages after an outage than N-1
screening. The screening's voltages satisfy its equations within 5e-5 Mvar, and a solve of those equations from the state before
the outage gives the same voltages to four decimals.
