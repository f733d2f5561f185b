# A forecast could not energise an ungrounded single-phase secondary

**Found by** an independent test of the fixes for switching. b9ffad89 published it.

**Symptom.** Closing the switch before a 480 V transformer with an ungrounded secondary was refused as leaving a node without
supply.

**Cause.** Only stray admittances set that secondary's voltages to ground. The engine gave one end over 0.7 pu, and the switched
state's own solution 0.67 and 0.34 pu, so it found no phase.

**Fix.** In a floating section of two conductors, the higher end of a two-node bus is a phase if the voltage between the ends is
one. Neither
end counts as open. Centring such coils was not tried further, because it would change the voltage bases of stored models.

**Test.** `test_ungrounded_single_phase_secondary_has_the_limits_of_an_import` in `tests/local/test_switched_circuits.py`.
