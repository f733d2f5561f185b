# A circulating flow was reported as a small deficit

**Found by** a review of the verdicts' tests against 09ab128, which names the right cause. No release had this defect.

**Symptom.** A phase shifter drove 77 MVA through two branches of 50 MVA. The reason named only a reactive deficit of 0.02 Mvar, and no branch.

**Cause.** The [search with stiffer limits](deficit-understated-behind-large-branch.md) judged by its multipliers whether the limits hold. That assumes that
the next Newton step removes their residuals. Limits that no imbalance can meet keep them, and the search had its certificate after three iterations.

**Fix.** That search replaces the description only if the imbalances also explain a tenth of the measured penalty. No iterate changes.

**Check.** The imbalances explained less than 10⁻⁵ of it in five such loops. On 156 PGLib networks with random ratings and loads, on bases of 1 to 1,000 MVA, they explained
over 90% in all 57 searches that were accepted before. `benchmarks.infeasible --buses 300 --feeders 60 --seed 9941` has every cause and no bystander in all ten scenarios.
`benchmarks.verdicts --max-buses 120 --scales 0.27 1.33` has 13 solutions and 11 verdicts, none of which Ipopt refutes. Nothing was run at full scale.

**Test.** `test_circulating_flow_of_a_phase_shifter_is_listed_with_its_size` in `tests/solver/test_verdicts.py`.
