# One feeder's overvoltage sheds more of its neighbours' load than its own

**Open.** Found by an independent test of the [de-energisation of feeders](../decisions/local-trouble.md). b9ffad89 has it too.

**Symptom.** Under `[shortage]`, a feeder of 0.3 MW with its regulator at 1.1 holds its bus at 0.955 pu. A healthy feeder of 3 MW at that bus sheds 2.24 MW, for 23,134 $/h in total.
De-energising the first would cost 3,806 $/h, and does happen if its limit is tighter. On `case30_ieee`, one such feeder shed 132 MW at 21 buses. The warning names only the feeders that shed.

**Cause.** A feeder is de-energised only after a failed run, with a certificate that no shedding helps it. One that is feasible at any cost to the others is never a candidate.

**Not attempted.** A fix needs a further run without the feeders whose voltage gradients oppose those of the shedding ones, and a comparison of the costs.
A feeder's saved solution cannot yet be restored across a change of its circuit, which a rejected run would need. The documented rule for de-energisation would change too.

**Test.** An expected failure in `tests/solver/test_neighbour_feeders.py`.
