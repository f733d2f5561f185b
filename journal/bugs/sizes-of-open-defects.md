# Observed sizes of the open defects at d66f95d8

The [known issues](../../README.md#known-issues) give each defect's trigger and remedy. These are the exact conditions and the figures that were observed, mostly on single inputs.

| Trigger | Observed |
|---|---|
| Of five replicas, two hosts return from disk images and a third is missing for over 30 s. Or another case hides an old etcd log | The cluster can resume without acknowledged writes. Only lost publications, deletions, restorations and changes of retention are detected |
| etcd loses a publication unannounced, as in the first row. One of two storage groups was cut off during it, and the other becomes unreachable within 10 s of its return | A gateway that starts then serves the older `latest` until that group is back |
| Name lookups take 2 s or more, as while two name servers are down. Or the first is down, and etcd was built without the C library | A restarted or empty etcd member may not join. From about 4 s, new connections fail, and an etcd member that exits stays down |
| Clients send ten times a limit | The priority grid can take 3.6 times as long, and a 429 can take 6-10 s |
| A connection is dropped silently while its gateway stays ready | The client waits for its `timeout` of 10 s |
| A model 3 wye load on a floating neutral rests on its jump, and the forecast fixes the bus's voltage | The case can end as `did not converge`. Whether it is feasible is unknown |
| A feeder is beyond an emergency limit by itself. It meets the limit only above 1 pu; or a small generator regulates a bus between it and a distant shortage; or an expensive offer covers the shortage | The shortage can deepen that excess: to its value at 1 pu in the first case, by up to 0.04 pu in the second, and from 0.877 to 0.798 pu where `excesses_bounded` does not converge |
| Under `[shortage]`, a feeder is at an emergency limit, and another bus voltage or tap position would spare a neighbour an excess | Beside a short bus it can shed its own load for that: 3.2 instead of 0.5 MW in one input. Without a shortage, the most seen is 4.6 kW |
| Feeders shed load | The result can be a local minimum: one input holds its tap and sheds 0.37 MW where a move needs 0.13, and a full-scale shortage sheds 7% more than another minimum. One small grid in 300 ends as `did not converge` |
| A CGMES capability curve is not convex, and a case needs the Q at a peak | A result can be a dearer local minimum. A failed case is solved up to 17 more times, so it can miss its deadline or end as `did not converge` |
| A night with a reactive surplus and ramp limits, without advisory intervals | Intervals are lost: 2 of 288 in one day |
| The edge of feasibility: a load within about 1e-5 of the network's limit, a voltage limit within about 3e-4 pu of what a feeder can reach, or limits that fractional taps meet by less than 0.002 pu | The outcome takes up to about 700 iterations without devices, so a large grid can miss its deadline, or hold all devices at a higher cost after a cold start. Closer still, and with those taps, there can be neither a result nor a verdict, as in one interval of the real day. An `infeasible` by so little is only local evidence |
| A feeder in voltage collapse | The whole grid has no result, even with emergency limits. With those, it ends as `did not converge` instead of `infeasible` within about 10% of the feeder's loadability limit, and at a gross overload of loads with `vlowpu` above 0. A delta load can cause that without them. A run can also end at an unstable power flow, which the release check refuses, even where curtailing a DER would give a stable one. The reason names the feeder |
| With emergency limits, the network has a deficit unless feeders exceed their normal limits | The case, and the first one after it, can take 100 to 370 iterations, which nears the deadline at full scale, or end as `did not converge` |
| A feeder's limit coincides with a DER's own bound | Other prices of that feeder can be null although they are unique to 1% |
| With `[security]`, a small case's optimum lies on a kink of a value after an outage | The passes can end beside it. In 1 of 28 stressed cases, prices were 7.9% off Ipopt's. Costs were within 0.02% of the local optimum |
| With `[security]`, an outage is close to voltage collapse | More outages than at the plain optimum can lose their power flow: in 9 of 115 results on six large networks, by up to three, and on `179_goc` by 12. The result is `unresolved` |
| The advisory intervals have forecast errors | The dispatch can cost or shed more than without a plan: 0.01% of the cost in one evening, and 3% of the shed load in another |
| A transmission battery is one of several providers of reserve, and its energy is scarce | The plan keeps the energy for its whole award and one interval's highest output, or for none. That cost up to 1.8% of the horizon's cost in 40 random cases, and doubled a price |
| Another night with a reactive surplus | The dispatch moves to the exporting minimum when the load's trend calls for it, also if the load then stays higher. That minimum can cost 5% more for hours, and some prices are down to -420 $/MWh for about 20 minutes. With more than an hour of look-ahead, one or two plans can use their whole iteration budget |
| `[security]`, with many advisory intervals | The plan fails if the intervals times the branches and generators reach 2²⁰, as 41 intervals of 12,000 buses do. Its time grows faster than that count |
