# The outage of a CGMES branch kept the load behind its breaker

**Found by** an independent test of the [fix for reactors](cgmes-outage-keeps-shunts.md).

**Symptom.** A load or station supply between a line and its breaker was still served at the busbar after the line's outage, also in N-1 screening.

**Cause.** Closed switches join the nodes to one bus, which stored only its total load.

**Fix.** Each branch records its part of its buses' loads. A forecast's `scale` scales it, and an outage removes it with a warning. A stated `p_mw` or
`q_mvar` is what the bus serves with that forecast's outages, so nothing is subtracted from it. For screening, the part keeps its share of a stated total.

A source at such a node stops with the branch. The nodes between its disconnector and its breaker count too.

**Failed attempts.** The first version removed the load but kept a source beside it, which a second independent test found. It also dropped 93 MW of the
CGMES 3 MicroGrid, whose `NL-_Busbar_1` has no `BusbarSection`. A node now counts as a bay only if its bus has one elsewhere.
That test also found that screening gave a disconnected load a share of a stated total, and reported a consuming equivalent as negative lost generation.

**Rejected.** Counting a radial load as its transformer's would turn the documented refusal of an island without a generator into a warning.

**Refuted.** Three differences from pypowsybl's load flow did not repeat with all setpoints copied and no stale voltages. N-1 voltages of `IEEE_57_bus.raw` agree
within 3e-5 pu in 62 outages; the checker had left a generator with Q limits of 0 at its stored 129 Mvar. The 35 feasible outages of two assembled MicroGrid models agree within 4e-4 pu and 0.1 MW.

**Cost.** A stored model needs `grid add`.

**Test.** `tests/formats/powsybl/test_cgmes_line_reactors.py` and `test_cgmes_lost_load.py`.
