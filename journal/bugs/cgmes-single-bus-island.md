# A generator that supplied its own node got 0 MW

**Found by** an independent test of the importers.

**Symptom.** A generator and 40 MW of load at a node without a `BusbarSection`, behind an open breaker, were out of service. With a busbar, it ran at 40 MW.

**Cause.** pypowsybl has no bus at such a node, and the importer took each one out of service.

**Fix.** The node is in service if its generators' schedules are above 0 and below twice its load, and their ranges cover it.

**Failed attempt.** Judging only by the ranges started a stopped wind farm for its auxiliary load, so its forecast of 0 MW made the grid infeasible.
A second independent test found that. The first test's machine was also scheduled at 0 MW, and stays out of service unless it is given 40 MW.

**Rejected.** Energising every such node: a stopped plant whose station supply is below its minimum output would make the whole grid infeasible.

**Cost.** A forecast that stops this generator must also remove the load, as in any island.

**Test.** `tests/formats/powsybl/test_cgmes_single_bus_island.py`.

A further independent test found that such an island was still switched off, without a warning, if its consumer was an `EquivalentInjection`,
whose schedule cancelled the generator's. A negative schedule now counts as consumption.

The schedule first had to be within 10% of the load, which switched off a machine scheduled at 35 MW for 40 MW. A machine at 0 MW is stopped in the model,
so it stays out of service, with a warning, until a forecast gives it `in_service`. Another independent test found that this warning omitted consuming equivalents.
