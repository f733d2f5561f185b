# An empty battery inherited the energy of its replaced neighbour

**Found by** an independent test of the fix of a changed capacity.

**Symptom.** Of two batteries with equal limits at a bus, one was replaced. The other, which was empty, got 33 MWh and discharged
20 MW.

**Cause.** Capacities separated such batteries only if one version's set contained the other's. Otherwise the order decided.

**Fix.** Capacities are paired one to one, the closest first, unless all change in proportion. A battery whose costs and capacity
give different matches needs `stored_kwh`; before, it silently got the model's energy.

**Failed attempts.** Always matching by capacity reset the energy of a battery that had faded. Containment gave this bug. Giving
each battery the nearest previous capacity was not one to one, and a second independent test broke it in three ways. **Limit.**
Without names, some changes are undecidable, such as 40 and 42 MWh to 42 and 44 MWh, and a replacement inherits the energy of the
battery that it replaces.

A third test found that unequal fades exchanged two energies, so rows that each change by at most 10% keep their order too.

**Test.** `test_capacity_separates_equal_batteries_in_a_new_model`, `test_batteries_that_fade_keep_their_order` and
`test_energy_must_be_stated_if_capacities_and_costs_give_different_matches`.
