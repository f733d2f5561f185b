# Excesses after outages remained unpriced

**Found by** an independent test of N-1 security, on `case3120sp_k`, and by a study of the largest networks.

**Symptom.** The passes ended with real overloads that no row priced: 13 there, 192 on `case179_goc` and 6 on `case13659_pegase`.

| Cause | Fix |
|---|---|
| An outage that lost its power flow kept its rows, at extrapolated values. They raised their limits' shared excesses, so other outages' overloads were free | It loses those rows. Its margin has a shortfall of its own |
| From about 150 to 500 buses, the last passes had no proximal term, and alternated | They are a descent |
| On `case13659_pegase`, two groups of about 45 voltage limits alternated, because only 43 rows could be exact | Four times as many are, after convergence |
| A failed pass, or the last one, ended the solve whatever was unpriced | Up to four closing passes follow, with a growing proximal term |
| After a failed first run, each pass had to converge without early screenings | The first of them has those screenings |

**Failed attempt.** Closing passes alone left 16 excesses on `case13659_pegase`, after 340 iterations, although their term reached 2,600 $/h per Mvar². The inexact gradients were the cause.

**Tests.** `test_collapsed_outage_does_not_pay_for_the_overloads_of_others`, `test_closing_passes_price_what_a_failed_pass_has_left`, `test_warm_results_have_no_more_collapses_than_their_plain_optima`.

**Cost.** Only a solve with an unpriced excess has closing passes.
