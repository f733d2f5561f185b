# One voltage limit still excluded every operator, if its neighbour had contributed

**Found by** an independent test of the [first fix](voltage-window-excludes-all-operators.md). It was a regression.

**Symptom.** After three verdicts that named only two feeders, a third feeder's true outage was excluded too.

**Cause.** The first attempt excluded the neighbour's harmless rows. The second only readmitted them, so the third repeated the first, and reached the limit of selective exclusions.

**Fix.** A readmission also excludes the verdict's other feeders, unless the readmitted one fails by itself.

**Test.** `test_conflict_that_outlasts_an_exclusion_excludes_the_other_feeder`.

**Cost.** Such a case takes three attempts.
