# The secure day's limits on several machines

One machine with 32 cores, which other work shares, cannot answer these questions. They were written before the runs.

1. **Is a forecast published within 60 s, with its plan and with no feeder cold, if one of two sites is lost during its solve?** That needs separate machines that lose their network or their power: two sites of 16 cores, and a witness.
2. **What breaks at full size** under a storm of trips and corrections, beside a study, with four hours of look-ahead, and with 1,000 interfaces? That needs four hosts of eight cores.
3. **Do 128 cores cut the slowest forecast to 0.6 of that on 32?** That needs 16 such hosts.
4. **Is every forecast of one whole secure day published as a whole result, and how fast,** on a cluster of 32 cores?
