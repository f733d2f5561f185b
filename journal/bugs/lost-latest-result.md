# A lost latest result failed every later case

**Found by** a review of the documented limits. Reproduced by pointing `latest` at a manifest that no node holds: every forecast failed
with `cannot read blob`, also in a grid without ramp limits, because the default movement costs read that result too. The only
remedy was to delete the grid.

**Cause.** The initial state had one source, and its loss was the case's failure.

**Fix.** A case whose origin is lost or expired starts without one if no limit depends on it: the grid has neither ramp limits nor
optimized devices, or the table states every `measured_p_mw` and `setting`. Its movement costs are then absent for one interval.
Any other case fails with a reason that names those columns. Dropping the limits silently would publish setpoints that the
equipment cannot reach.

**Test.** `tests/service/test_origins.py`.
