# A CGMES converter exceeded its limit with reactive power

**Found by** an independent test of the transmission fixes. A voltage-source converter with a limit of 12 MVA and a schedule of 10 MW was
published at 570 Mvar.

**Cause.** Only the scheduled active power was compared with the limit.

**Fix.** Active power is fixed, so the limit narrows the reactive range exactly. The fixed reactive power of a line-commutated converter
counts too: above the limit, that goes to a branch in series, or the model is refused.

**Test.** The two converter tests in `tests/formats/powsybl/test_cgmes_limits.py`.
