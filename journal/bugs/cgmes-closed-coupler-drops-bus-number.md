# Closing a CGMES bus coupler removed a listed bus number

**Found by** an independent test of the importers.

**Symptom.** Once a snapshot joined the busbars 2 and 3, a feeder or a forecast row at bus 3 was refused as unknown. Without that row,
`bus.2` silently replaced the load of both.

**Cause.** The import kept only the lowest number.

**Fix.** The model stores the joined numbers. Feeders attach to the joined bus, and a forecast's rows are combined. Rows that do not
determine the total are refused, naming the buses. A second test found that one bus's voltage limit hid that of `bus.*` for the other;
now a bus without its own limit contributes that one, or the model's.

**Rejected.** Keeping each busbar's share of the load: in a ring or breaker-and-a-half station, a load belongs to neither. Reading the
lowest number alone as the total, with a warning: that still dropped 100 MW.

**Cost.** A forecast that gives the total at the lowest number needs rows of 0 for the others, or `bus_numbers` must omit them.

**Test.** `tests/formats/powsybl/test_cgmes_merged_bus_numbers.py`.
