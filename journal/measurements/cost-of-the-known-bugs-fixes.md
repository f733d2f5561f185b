# What the fixes of 7f6e97a7's known bugs cost at full scale

Each pair is three alternating runs on an otherwise idle machine with 32 cores, on the unseen seed 70219. Every forecast was published. The ranges are over the runs.

| `main_job --seeds 70219 --forecasts 10` | 7f6e97a7 | 3cd0d61d |
|---|---|---|
| Warm latency in s: p50; maximum | 1.97-2.01; 2.30-2.44 | 2.04-2.36; 2.28-2.68 |
| Warm iterations: p50; maximum | 11; 14 | 12; 17 |
| Core-seconds per warm solve | 34.8-36.8 | 37.1-39.1 |
| Cold latency in s | 3.5-6.0 | 3.4-5.7 |

The median of the three p50s rose by 10%. The slowest run had contention on its host. The likely cause is [carried energy](../bugs/stored-energy-carried-over.md), which changes the batteries' bounds
in every interval, but no change was timed alone.

| `real_day --as-found --feeders 2400 --seed 70219 --hours 16.5-17.25` | 7f6e97a7 | e252dc25 |
|---|---|---|
| Warm latency in s: p50; maximum | 5.9-7.0; 11.4-17.0 | 6.6-6.9; 10.8-10.9 |
| Warm iterations: p50; maximum | 42; 104 | 36; 69 |
| Core-seconds per warm interval | 166-189 | 171-180 |
| Cold: seconds; iterations | 12.8-15.1; 54 | 17.0-18.2; 68 |
| Tap reversals | 29 | 58 |

The two slower runs of 7f6e97a7 had contention, and its third has a lower p50 than any of e252dc25. The problems differ: the later one has `[shortage]`, [other prices of excesses](../bugs/small-feeder-sets-bus-price.md)
and [emergency limits as constraints](../decisions/emergency-limits-as-constraints.md), and an objective that is 0.08-0.3% higher. No interval shed load.
