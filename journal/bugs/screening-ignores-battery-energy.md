# Screening took power from an empty battery

**Found by** an independent review of the design.

**Symptom.** `--contingencies` and a cluster's report missed a deficit of 50 MW that a study of the same table listed.

**Cause.** Both read the forecast without its initial state and the energy limits, which only `create_case` applied.

**Fix.** `results/case_forecast.py` defines a case once, for the solve, `tdopf verify`, screening, derived tables and
exports.

**Cost.** A gateway now resolves a result's initial state for its first export or derived table.

**Test.** `test_screening_takes_no_power_from_an_empty_battery` in `tests/local/test_transmission_batteries.py`.
