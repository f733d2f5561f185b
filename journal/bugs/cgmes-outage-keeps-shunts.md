# The outage of a CGMES branch kept its charging or its reactor

**Found by** an independent test of the importers, against pypowsybl's load flow.

**Symptom.** `in_service=false` had no effect on a line with one open breaker, so a generator needed 115 Mvar instead of the published -7. After the
outage of a line, its reactor stayed on the busbar, which was published at 1.095 pu instead of 1.116. With the breaker beside that reactor open,
`in_service=true` was accepted without effect.

**Cause.** Both admittances were added to the bus's shunt, without a link to the branch. A section with a line and its reactor counted as a bus, so
the line was already in service.

**Fix.** Each branch records its part of its buses' shunts, and an outage in a forecast or in N-1 screening removes it. The return of a branch or
generator that shares its side of the open switches with a reactor or station supply is refused by name.

**Rejected.** As the branch's own end shunt, the reactor would count in its flow. The rating is that of the line's terminal, which could then be exceeded.

**Cost.** A stored model lacks the link, and needs `grid add`. Such an element must be returned to service in the model.

**Loads** had [the same defect](cgmes-outage-keeps-load.md).

**Test.** `test_cgmes_half_open_outage.py` and `test_cgmes_line_reactors.py` in `tests/formats/powsybl`.
