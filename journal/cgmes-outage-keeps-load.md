# The outage of a CGMES branch kept the load behind its breaker

**Found by** an independent test of the [fix for reactors](cgmes-outage-keeps-shunts.md).

**Symptom.** A load or station supply between a line and its breaker was still served at the busbar after the line's outage, also in N-1 screening.

**Cause.** Closed switches join the nodes to one bus, which stored only its total load.

**Fix.** Each branch records its part of its buses' loads. A forecast's `scale` scales it, and an outage removes it with a warning. A stated `p_mw` or
`q_mvar` is what the bus serves with that forecast's outages, so nothing is subtracted from it. For screening, the part keeps its share of a stated total.

**Rejected.** Counting a radial load as its transformer's would turn the documented refusal of an island without a generator into a warning.

**Cost.** A stored model needs `grid add`.

**Test.** `tests/formats/powsybl/test_cgmes_line_reactors.py`.
