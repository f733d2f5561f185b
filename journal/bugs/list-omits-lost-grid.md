# The list of grids omitted a grid that etcd had lost altogether

**Found by** an independent test of the operator's commands.

**Symptom.** Its requests got 503, but `tdopf grid list` was empty, and `acknowledge-loss` named no remedy.

**Cause.** The list had one entry for each readable record.

**Fix.** It also has one for each other name with an error. Earlier clients require a model, so that has the number 0. `acknowledge-loss` names the commands that apply.

**Cost.** None.

**Test.** `test_list_of_grids_shows_a_grid_that_etcd_has_lost` in `tests/service/test_grid_incarnations.py`.
