# An unstable power flow within the voltage limits was published

**Found by** a search for an input of an open case of [the stability check](unstable-power-flow-published.md).

**Symptom.** Behind a line of 20 Ω at 12.47 kV, a PV system was dispatched to 8 MW at 1.05 pu and 61 degrees. That is the lower root of its power flow.
So was a load of 5.6 MW beside a capacitor of 3 Mvar. The engine reproduces no such result.

**Cause.** Reactive support raises the nose of the PV curve above 1 pu, and the check examined only feeders with a load below 0.85 pu.

**Fix.** The pivots of every feeder are examined; the check's Newton step has them already. A negative one counts if a load is below 0.85 pu, or if 1% more
voltage at the source lowers that of a load or DER or raises it by over 2%.

**Check.** Of 583 random feeders, about a third were near their loadability limit, and the others had floating neutrals, ungrounded secondaries or series capacitors.
Four results are newly refused, and the engine reproduced none of them. Every result that it reproduced is still published.

| Rejected | Why |
|---|---|
| Any negative pivot | Over 40 of the right results have one |
| Only a voltage that falls | It missed an unbalanced root, whose voltages rose by 4% to 14% |

**Cost.** One more factorization for a feeder with a negative pivot.

**Derating.** The solver has no limit on stability, so such a case at first had no result. A feeder now [derates itself](../../docs/design/feeder-decisions.md#unstable-power-flows).
Exports of 8 to 11 MW are published in 16 to 75 iterations, with or without emergency limits and `[shortage]`.

**Open.** The compensated load was published in 3 of 4 cases with both tables, and in none with `[shortage]` alone. There the derated run fails, probably because its stable power flow
is above the voltage limit, and the diagnosis finds the unstable point again. Without `[shortage]`, nothing can be derated, and the release check names the load.

**Test.** `tests/solver/test_unstable_power_flow.py`, and an expected failure in `test_known_verdicts.py`.
