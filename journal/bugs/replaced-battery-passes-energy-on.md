# An empty battery inherited the energy of its replaced neighbour

**Found by** an independent test of the fix of a changed capacity.

**Symptom.** Of two batteries with equal limits at a bus, one was replaced. The other, which was empty, got 33 MWh and discharged
20 MW.

**Cause.** Capacities separated such batteries only if one version's set contained the other's. Otherwise the order decided.

**Fix.** A capacity within 10% of a previous one counts as that one. The order decides only if it gives such pairs. A battery
whose match is ambiguous needs `stored_kwh`; before, it silently got the model's energy.

**Failed attempts.** Always matching by capacity reset the energy of a battery that had faded. Containment, the second rule, gave
this bug.

**Test.** `test_capacity_separates_equal_batteries_in_a_new_model` and
`test_energy_must_be_stated_if_capacities_and_costs_give_different_matches`.
