# A positional name selected other CGMES equipment after switching

**Found by** an independent test of the clients and importers.

**Symptom.** With a line and a generator behind open breakers, `branch.1-2:1` and `gen.2:1` named those, whereas 09ab128 named the
connected ones. A line that the forecast derated to 100 MVA carried 303 MW. Also in 09ab128, `gen.2:1` named a generator of bus 3 once
their coupler had closed, and `branch.1-3` was unknown.

**Cause.** `K` counts the rows at an imported bus. The fix for returns to service lists open equipment at the bus to which it would
return, and joined buses are one bus.

**Fix.** A name is refused if it means another row when open bays are not counted, or is among several rows of joined buses. A single row has
a name with each of the joined numbers. Counting open bays last was rejected: as in 09ab128, opening a breaker would then redirect a name.
Cost: those forecasts need identifiers.

**Second busbar.** That left `gen.2:1` naming the next generator after the first had moved to another busbar, and the guess was that one model
cannot show this. It can: no switching moves equipment out of its substation and nominal voltage. A name is now accepted only if its position at
the bus is also its position in that switchyard, so it means one element in every switching state. Refusing all positional names, or all in a
switchyard with several rows, would be as safe, but would also break the forecasts of unsplit substations. Comparing model versions would not
protect `tdopf solve`. A model of format 4 lacks the switchyards, so it needs a new import.

**Test.** `tests/formats/powsybl/test_cgmes_positional_names.py`.
