# Price components depended on the reference bus

**Found by** an independent test of transmission models.

**Symptom.** With every generator at a Q limit, the congestion component of a bus was -0.019 or 0.053 $/MWh.

**Cause.** The reference bus held its voltage in an island without a regulated bus.

**Fix.** The lowest-numbered generator bus does. The largest voltage shadow price would not do: such an island may have no
binding voltage limit.

**Test.** `test_price_components_ignore_the_reference_without_a_regulated_bus` in `tests/results/test_derived_values.py`.
