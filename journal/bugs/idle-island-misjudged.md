# Sums of limits misjudged whether an island without load can balance

**Found by** an independent test of transmission models, as two regressions against 09ab128.

**Symptom.** A feasible case was `infeasible` in three ways:

- A plant without available power lost its DC line, and with it the onshore converter's reactive power, although both
  ends of its cable could absorb their own charging without any loss.
- A DC line at 0 MW kept running, while the generator that could supply its constant loss was shut down.
- Two isolated storage units kept ramp limits that could not supply their cable's losses.

**Cause.** Both the shutdown rule and the ramp exemption compared sums of P and Q limits. Those ignore branch and converter
losses, voltage limits and ratings.

**Fix.** `model/island_balance.py` searches for a power flow of the island within every limit, by the Levenberg-Marquardt
method. It does not use the solver, because the gateway and `tdopf verify` must reach the same decision from the forecast
alone. It runs only for an idle island whose shutdown would affect others, and for one without load under ramp limits.

**Measured.** On 602 random islands of up to 12 buses, it agreed with each of Ipopt's 590 verdicts. In the other 12, Ipopt
reached neither its tolerance nor a verdict. It also finds a power flow for each of eight PGLib cases of 14 to 2,000 buses, within 2 s.
Of 4,000 random networks with such islands, 09ab128 published 911, and the sums of limits
lost 25 of those. Now 1,800 are published, among them all that either rule published.

**Cost.** About 0.1 s when such a forecast is read, and up to 5 s on a loaded machine for islands at the edge of feasibility.
The search is local, so an island whose only power flows are far from a flat start is shut down,
with its warning.

**Test.** `test_dc_line_of_an_idle_plant_runs_if_the_island_can_balance`, the two tests after it, and
`test_isolated_storage_units_may_exceed_their_ramp_to_supply_losses` in `tests/local/test_islands.py`.
