# A plant without available power stopped its DC line

**Found by** an independent review of the fixes for transmission models.

**Symptom.** With `p_mw=0` for an offshore plant, the onshore converter's reactive power was lost and a feasible case
was `infeasible`.

**Cause.** An AC island without both a supplier and a consumer lost its DC lines, even if they could run at 0 MW.

**Fix.** The lines keep running if the island has a power flow within its limits, which `model/island_balance.py` computes.
A first fix compared sums of limits instead, and [misjudged cables and losses](idle-island-misjudged.md).

**Test.** `test_dc_line_of_an_idle_plant_runs_if_the_island_can_balance` in `tests/local/test_islands.py`.
