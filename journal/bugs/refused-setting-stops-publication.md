# A misspelled setting failed every forecast

**Found by** an independent test of the operator's commands.

**Symptom.** `cluster apply` refused `coordinator.demotion_second`, but each later forecast ended as `failed`.

**Cause.** Nodes reread the operator's `cluster.toml` every second, without validating its settings.

**Fix.** Nodes read only [the supervisor's validated copy](refused-edit-is-distributed.md). The supervisor validates the
settings tables that a change alters, in a thread, because that imports the role's module.

**Test.** `test_edit_takes_effect_only_once_it_is_validated` in `tests/cluster/supervisor/test_supervisor.py`.
