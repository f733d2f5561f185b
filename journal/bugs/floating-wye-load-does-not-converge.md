# A wye load on a floating neutral left the whole grid without a result

**Found by** an independent review of feeder models.

**Symptom.** A load of 90 kW with the default `conn=wye` behind a delta winding gave `did not converge` after 292 iterations.

**Cause.** At constant power, the balance of the neutral's current has a double root, which any unbalance splits into two. The engine's
iteration converges to neither: it moves the neutral until a phase leaves the load's band, as to 1.022, 0.946 and 1.019 pu. Of nine such
unbalanced feeders, three failed to import, four were published 0.04 to 0.3 pu from the engine's replay, and two agreed with it.

**Fix.** The import refuses such a load by name, as it does a DER. The same load on a balanced feeder, and one of constant current or
impedance, replays within 1e-7 pu and only gets a warning.

**Rejected.** Reading the load as a delta always has a solution, but 0.05 pu from that of the engine.

**Cost.** Such a model must set `conn=delta`, including the two that agreed. [A later fix](floating-neutral-not-reproduced.md) covers a balanced feeder that a
forecast unbalances, single-phase loads, and a load of model 4, whose replay was 0.035 pu off in one of four cases.

**Test.** `test_constant_power_load_on_a_floating_neutral_of_an_unbalanced_feeder_is_refused` and the test after it in
`tests/formats/opendss/test_floating_neutrals.py`.
