# Outages without a power flow

## Deciding that there is none

**Problem.** Switching the generators' modes missed [solutions](../bugs/solvable-outage-reported-as-collapse.md). Each further attempt costs time in every true collapse.

Outages that each method solved after the first iteration had failed, and its CPU seconds, at the plain optima:

| Method | `2000_goc__sad`, of 36 | `2853_sdet`, of 514 | `10480_goc`, of 80 |
|---|---|---|---|
| A search of the modes of five buses | 0; 0.6 s | 1; 8.4 s | 0; 10 s |
| Continuation in the fraction of the outage | 3; 0.4 s | 1; 5.9 s | 0; 6.8 s |
| Newton steps, damped for as long as they are unstable | 16; 1.7 s | 0; 13 s | 0; 53 s |
| **The same for at most two steps** | 16 | 0 | 0; about 8 s |

- I expected the damping to matter most. On `2000_goc__sad`, all but one of the gains came from a new Jacobian in every step, and from the test of its sign.
- Unlimited damping also "solved" an outage of `179_goc`, after a drift of 30 steps. That is not the state that the outage leads to.
- Most collapses of `2853_sdet` and `10480_goc` are not at low voltages. The optimum leaves a generator near a reactive limit at which the network is unstable, and many distant outages take it there.
- The first iteration now ends when its modes cycle, and only the second switches them singly.
