# The stability check refused a right result

**Found by** an independent test of the solver. 09ab128 publishes it.

**Symptom.** A lightly loaded feeder failed with `voltage_stability` if it had a balanced constant-power load on a floating neutral, and another load below 0.85 pu of its rating.

**Cause.** That neutral's pivot is singular, which gives the next one an arbitrary sign.

**Fix.** After a negative pivot, the Jacobian is factored again with the ports of floating neutrals as impedances, unless one of them is below 0.85 pu.
The check `floating_neutral` covers those ports. Ignoring every feeder with a small pivot was rejected, because each ungrounded secondary has one.

**Check.** Of [600 random feeders](unstable-power-flow-within-limits.md), 11 were refused. They are published now, and the engine reproduces them.

**Test.** `test_singular_pivot_of_a_balanced_floating_neutral_is_no_instability` in `tests/solver/test_unstable_power_flow.py`.
