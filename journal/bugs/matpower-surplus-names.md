# Surplus MATPOWER names went to the wrong rows

**Found by** an independent test of the clients.

**Symptom.** With two generators and four rows in `mpc.gen_name`, the second generator got the third name, without a warning.

**Cause.** Any multiple of the row count was taken for a cell array with several columns.

**Fix.** Such an array must also have that many rows. Otherwise its names are ignored with a warning, as for any other count.

**Test.** `tests/formats/matpower/test_names.py`.
