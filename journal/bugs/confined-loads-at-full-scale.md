# The confinement of loads and the strict release check at full scale

One load that stays on its jump now costs the whole grid its interval. `real_day --local --feeders 2400` measured how often, on unseen seeds and a
busy machine, so only iterations count. The runs used commits from 104caf3 to 9a5d164.

| Day | Seed | Intervals | Published |
|---|---|---|---|
| Real | 31103 | 10:00-10:45 (9a5d164), 11:30-13:55 | 40 of 40 |
| Real | 31104 | 11:00-11:15, 16:00-20:55 | 64 of 64 |
| Real | 31104 | 18:30-18:55, started cold | 0 of 6: `infeasible` by feeder voltages, as in 09ab128 |
| As-found | 31101 | 11:30-13:05, 13:15-14:10, 18:45-19:15, and 18:45-19:25 (9a5d164) | 48 of 48 |
| As-found | 31102 | 18:30-19:35 | 12 of 14; 09ab128 publishes the first 9 |
| As-found | 31102 | 19:15-19:40, started cold | 6 of 6 |

No case failed with `load_jump`.

**Cost.** All 170 results needed `loads_confined`. It took a median of 21 iterations and at most 118 on the real day, and 18 and 65 on the as-found day.
The median warm solve took 46 on both. Around the real day's noon, a run of about 18 iterations is followed by about 50 of that stage.

**A deficit.** At the peak of seed 31102, the network has a deficit of about 200 MW unless feeders exceed their emergency limits. 09ab128 ends 19:15 to 19:55 as `infeasible`.
104caf3 publishes 19:15 to 19:25 in 160 to 309 iterations, and ends 19:30 and 19:35 as `did not converge`. With [the fixes for that peak](peak-missed-its-deadline.md),
61eb3ff solves all 14 intervals from 18:30 to 19:35, the last five in 93 to 303 iterations (`--local`, so without a deadline).
