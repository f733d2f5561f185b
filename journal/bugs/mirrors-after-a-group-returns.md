# A grid stopped when a second storage group failed after the first had returned

**Found by** a fault audit, as a gap of 32 s during which health showed no missing mirror.

**Cause.** What was written while one group was away got its mirror only at the leader's next check, up to 30 s after that group's return, and
nothing told an operator to wait for it.

**Fix.** The leader checks each new model and result within a second, and repeats that every second until all have mirrors. Until then health
has a problem that names the grid. A lost latest result no longer keeps the model from being mirrored.

The copy still takes time: up to 5 s until the leader writes to the group again, and then the transfer. A blob that was written with one group has one
copy, so no design survives that group's loss before a second has received it. Such a loss is a second fault before the first is repaired.

**Test.** `test_health_reports_missing_mirrors_until_the_grid_survives_the_other_groups_loss`.
