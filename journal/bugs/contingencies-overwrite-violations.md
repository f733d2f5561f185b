# A screening overwrote a result's violations

**Found by** an independent test of the clients.

**Symptom.** `contingencies --output` replaced a degraded result's `violations.parquet`. In the other order, the result deleted the screening's.

**Cause.** Two tables have one documented file name.

**Fix.** Each command refuses the other's directory. Renaming a file would have broken the programs that read it.

**Test.** `test_result_and_screening_refuse_each_others_directory` in `tests/service/test_command_outputs.py`.
