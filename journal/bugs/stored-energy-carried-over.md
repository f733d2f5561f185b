# An omitted `stored_kwh` reset a battery

**Found by** a trial of the closed loop: a unit of 100 kWh delivered 167 kWh.

**Cause.** The initial state had no energy, so each case without `stored_kwh` started from the model's `%stored`. A generator with `UseFuel` got its tank back in the same way.

**Fix.** `ders.parquet` states the energy at the start of its interval. The next case's initial state has that row with its `p_kw`, and the time since. The
feeder's process advances the energy by the engine's loss model, and stops at the reserve and the capacity. A forecast's value takes precedence, now also for fuel.

| Option | Outcome |
|---|---|
| Store the energy at the interval's end | Rejected. After a failed interval clients keep the last setpoint, and a forecast can follow after a fraction of an interval. Both need the start and the power |
| Assume that a battery idles during a gap | Rejected. It overstates the energy after a discharge, which is the fault itself |
| Refuse a forecast without `stored_kwh` | Rejected. It stops every grid whose operator has no such measurement |
| After a lost result, use the model's energy | Rejected, as for ramp origins: the case fails and names the column. One row `*,storage.*,0` ends that |

**The engine's own error.** The first comparison with the engine's storage failed for two of four seeds, by up to 20% of a step. It was not ours: while charging
with a point of the efficiency curve between the DC and the AC power, the engine's efficiency was 0.74 on a curve that never falls below 0.857. The test omits those setpoints. The others agree within 1e-3 kWh.

**Limit.** A result of 7f6e97a7 has no energy, so the first case after it starts from the model's, with a warning.

**During an upgrade.** A coordinator of 7f6e97a7 copied the new column into its initial state, and solved without it. That result failed `tdopf verify`, and its
replay cost 705.60 instead of 701.83 $/h. So results get `stored_kwh` only once every host is upgraded. Another name for the initial state's column was rejected:
an earlier coordinator that takes over a started case keeps its initial state, whatever the name.

**Tests.** `tests/local/test_stored_energy.py`, `tests/service/test_origins.py`, and `test_carried_energy_is_that_of_the_engines_storage`.

**Tests that assumed the reset.** Those that expect equal optima from equal tables now state each battery's energy, which gives them their earlier inputs. One is worth a later look: with
carried energy, the second forecast of `test_many_feeders.py` at negative offers stalled for four iterations in one feeder at a barrier of 1.5e-5. It was published after a diagnosis and a cold run,
in 45 iterations instead of 16, until [the proximal floor was raised](../decisions/local-decisions.md#each-change).
