# Journal

One file per key decision, with its options, measurements and failures. A file describes the code at the commits that it
names; [docs/](../docs) describes the present.

## The solver

- [Globalizing the two-stage method](globalization.md)
- [Making the two-stage loop converge](convergence.md)
- [The master's barrier and step rules](master-steps.md)
- [Nonconvexity: the inertia correction, saddle points and second starts](nonconvexity.md)
- [Fewer rounds, and a second ablation](fewer-rounds.md)
- [The third ablation](ablation.md)
- [Coupling a feeder's voltage by the network's compliance](network-compliance.md)
- [Results that were not minima](optimality.md)
- [How far feeders solve between master steps](coupling.md)
- [Deferring feeders' steps](deferral.md)
- [The master's linear algebra](master-factorization.md)
- [The master's time per iteration](master-speed.md)
- [The feeder kernel](feeder-kernel.md)
- [Network reduction and limit screening](network-reduction.md)
- [Meshed feeders](meshed-feeders.md)
- [Compiling a feeder's control loop](control-loop.md)
- [Kinks and jumps of the load models](load-edges.md)
- [Switches of almost no impedance](stiff-branches.md)
- [Secondary costs](secondary-costs.md)
- [Rounding taps and capacitors](rounding.md)
- [Explaining infeasible cases](diagnosis.md)
- [Checking the verdict "infeasible"](false-verdicts.md)
- [Degraded results](degraded-results.md)
- [Multipliers that are not prices](degenerate-prices.md)
- [Explaining a result](explained-results.md)
- [N-1 screening](contingencies.md)

## Models and files

- [Importing OpenDSS models](opendss-import.md)
- [Running untrusted OpenDSS scripts](model-sandbox.md)
- [Setpoints that the equipment can deliver](deliverable-setpoints.md)
- [Ratings of transformers, regulators and reactors](ratings.md)
- [Grounding, load voltages and balanced DERs](grounding.md)
- [Limits that differ between elements and intervals](operating-limits.md)
- [Capability curves, power factors and reactive costs in the master](generator-capability.md)
- [DC lines](dc-lines.md)
- [Reading RAW and CGMES](raw-and-cgmes.md)
- [Reading MATPOWER cases and tables as people have them](input-tables.md)
- [Resolving a full-scale forecast](forecast-resolution.md)
- [The origin of a ramp limit](ramp-origin.md)
- [How the release check measures a feeder's error](release-check.md)
- [Encoding a result in parallel](result-encoding.md)
- [Generating grids that are feasible and still hard](generator.md)

## The cluster

- [Case status, deadlines and clocks](catalog.md)
- [Bounding the case records in etcd](case-archive.md)
- [A grid is its name and its incarnation](grid-identity.md)
- [Garbage collection](garbage-collection.md)
- [Segment files with group commit](segment-files.md)
- [Sharding results over storage groups](storage-groups.md)
- [Giving every storage group the same role](symmetric-storage-groups.md)
- [Cluster time](cluster-time.md)
- [Starting etcd safely](etcd-gate.md)
- [Restarting etcd with a majority](etcd-majority.md)
- [The default etcd, and the repair of members](etcd-repair.md)
- [Keeping the standby warm](standbys.md)
- [When to hedge](hedging.md)
- [A thousand workers: flat fan-out against relays](fan-out.md)
- [Packed forecasts: the leader's work per feeder](packed-forecasts.md)
- [Transport, blob transfer and idle cost](transport.md)
- [Losing a machine at the worst time](machine-loss.md)
- [Busy is not dead](liveness.md)
- [Overload](overload.md)
- [Study grids beside the priority grid](priority.md)
- [Concurrent studies](concurrent-studies.md)
- [The gateway](gateway.md)
- [One mechanism for leaving a gateway](client-failover.md)
- [Corrections, withdrawals, deletion and token rotation](undo.md)
- [Backup and restore](backup.md)
- [Upgrading one host at a time, and a worker that raises](rolling-upgrades.md)
- [The web page's state, and the monitoring files](web-page.md)

## Measurements and audits

- [The baseline](baseline.md)
- [The real day](real-day.md)
- [The monolithic Ipopt oracle and peers](oracle.md)
- [Speed against Ipopt](peers.md)
- [The latency of the globalized solver](solve-latency.md)
- [The cost of an interval outside the feeders' steps](interval-cost.md)
- [The phases of a forecast outside its solve](fixed-phases.md)
- [Idle CPU, the first forecast and a lost gateway](idle-cost.md)
- [The commands that users wait for](command-latency.md)
- [The speed of `grid add`, exports and `generate` on public data](import-and-export-speed.md)
- [Scaling and fan-out on several machines](several-machines.md)
- [The independent audit](audit.md)
- [The audit on the real day](real-day-audit.md)
- [An independent check of the model and the importers](independent-model-check.md)
- [The headline measurements](headline-measurements.md)
- [An independent audit under faults](fault-audit.md)
- [A grid and a day that were kept out of development](unseen-grid-audit.md)
- [Checking the upgrade from 0.1.0](upgrade-check.md)
- [Checking the upgrade to directory version 3, and the installation](upgrade-check-version-3.md)
- [Assumptions about etcd, OpenDSS, MATPOWER, Parquet and fsync](external-assumptions.md)
- [Review of the installation and the structure](structure-review.md)
