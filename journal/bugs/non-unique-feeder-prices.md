# Feeder prices that are not unique were published as numbers

**Found by** a review of the documented limitations.

**Symptom.** A voltage limit at a load's `vminpu`, and an idle DER between two redundant limits, had one value from an
interval: for the DER, 102.6 $/MWh between one-sided derivatives of 96.7 and 108.6.

**Cause.** Only limits on the same phasor were recognized as redundant.

**Fix.** The width of a load's subgradient on its edge is computed from its multiplier, and a limit on the same phasor is
null if that exceeds 1% of its price. An idle DER at a node of a shared limit is null; that includes one at either outer end,
whose price is unique.

A limit that coincides with a DER's own bound needs [another test](limit-at-a-der-bound.md).

**Test.** `tests/local/test_feeder_prices.py`.
