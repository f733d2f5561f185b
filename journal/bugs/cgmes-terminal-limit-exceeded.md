# CGMES limits on injections and DC terminals were exceeded without a warning

**Found by** an independent review of the fixes for transmission models.

**Symptom.** `bus.*` with a scale of 1.5 took a load to 450 MW through a terminal of 350 MVA. An HVDC schedule could exceed
any limit on its DC side.

**Cause.** An injection's limit was compared only with the model's own values, and then discarded. Limits on DC terminals were not read.

**Fix.** The model keeps the limits of loads and generators. A forecast that must exceed one is refused, and a generator's available
power is reduced to it. No forecast changes a DC schedule, so the import compares that with the limits of the DC terminals that it passes.

**Cost.** A generator's limit in MVA or A reduces P by enough for its whole range of Q, since the solver has no circular limit. A bus's `p_mw`
does not say how several loads divide it, so it is compared only with the sum of their limits. A conductor of two poles is
compared with each pole's current.

**Test.** `tests/formats/powsybl/test_cgmes_terminal_limits.py`.
