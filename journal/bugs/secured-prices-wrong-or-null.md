# Secured prices were wrong or null

**Found by** an independent test of N-1 security, with finite differences.

**Symptom.** A six-bus network had 81 $/MWh instead of 37 at one bus, and null at three. `security_limits` could be empty although security added 15% to the cost. A stressed case was 7.9% off beside a kink.
On large networks, the proximal term moved the median bus's price by up to 17%.

**Cause.** A row's "exact" gradient omitted terms below 0.001, which included the effect of the voltage level. Every step along it raised the cost, so the descent raised its proximal term until that absorbed the multipliers.

**Fix.** Small networks keep those terms, and any remaining proximal term is removed in [a further run](../decisions/secured-prices.md).

**Tests.** `tests/solver/test_secured_prices.py`, `test_prices_do_not_depend_on_the_proximal_term`. `benchmarks.security prices` is the sweep.

**Cost.** The decision has it.
