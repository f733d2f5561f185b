# An ungrounded secondary at its resonance fails the release check (open)

**Found by** an independent test of the solver. 09ab128 fails too.

**Symptom.** The only paths to ground of an open-delta secondary are a line's zero-sequence capacitance and the default `ppm_antifloat`. At `c0=1.7` nF,
17 of 20 forecasts end as `release check failed`, with a `power_flow_voltage` error of up to 1.2·10⁻⁵ pu. At 1.65 and 1.72 nF the import refuses the model.
At 1.6 nF, or with `ppm_antifloat=2`, all are published. Nothing wrong is published.

**Cause.** The two admittances cancel, so the section is at 18 pu to ground, and that voltage is almost singular. The error is rounding: the solver's residual is 1e-15,
and the release check's own estimate of what rounding leaves undetermined is 4.4·10⁻⁶ pu.

**Not fixed.** Three further Newton steps left errors of 5.8 to 8.3·10⁻⁶ pu. Only a wider tolerance would pass, and it would publish voltages that are not right to 10⁻⁶ pu.

**Test.** A strict expected failure in `tests/solver/test_known_convergence.py`.
