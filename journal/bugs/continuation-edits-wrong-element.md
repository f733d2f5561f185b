# A continuation edited the wrong element

**Found by** an independent test of feeder models.

**Symptom.** After `Enable Load.plant`, `~ kw=1500` changed the load that was defined last: 3,651 kW was published where the
engine draws 4,478 kW.

**Cause.** The script reader followed only `New`, `Edit` and `Select`. The import's check runs the flattened script, so it could
not notice.

**Fix.** A probe of about 50 commands in the engine showed which change the active element. The reader follows `Enable`,
`Disable`, `Open`, `Close`, `?`, `Dump` and `BatchEdit`, and refuses a continuation after `Remove`, `Reconductor`, `Save` or a
`Dump` of everything.

A second comparison, of ten classes and about 55 commands, added `Set Mode`, `Reset` and `Sample`, which leave the last PV system or
storage unit active, and `Export ElemCurrents`, after which a continuation is refused.

**Cost.** A stored model does not show whether it is affected, and must be added again.

**Test.** `tests/formats/opendss/test_continuations.py`, against the engine on the original file.
