# A closed CGMES switch of a less common class was read as open

**Found by** an independent test of the importers, in which a `Jumper` was refused, and a review of that refusal.

**Symptom.** A closed `DisconnectingCircuitBreaker`, `Fuse`, `Recloser` or `Sectionaliser`, or a `Jumper` in CGMES 2.4.15, was refused.
If a TP profile put both of its terminals at one topological node, it was read as open instead. With its breakers changed to
`DisconnectingCircuitBreaker`, ENTSO-E's MiniGrid had 0 of its 17 branches in service. An open `Cut` had no effect on its line.

**Cause.** pypowsybl does not import these classes. The check for omitted equipment exempts a switch within one topological node,
which has no effect only in a bus-branch model.

**Fix.** pypowsybl gets them as a `Switch`. An open `Cut` in a connected line is refused by name. MiniGrid now imports to the same
bytes with either class, and with fuses or jumpers.

**Test.** `tests/formats/powsybl/test_cgmes_switch_classes.py`.

**A closed `Cut`** within one topological node kept that exemption, as a review found, so equipment at its connectivity nodes lost its
connection without an error. Such a cut is now refused by name. Reading it would need its line split at the cut.
