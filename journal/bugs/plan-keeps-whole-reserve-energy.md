# A plan kept the energy for a battery's whole reserve award, or for none of it

**Found by** a comparison with a mixed-integer model, and listed as a known issue: up to 1.8% of the cost, and a doubled price.

**Cause.** The two restricted runs had floors for the first run's awards, or only the awards that its energy permitted. The second left a shortfall if the other units could not hold all the reserve.

**Fix.** If it does, a third run has floors for that shortfall. The comparison with the mixed-integer model was not repeated. A battery still does not weigh its energy against another unit's dearer reserve MW by MW.

**Test.** `test_battery_keeps_only_the_energy_that_other_reserve_cannot_replace`, formerly an expected failure.
