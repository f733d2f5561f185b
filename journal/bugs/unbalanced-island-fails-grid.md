# An island that could not balance failed the whole grid

**Found by** independent tests of N-1 security and of the file formats, in four forms.

**Symptom.** Under `[shortage]`, the main network got no setpoints if an island had an empty battery, a calm wind farm behind an
export-only DC line, a fixed DC export, or no solar power in a forecast without any `in_service` cell. Leads added a source below
the no-load losses, and a pump that its ramp kept consuming.

**Cause.** The reader looked only for a generator with `p_max_mw > 0`, before energy and ramps applied, across DC lines of any
direction, and only in tables with an outage.

**Fix.** `model/unbalanced_islands.py` has one rule, which `resolve_case_forecast` applies after every limit but a plan's. Bounds
on active power decide first. An island of up to 300 buses is then solved by itself, with sheddable load, and only the verdict
`infeasible` de-energises it. Testing at zero load alone would have de-energised an island whose minimum generation needs its
load. Advisory intervals use only the bounds.

**A failed attempt.** The first fix took the failure of a Levenberg-Marquardt search from a flat start as evidence. An independent
test of that fix showed healthy islands blacked out: `case179_goc` with 34 GW, and two buses with a phase shift of 150 degrees.
The seeded test had only one small topology.

**Open.** The transmission model does not know what a feeder can draw or deliver, so the island's solve leaves both free. Bounding
the draw at 0 de-energised an island that its feeder's generator could balance. If the whole case's verdict then lists a bus of an island with feeders,
`execute_case` solves it again without that island. The row `island.N` of the result's initial state records this, so that verification and
exports derive the same case from their inputs. Bounds on the feeders' draw in the stored index were rejected without a trial: losses make them unsound.
The verdict's time remains, which was not measured at full size. The main network is not the largest island by
buses: in two of the four reports, that was the dead one or a tie.

**Interfaces.** An independent test of that fix found that a violated interface still failed the grid, if its island had a feeder or if it also had a branch in the main network.
The island's own solve cannot judge either, and only the verdict's buses were read. Now the islands of a violated interface's branches count too. If it spans several besides the main network, all are de-energised.

**Test.** `tests/local/test_unbalanced_islands.py`. Its seeded test requires that every random island is published, and that the
solver alone fails on each one that is de-energised.
