# A few MW of shed load turned the look-ahead off for the whole peak

**Found by** an independent test of the secure day at full size.

**Symptom.** From 18:35 on, every result had dropped its plan's terms. All batteries discharged at full power, and 19:15 shed 853 MW, against 58 MW before it. Each such forecast also had a second solve.

**Cause.** A battery was suspected of causing shed load in proportion to its price. With `[security]`, the priced excesses after outages raise most buses' prices to 1,000-3,000 $/MWh, so over a thousand batteries were suspects.
Any saving of 1% then dropped every offer. That the empty batteries caused the later shortage was inferred, and not isolated.

**Fix.** With `[security]`, storage counts for other load than its feeder's only at a bus price above the cap of the offers. Storage that could serve none keeps its offers when the generators' are dropped.

**Test.** `test_secured_case_keeps_the_offers_of_storage_that_cannot_serve_the_shed_load`. With 200 feeders, the eight forecasts from 18:55 have one solve each instead of two or three. It was not run at full size.

**Cost.** A plan's storage offers can now add to the load that N-1 limits shed, and the result's warning then names the units. With 200 feeders, 19:15 sheds 6.4 MW instead of 5.5.
At full size, all terms together had added 12 and 25 MW at 18:40 and 18:45.
