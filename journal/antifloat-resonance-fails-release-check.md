# An ungrounded secondary at its resonance fails the release check (open)

**Found by** an independent test of the solver. 09ab128 fails too.

**Symptom.** The only paths to ground of an open-delta secondary are a line's zero-sequence capacitance and the default `ppm_antifloat`. At `c0=1.7` nF,
17 of 20 forecasts end as `release check failed`, with a `power_flow_voltage` error of up to 1.2·10⁻⁵ pu. At 1.65 and 1.72 nF the import refuses the model.
At 1.6 nF, or with `ppm_antifloat=2`, all are published. Nothing wrong is published.

**Cause,** inferred from those controls. The two admittances cancel, so the section's voltage to ground is almost singular and amplifies the solver's residual.

**Not fixed.** The release check could compare only the voltages between the nodes of a floating section. That would publish voltages to ground that
it has not checked, and it was not tried.

**Test.** A strict expected failure in `tests/solver/test_known_convergence.py`.
