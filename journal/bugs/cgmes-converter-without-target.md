# A CGMES converter without its unused target was refused or misread

**Found by** an independent test of the importers, by reading, and then by omitting each SSH property in turn.

**Symptom.** CGMES 3 lets a converter omit `targetUdc`, but the import refused that. Without `targetPpcc`, a line-commutated inverter silently got
a power factor of 0.8 instead of 0.6. A line of 80 MW under the control of its current was read as 0 MW.

**Cause.** pypowsybl [skips an SSH entry](cgmes-incomplete-steady-state.md) that lacks either target, and takes the schedule only from `targetPpcc`.

**Fix.** It gets 0 for an omitted target, as CGMES 2.4 writes, and the stated `p` of a converter that controls the current.
A second test showed that this `p` can be a starting value, so one that contradicts `targetIdc` is refused.
Any other line that delivers power although neither end has a target of power is refused by name.

**Cost.** Such a line needs its `targetPpcc`. A stored model does not show the misreading, and needs `grid add`.

An independent test found that the check of `targetIdc` used the larger `targetUdc` of both ends, even an unused one, and so refused a consistent line.
It now uses that of the end that controls the voltage.

**Test.** The last two tests in `tests/formats/powsybl/test_cgmes_steady_state.py`, and `test_cgmes_dc_current_control.py`.
