# A replaced control changed a DER's limit

**Found by** an independent test of feeder models.

**Symptom.** With `ExpControl PreferQ=yes`, 2,694 of 3,000 free kW were published. A `StorageController`'s default `%Reserve` of
25 replaced a unit's stated 10.

**Cause.** Both controls overwrite a property of their DERs, which the import read afterwards.

**Fix.** `run_command` restores `%Pmpp` and `%Reserve` after each `Solve` and each edit of a `StorageController`. A reserve that a
controller states still applies. The exported script sets the reserve too.

**Cost.** A stored model does not show whether it is affected, and must be added again.

**Test.** `test_exp_control_does_not_cap_a_pv_system` and `test_only_a_stated_reserve_of_a_storage_controller_applies`.
