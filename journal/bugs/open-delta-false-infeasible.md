# An open delta with a grounded capacitor was called infeasible

**Found by** an independent test of the importers.

**Symptom.** The engine had the secondary of an open-wye, open-delta bank at 0.98 to 1.00 pu, but the case ended with
`node n4.1 is at 0.595074 pu`. The IEEE 4-node feeder with that bank also kept a base of 12.47 kV on its 4.16 kV buses.

**Cause.** Bases, phases and nominal voltages come from the engine's no-load solution, which omits shunt capacitors. Only stray
admittances then set the voltages to ground, here 1.99, 0.54 and 1.46 pu, which read as a corner-grounded delta. In a section without any
grounding, the same displacement made the star point of a capacitor or a load read as a phase.

**Fix.** `formats/opendss/no_load.py` solves again with the capacitors that alone ground a section, and with equal small
conductances on the windings of an ungrounded one. Other capacitors stay out, so that they neither raise the voltages nor feed an open conductor.

**Check.** In 672 combinations of banks, shunts and bases, a limited voltage of the engine's solution was over 6% from its nominal value,
or a limit was missing, in 231 before and in 12 after. Those 12 ground one phase of a wye winding, a real overvoltage.
Of 112 public entry files, 86 import, and only that IEEE feeder changed its bases or limits.

**Cost.** A stored model keeps its limits until `grid add`.

**Test.** `tests/formats/opendss/test_no_load.py`.
