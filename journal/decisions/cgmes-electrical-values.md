# CGMES branches and shunts take their values from the archive

**Problem.** pypowsybl changes, without an error, what its own model cannot hold. It fixed a second tap changer at `normalStep` (0.946 pu
instead of 0.970), discarded a table with a gap (50 MW instead of 224 MW), replaced a step outside its range, and ignored `x21`. Its source
shows more: it rounds steps and sections, takes the magnitude of a negative count, omits a tap changer without a name, ignores `neutralU` and
the taps of a boundary transformer, and adds two windings' ohms without referring them to one voltage. The release check uses the same model.

| Option | Outcome |
|---|---|
| A check for each case | Two existed, and each new case was found only after a wrong result |
| Compute the values from the archive, and refuse a difference from pypowsybl's | Finds them all, but refuses valid models such as one with two tap changers |
| **Compute the values from the archive, and use them** | Chosen. The same code, and no difference can reach the model. The comparison with pypowsybl is a test |

**Measured.** Of 139 archives built from the conformity models, PowSyBl's variants of them and pypowsybl's examples, 94 imported at 7f6e97a7.
91 keep every branch and shunt value within 1e-9. One has deliberately faulty tables and is refused; one has a boundary transformer whose
2.1° now apply; and one has equivalent branches between two voltages, which now have a ratio instead of the equivalent shunts. The whole set
takes 51 s of CPU time, against 53 s, in one run each.

**Choices where CIM is open.** They follow pypowsybl, so that exchanged models keep their values: a table's deviations apply to the whole
transformer, `xMin` is used as stated, and a nonlinear shunt's points add. Refusing a `neutralU` far from `ratedU` rejected a test model that
states 120 kV on a 30 kV winding, so that is ignored with a warning. A branch with `x21` other than `x` has mutual admittances of different
magnitudes, which no ratio and shunts give, so it is refused.

**Test.** `tests/formats/powsybl/test_cgmes_electrical_values.py`.

**A lost test input.** The comparison with pypowsybl's power flow now needs an archive, and so has its IEEE 14-bus network in place of the 300-bus one. pypowsybl does not solve its own CGMES export of the
latter, from a flat start, a DC start or the solved state.
