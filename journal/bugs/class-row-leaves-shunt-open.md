# `shunt.*,true` left a shunt out of service

**Found by** an independent test of the [refusal for a named bus](raw-shunt-cannot-return.md).

**Symptom.** The row had no effect and no warning. Beside any `shunt.*` row, so had one that named the bus.

**Cause.** A class row applies where it can, so it disabled every check of the shunts' rows.

**Fix.** A bus with an open shunt is refused whichever row gives it `true`, unless it has `q_mvar`. A stored table of version 4 or earlier is read as before, also on a new model.

**Cost.** A table with `shunt.*,true` needs a row for each such bus.

**Test.** `test_class_row_does_not_leave_an_open_shunt_out_of_service`.
