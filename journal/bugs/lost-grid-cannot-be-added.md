# Adding a grid that etcd had lost got 503 after a collection

**Found by** an independent test of the operator's commands.

**Cause.** A process's first commit [after the start of a collection](collection-between-renewal-and-commit.md) fails. `create_grid` left the
repetition to its caller, whose read of the missing grid reported the loss instead.

**Fix.** `create_grid` repeats the commit until the grid exists.

**Test.** `test_lost_grid_is_added_after_the_start_of_a_collection` in `tests/cluster/catalog/test_metadata_loss.py`.
