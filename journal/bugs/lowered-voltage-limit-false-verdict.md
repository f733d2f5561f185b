# Lowering a converter bus's voltage limit made a case `infeasible`

**Found by** an independent test of the [fix of `IMAX`](vsc-exceeds-imax.md), before any release.

**Symptom.** With `voltage_min_pu` lowered from 0.95 to 0.8, a converter lost its range of Q although its bus ran at 1.02 pu. Compensators did too.

**Cause.** The limit was evaluated at the voltage limit, not at the solved voltage. 09ab128 did so for the model's limit.

**Failed attempts.** A failed case was solved again with the model's limits at those buses, and then at the buses that a relaxation selected.
Independent tests broke both: one device can need a low voltage and a wide range at once, and a voltage-dependent load makes the relaxation prefer a low voltage.
Exports and `limits.parquet` also showed the restored limit.

**Fix.** The solver has a group of rows that are separable quadratics in a device's Q and its bus's voltage. Eliminating Q changes only that bus's block.
The release check, the oracle, the balance of unloaded islands and N-1 screening have the constraint too. The further solves are deleted.

- A converter's row is its squared current. The bound `sqrt((I V)² - P²)` is undefined at an iterate's low voltage, and has an infinite slope where it is 0.
- A row that the bounds imply is omitted, as is a bound that a row implies. Otherwise prices at `voltage_max_pu` are not unique.
- N-1 screening needs that square root. A slope over a fixed 0.01 pu cycled at a fully loaded converter, so the slope is the secant over the last step.

**Check.** Of 2,237 random networks of 12 to 118 buses with such devices, on four power bases, 1,629 are solved and verified, in a median of 11 iterations.
Ipopt solves none of the others: 607 are `infeasible`, and one has no verdict. Where both solve a case, the costs agree within 2e-6 in all but six.
With 300 compensators and 30 DC lines, PGLib cases of up to 13,659 buses take at most two more iterations.

**Cost.** Results of grids with these devices change, because the devices have more Q above their lowest voltage. Ten N-1 power flows of 14,200 on such networks,
many with a fully loaded converter, converge with constant limits but not now. Some are a voltage collapse; the others alternate between control modes.

**Test.** `tests/formats/raw/test_converter_relaxed_voltage.py` and `test_two_compensators.py`; the network variant `voltage_dependent_limits`, for Ipopt and prices.
