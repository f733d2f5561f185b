# A neutral reactor's stated rating was dropped

**Found by** a review of the importer.

**Symptom.** A neutral reactor was published at about 2.5 times its `normamps`.

**Cause.** Any element with a grounded conductor counted as a shunt, which has no rating.

**Fix.** A wye reactor's stated `normamps` applies whether or not it is grounded.

**Cost.** A feeder that overloads such a reactor becomes infeasible. A stored model must be added again.

**Test.** `test_neutral_reactor_has_its_stated_rating`.
