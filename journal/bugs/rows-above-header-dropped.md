# Data rows above the header were ignored as titles

**Found by** an independent test of the clients.

**Symptom.** After `sort forecast.csv`, the rows of `branch` and `bus` precede the header `element`. The case was published without them
and without a warning.

**Cause.** Every line above the header counted as a title.

**Fix.** Every CSV table refuses a line above its header that fills the required columns, names an element if the table has them, and has
only numbers and Booleans as values.

**Rejected.** Reading those rows would apply a title that happens to fit, such as an example.

Two further tests found that counting cells and words refused titles such as `Version,3`, and dropped short data rows. A cost row is now one that
names a generator of the model, a feeder's row names a file, and a voltage level's row has a limit.

A third found that a misspelled generator made its row a title, and that `Version,2` was still refused above `bus_numbers` and voltage levels.
These three tables now compare the name with those of the model. One that resembles any is refused. Otherwise the line may be a title or a wrong
row, so it is ignored, and a warning quotes it. So is a line whose element has an unknown class.

**Cost.** `bus_numbers` is parsed again once the model's names are known.

**Test.** `test_data_row_above_the_header_is_refused` in `tests/formats/tables/test_table.py`, and `test_title_rows.py`.
