# A reversed DC schedule created power

**Found by** an independent test of the file formats.

**Symptom.** A fixed line with `loss1` 0.03, scheduled at -100 MW, took 97 MW and delivered 100 MW.

**Cause.** Only the import checked for negative losses. A fixed line accepts any schedule.

**Fix.** `check_dc_losses` applies the import's rule to each interval's lines in service. Tables of version 4 are read as before.

**Test.** `test_dc_schedule_with_negative_losses_is_refused_unless_the_table_is_stored` in
`tests/formats/forecast/test_number_forms.py`.
