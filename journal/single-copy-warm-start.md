# A new warm start has one copy (open)

**Found by** fault campaigns, and reproduced in simulation. Warm starts are copied after the publication, and that copy pauses for the next priority
forecast. A worker that is lost in between makes the solve start again from older warm starts. The result is verified like any other, but it is
late, and not bit-identical to a fault-free one.

**Not fixed.** A second copy must either precede the publication or delay the next forecast, so every forecast would pay for the transfer. Neither was built.

**Test.** `test_standby_continues_in_a_forecast_that_directly_follows_a_publication` is expected to fail.
