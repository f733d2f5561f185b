# `Equipment.inService` was ignored on units and DC equipment

**Found by** an independent test of the transmission formats. A unit out of service delivered 303 MW, and an open DC line carried 80 MW.

**Cause.** The flag was looked up only under the identifier of pypowsybl's element. It was also ignored for all equipment if it
was false for every line, which a model with one line meets by an ordinary outage.

**Fix.** A unit's flag applies to its machines. An HVDC line is out of service if its segment, a DC terminal, or the DC switches
between a segment and its converter are. The flag is ignored only if it leaves no load, line or transformer, and then only for the
classes in which it is never true.

That exception is for the Svedala conformity model, whose exporter tracks the flag only for machines and units. Its six flagged
machines are now out of service, although two have a schedule. ReliCapGrid's version of Svedala tracks every class, and flags six
machines with the same limits and schedules.

**Test.** `tests/formats/powsybl/test_cgmes_states.py`.
