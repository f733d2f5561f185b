# A large deficit understated a second one, and hid a third

**Found by** an independent test of the solver's fixes. 09ab128 has it too.

**Symptom.** Deficits of 100, 30 and 5 MW behind ratings of 20, 200 and 50 MVA were listed as 99.5 and 20.5 MW.

**Cause.** The search with stiffer limits ran only if the limits' penalty was significant beside that of all imbalances together. The further search then
removed too little load, found the second deficit again, and stopped.

**Fix.** The comparison and the stiffness use the smallest listed imbalance. If that search fails, the earlier stiffness is tried. The list is now 99.99, 29.76 and 4.85 MW.

**Cost.** At most one more search per correction.

**Test.** `tests/solver/test_several_deficits.py`.

Beside an overloaded feeder, deficits were understated [for another reason](feeder-distorts-deficits.md).
