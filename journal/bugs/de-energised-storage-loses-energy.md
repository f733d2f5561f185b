# De-energised storage lost its energy

**Found by** an independent review of the design.

**Symptom.** Behind an open line, 60 kWh became 27 in six hours, although the manual says that it is kept.

**Cause.** A result did not distinguish a disconnected unit from an idle one, which has an idling loss.

**Fix.** `ders.parquet` has the column `energised`, which the initial state carries. It also covers a unit or a feeder that is out
of service, and an islanded feeder.

**Test.** `test_storage_has_no_idling_loss_while_it_is_disconnected` in `tests/local/test_stored_energy.py`.
