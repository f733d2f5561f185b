# An ungrounded secondary with a short cable was refused

**Found by** an independent test of the importer, on 7f6e97a7.

**Symptom.** A delta-delta secondary with cables of 1 m and 2 m "cannot be represented", or "does not converge".

**Cause.** Only `ppm_antifloat`, about 1e-7 S, fixes the section's voltage to ground, while a short line has 1e3 S. The engine's rounding error in that
voltage is their ratio times 1e-16, and the import compared voltages to ground with a tolerance of 1e-6 pu.

| Option | Outcome |
|---|---|
| Add that ratio to the tolerance | It has no upper bound, so it would also accept a wrong conversion of the section |
| Raise `ppm_antifloat` | Changes the user's model |
| **Subtract the mean difference of each group of nodes that float together** | Chosen. The groups come from the floating mode that changes no load's, DER's or limit's voltage |

The voltages between the section's nodes are still compared to 1e-6 pu, and the release check is unchanged.

**Test.** `tests/formats/opendss/test_floating_sections.py`, which also plants a wrong impedance in such a section.
