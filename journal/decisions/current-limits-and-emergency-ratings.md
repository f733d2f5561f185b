# Limits in amperes, limits with a direction, and emergency ratings

**Symptom.** A line with a limit of 300 A carried 315.8 A at 0.95 pu. A `low` limit of -50 MW also limited the forward flow to 50 MW.

**Cause.** The import converted every limit to one rating in MVA at nominal voltage, and took the magnitude of a `low` one.

**Fix.** A branch has a limit on the current at each end beside its MVA, and both have emergency values. Converting at the lowest voltage
was rejected: it gives up 18% of a line at 1.1 pu, and a forecast can lower that voltage. Results keep one `apparent_power_max` row for each
branch, whose bound is the MVA at the solved voltage, so programs that read it keep working.

| Limit in amperes | Treatment | Cost |
|---|---|---|
| Of a branch, a converter, or equipment in series with a branch | A row of the solver | None for a branch. A converter also keeps the range that it has at 1 pu |
| Of a load or shunt | A bound on the bus's voltage | None for the loads' total below 1 pu; a forecast beyond the limit at 1 pu is still refused |
| Of another generator | The lowest voltage rises to what its whole range needs, or its range narrows if the bus cannot reach that | The bound also applies at a low output. Narrowing first would cost at least a tenth of a fully rated unit's power at 0.9 pu. The exact limit needs a row in P, Q and V |

A limit on one direction of a flow needs a signed row that the solver lacks, so it is refused unless the other direction is bounded as tightly.
No public conformity model has one: all of their flow limits have the direction `absoluteValue`.

A temporary limit below 300 s is no emergency rating, since a setpoint lasts five minutes. A derating leaves B and C, even where they
repeat A: otherwise derating a branch to relieve it before an outage also tightens its limit after the outage.

**Tests.** `tests/formats/powsybl/test_cgmes_limit_kinds.py` and `tests/results/test_branch_ratings.py`.
