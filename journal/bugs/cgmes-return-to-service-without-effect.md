# `in_service=true` had no effect behind an open CGMES switch

**Found by** an independent test of the transmission formats. A line with both breakers open carried 0 MW after a forecast closed it, and the
setpoints were those of another topology.

**Cause.** Behind an open switch, pypowsybl gives a terminal a bus of its own, so the forecast closed the line between two such buses.

**Fix.** `powsybl/topology.py` has the archive's nodes and switches. A terminal that is alone behind open switches is out of
service at the bus beyond them. If there is no such bus, or several, the element has `is_locked_out`, and a forecast that returns
it is refused. A step-up transformer stays in service behind an open generator breaker, so that its generator has a bus.

pypowsybl also has no bus at a node whose other terminals are all open, so the load or branch there stayed disconnected when
its neighbour returned. It now keeps its connection.

**Test.** `tests/formats/powsybl/test_cgmes_topology.py`, with node-breaker and bus-branch models.
