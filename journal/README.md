# Journal

One file per key [decision](#decisions), with its options, measurements and failures; per [measurement or audit](#measurements-and-audits); and per [bug](#bugs-found-in-b9ffad89).
A file describes the code at the commits that it
names; [docs/](../docs) describes the present.

## Open bugs

These are open, partly fixed or kept. The [known issues](../README.md#known-issues) give each open defect's trigger and remedy, and [one entry](bugs/sizes-of-open-defects.md) their observed sizes. Every other bug below is fixed.

[antifloat-resonance-fails-release-check](bugs/antifloat-resonance-fails-release-check.md),
[band-search-exceeds-budget](bugs/band-search-exceeds-budget.md),
[clock-jump-of-a-peer-sets-stale](bugs/clock-jump-of-a-peer-sets-stale.md),
[cold-plan-differs-between-clusters](bugs/cold-plan-differs-between-clusters.md),
[collapsing-outage-gets-no-redispatch](bugs/collapsing-outage-gets-no-redispatch.md),
[contributed-advisory-row-costs-interval](bugs/contributed-advisory-row-costs-interval.md),
[cut-short-replay-differs](bugs/cut-short-replay-differs.md),
[feeder-warnings-reviewed](bugs/feeder-warnings-reviewed.md),
[late-writes](bugs/late-writes.md),
[many-interfaces-miss-deadline](bugs/many-interfaces-miss-deadline.md),
[margin-shortfall-inflates-prices](bugs/margin-shortfall-inflates-prices.md),
[marginal-feeder-sheds-neighbours](bugs/marginal-feeder-sheds-neighbours.md),
[marginal-verdict-of-seed-9504](bugs/marginal-verdict-of-seed-9504.md),
[marks-of-a-cut-off-group](bugs/marks-of-a-cut-off-group.md),
[memory-per-blob](bugs/memory-per-blob.md),
[mistaken-feeders-miss-deadline](bugs/mistaken-feeders-miss-deadline.md),
[old-disk-images-and-late-host](bugs/old-disk-images-and-late-host.md),
[old-gateway-confirms-withdrawal](bugs/old-gateway-confirms-withdrawal.md),
[open-load-with-its-own-neutral](bugs/open-load-with-its-own-neutral.md),
[open-solver-defects](bugs/open-solver-defects.md),
[overload-and-dropped-connections](bugs/overload-and-dropped-connections.md),
[overloaded-feeder-fails-grid-with-taps](bugs/overloaded-feeder-fails-grid-with-taps.md),
[peak-missed-its-deadline](bugs/peak-missed-its-deadline.md),
[plan-counts-on-refused-shedding](bugs/plan-counts-on-refused-shedding.md),
[pv-not-curtailed-below-var-threshold](bugs/pv-not-curtailed-below-var-threshold.md),
[ramps-hide-a-small-deficit](bugs/ramps-hide-a-small-deficit.md),
[rated-bus-tie](bugs/rated-bus-tie.md),
[raw-stored-states](bugs/raw-stored-states.md),
[ready-replica-lacks-restored-blobs](bugs/ready-replica-lacks-restored-blobs.md),
[reboot-beside-a-dead-host](bugs/reboot-beside-a-dead-host.md),
[rebuild-excludes-restored-contribution](bugs/rebuild-excludes-restored-contribution.md),
[replay-does-not-converge](bugs/replay-does-not-converge.md),
[solvable-outage-reported-as-collapse](bugs/solvable-outage-reported-as-collapse.md),
[unbalanced-island-fails-grid](bugs/unbalanced-island-fails-grid.md),
[unstable-power-flow-within-limits](bugs/unstable-power-flow-within-limits.md),
[waiting-incumbent-lost-to-faults](bugs/waiting-incumbent-lost-to-faults.md),
[wider-limit-strands-bus-voltage](bugs/wider-limit-strands-bus-voltage.md)

## Decisions

### The solver

- [The solver's rules and constants in detail](decisions/solver-rules.md)
- [Globalizing the two-stage method](decisions/globalization.md)
- [Making the two-stage loop converge](decisions/convergence.md)
- [The master's barrier and step rules](decisions/master-steps.md)
- [Nonconvexity: the inertia correction, saddle points and second starts](decisions/nonconvexity.md)
- [Fewer rounds, and a second ablation](decisions/fewer-rounds.md)
- [The third ablation](decisions/ablation.md)
- [Coupling a feeder's voltage by the network's compliance](decisions/network-compliance.md)
- [Results that were not minima](decisions/optimality.md)
- [How far feeders solve between master steps](decisions/coupling.md)
- [Deferring feeders' steps](decisions/deferral.md)
- [The master's linear algebra](decisions/master-factorization.md)
- [The master's time per iteration](decisions/master-speed.md)
- [The feeder kernel](decisions/feeder-kernel.md)
- [Network reduction and limit screening](decisions/network-reduction.md)
- [Meshed feeders](decisions/meshed-feeders.md)
- [Compiling a feeder's control loop](decisions/control-loop.md)
- [Kinks and jumps of the load models](decisions/load-edges.md)
- [Switches of almost no impedance](decisions/stiff-branches.md)
- [Secondary costs](decisions/secondary-costs.md)
- [Rounding taps and capacitors](decisions/rounding.md)
- [The searches of the as-found night](decisions/searches-at-night.md)
- [Explaining infeasible cases](decisions/diagnosis.md)
- [Checking the verdict "infeasible"](decisions/false-verdicts.md)
- [Degraded results](decisions/degraded-results.md)
- [Multipliers that are not prices](decisions/degenerate-prices.md)
- [Explaining a result](decisions/explained-results.md)
- [N-1 screening](decisions/contingencies.md)
- [Constraint families](decisions/constraint-families.md)
- [Shedding load within one run](decisions/priced-shortages.md)
- [Naming the cause of shed load](decisions/shedding-causes.md)
- [A shortage took feeders beyond their emergency limits](decisions/emergency-limits-as-constraints.md)
- [A feeder sheds its own load, and a short bus bounds its excesses](decisions/feeder-load-shedding.md)
- [Restarts within a solve](decisions/restarts-within-a-solve.md)
- [Distant shortages](decisions/distant-shortages.md)
- [Decisions in the feeders instead of further runs](decisions/local-decisions.md)
- [Deleting the ladder of stages](decisions/deleting-the-ladder.md)
- [Screening every outage in SIMD lanes](decisions/fast-screening.md)
- [Preventive N-1 rows in the master](decisions/security-rows.md)
- [The release check of N-1 security](decisions/security-release-check.md)
- [Fewer N-1 passes, and right prices](decisions/fewer-security-passes.md)
- [The time of a secured interval](decisions/secure-interval-speed.md)
- [From a forecast's advisory intervals to the published result](decisions/look-ahead-policy.md)
- [The solver of a look-ahead plan](decisions/plan-solver.md)
- [The plan's share of the secure day's latency](decisions/plan-latency.md)
- [Crossing to the night's other minimum](decisions/plan-night-crossing.md)
- [Reserves and interfaces](decisions/reserves-and-interfaces.md)
- [Batteries' separate offers, and transmission batteries](decisions/battery-offers.md)
- [A feeder's switches and head measurement](decisions/live-feeder-state.md)
- [A battery's duty in its own feeder](decisions/local-duty.md)
- [Outages without a power flow](decisions/outages-without-a-power-flow.md)
- [Killing each command after each step](decisions/killed-commands.md)
- [One deadline and one incumbent](decisions/one-deadline.md)
- [A plan that the dispatch can follow](decisions/followable-plan.md)
- [Switching by a forecast equals importing the model in that state](decisions/switched-circuits.md)
- [A feeder that no shedding can help](decisions/local-trouble.md)
- [Prices without the proximal term](decisions/secured-prices.md)
- [One binding solve per forecast](decisions/direct-solve.md)
- [The time of one iteration on hard networks](decisions/iteration-time.md)
- [Partial screenings within one run](decisions/partial-screenings.md)
- [The warm run of a large secured plan](decisions/plan-homotopy.md)
- [The memory traffic and the serial parts of a screening](decisions/screening-traffic.md)
- [Where the plan runs](decisions/plan-placement.md)
- [Iterations on networks that the solver was not tuned on](decisions/hard-network-iterations.md)

### Models and files

- [Importing OpenDSS models](decisions/opendss-import.md)
- [Running untrusted OpenDSS scripts](decisions/model-sandbox.md)
- [Setpoints that the equipment can deliver](decisions/deliverable-setpoints.md)
- [Ratings of transformers, regulators and reactors](decisions/ratings.md)
- [Grounding, load voltages and balanced DERs](decisions/grounding.md)
- [Limits that differ between elements and intervals](decisions/operating-limits.md)
- [Capability curves, power factors and reactive costs in the master](decisions/generator-capability.md)
- [DC lines](decisions/dc-lines.md)
- [Reading RAW and CGMES](decisions/raw-and-cgmes.md)
- [Reading MATPOWER cases and tables as people have them](decisions/input-tables.md)
- [Resolving a full-scale forecast](decisions/forecast-resolution.md)
- [The origin of a ramp limit](decisions/ramp-origin.md)
- [How the release check measures a feeder's error](decisions/release-check.md)
- [Encoding a result in parallel](decisions/result-encoding.md)
- [Generating grids that are feasible and still hard](decisions/generator.md)
- [CGMES branches and shunts take their values from the archive](decisions/cgmes-electrical-values.md)
- [Limits in amperes, limits with a direction, and emergency ratings](decisions/current-limits-and-emergency-ratings.md)
- [One declaration of each result table](decisions/result-tables.md)

### The cluster

- [The cluster's keys and thresholds in detail](decisions/cluster-rules.md)
- [Case status, deadlines and clocks](decisions/catalog.md)
- [Bounding the case records in etcd](decisions/case-archive.md)
- [A grid is its name and its incarnation](decisions/grid-identity.md)
- [Garbage collection](decisions/garbage-collection.md)
- [Segment files with group commit](decisions/segment-files.md)
- [Sharding results over storage groups](decisions/storage-groups.md)
- [Giving every storage group the same role](decisions/symmetric-storage-groups.md)
- [Cluster time](decisions/cluster-time.md)
- [Starting etcd safely](decisions/etcd-gate.md)
- [Restarting etcd with a majority](decisions/etcd-majority.md)
- [The default etcd, and the repair of members](decisions/etcd-repair.md)
- [Keeping the standby warm](decisions/standbys.md)
- [When to hedge](decisions/hedging.md)
- [A thousand workers: flat fan-out against relays](decisions/fan-out.md)
- [Packed forecasts: the leader's work per feeder](decisions/packed-forecasts.md)
- [Transport, blob transfer and idle cost](decisions/transport.md)
- [Losing a machine at the worst time](decisions/machine-loss.md)
- [Busy is not dead](decisions/liveness.md)
- [Overload](decisions/overload.md)
- [Study grids beside the priority grid](decisions/priority.md)
- [Concurrent studies](decisions/concurrent-studies.md)
- [The gateway](decisions/gateway.md)
- [One mechanism for leaving a gateway](decisions/client-failover.md)
- [Corrections, withdrawals, deletion and token rotation](decisions/undo.md)
- [Named tokens](decisions/named-tokens.md)
- [Operators' contributions](decisions/contributions.md)
- [Backup and restore](decisions/backup.md)
- [Upgrading one host at a time, and a worker that raises](decisions/rolling-upgrades.md)
- [The web page's state, and the monitoring files](decisions/web-page.md)
- [An identity for each machine](decisions/machine-identity.md)
- [One read path, in one round trip](decisions/one-read-path.md)
- [Finding a slow host, and moving the leaders away](decisions/slow-hosts.md)
- [Serving from the only host that is left](decisions/lone-host.md)
- [Growing a cluster while it serves](decisions/online-growth.md)
- [Two sites and a witness](decisions/sites.md)
- [The size of etcd's records and transactions](decisions/bounded-etcd-records.md)

## Measurements and audits

- [The baseline](measurements/baseline.md)
- [The real day](measurements/real-day.md)
- [The monolithic Ipopt oracle and peers](measurements/oracle.md)
- [Speed against Ipopt and lightsim2grid](measurements/peers.md)
- [The latency of the globalized solver](measurements/solve-latency.md)
- [The cost of an interval outside the feeders' steps](measurements/interval-cost.md)
- [The phases of a forecast outside its solve](measurements/fixed-phases.md)
- [Idle CPU, the first forecast and a lost gateway](measurements/idle-cost.md)
- [The commands that users wait for](measurements/command-latency.md)
- [The speed of `grid add`, exports and `generate` on public data](measurements/import-and-export-speed.md)
- [Scaling and fan-out on several machines](measurements/several-machines.md)
- [The independent audit](measurements/audit.md)
- [The audit on the real day](measurements/real-day-audit.md)
- [An independent check of the model and the importers](measurements/independent-model-check.md)
- [The headline measurements](measurements/headline-measurements.md)
- [An independent audit under faults](measurements/fault-audit.md)
- [The audit of a secure grid under faults](measurements/secure-audit.md)
- [A grid and a day that were kept out of development](measurements/unseen-grid-audit.md)
- [Checking the upgrade from 0.1.0](measurements/upgrade-check.md)
- [Checking the upgrade to directory version 3, and the installation](measurements/upgrade-check-version-3.md)
- [Assumptions about etcd, OpenDSS, MATPOWER, Parquet and fsync](measurements/external-assumptions.md)
- [Review of the installation and the structure](measurements/structure-review.md)
- [The campaign of request histories](measurements/history-campaign.md)
- [The cost of the correctness fixes](measurements/cost-of-the-fixes.md)
- [Scheduling the tests](measurements/test-scheduling.md)
- [What the fixes of 7f6e97a7's known bugs cost at full scale](measurements/cost-of-the-known-bugs-fixes.md)
- [Full-scale measurements of N-1 security and the faster solver](measurements/one-run-at-full-scale.md)
- [Where a feeder's interval goes](measurements/feeder-profile.md)
- [Where the time goes](measurements/time-breakdown.md)
- [The whole as-found day at full scale](measurements/as-found-day.md)
- [A larger network, and the generated grid against 7f6e97a7](measurements/larger-network-and-release.md)
- [The figures of earlier commits](measurements/earlier-figures.md)
- [The secure day on many machines](measurements/secure-day-on-many-machines.md)
- [Six ranges of the secure day, and its gain over 791859b1](measurements/secure-day-final.md)
- [The secure day with one deadline](measurements/one-deadline.md)
- [A rolling upgrade from b9ffad89](measurements/upgrade-from-b9ffad89.md)
- [Where the secure day's time goes on hard networks](measurements/time-breakdown-hard-networks.md)
- [The secure day on five networks: 808a3c9c](measurements/secure-day-five-networks.md)
- [The secure day's limits on several machines](measurements/secure-day-limits.md)
- [The results of the speed changes, in pairs](measurements/speed-changes-quality.md)

## Bugs found in b9ffad89

- [A gap drained a transmission battery below its floor](bugs/battery-carried-below-floor.md)
- [A battery took over another's energy in a new model](bugs/battery-inherits-other-energy.md)
- [Rating C came from the less strict of two limit sets](bugs/cgmes-stricter-limit-set-ignored.md)
- [A CGMES line with only temporary limits was unlimited](bugs/cgmes-temporary-limit-only.md)
- [A temporary limit of 0 s became rating C](bugs/cgmes-zero-duration-limit.md)
- [A reversed DC schedule created power](bugs/dc-schedule-creates-power.md)
- [De-energised storage lost its energy](bugs/de-energised-storage-loses-energy.md)
- [A derated branch was `secure` at 187% of its rating](bugs/derated-branch-secure-above-its-rating.md)
- [Congestion of a double circuit was called `voltage`](bugs/double-circuit-congestion-called-voltage.md)
- [An earlier snapshot brought back a named token that later ones lacked](bugs/earlier-snapshot-revives-named-token.md)
- [A battery that charged from empty took no share of an outage](bugs/empty-battery-keeps-charging-after-outage.md)
- [An interface with equal limits left a feasible case without a result](bugs/equal-limits-do-not-converge.md)
- [An exported script gave a battery the model's energy](bugs/export-ignores-carried-energy.md)
- [A flipped bit in a token that the operator chose replaced it everywhere](bugs/flipped-bit-in-a-chosen-token.md)
- [Large case records stopped restoration and garbage collection](bugs/large-case-records.md)
- [A negative reserve offer was refused](bugs/negative-reserve-cost-refused.md)
- [Future rows acted on the binding interval](bugs/offset-column-ignored.md)
- [A Parquet duration was read as its count of seconds](bugs/parquet-duration-offsets.md)
- [A plan's memory was quadratic in its intervals](bugs/plan-memory-is-quadratic.md)
- [`in_service=true` left a shunt out of service](bugs/raw-shunt-cannot-return.md)
- [A reserve award exceeded `ramp_10`](bugs/reserve-exceeds-ramp-10.md)
- [Load that was shed to hold reserve was called `voltage`](bugs/reserve-shedding-called-voltage.md)
- [Restored contributions were pending, but never merged](bugs/restored-contributions-are-excluded.md)
- [A returning gateway reinstated a revoked token after a rebuild](bugs/returning-gateway-revives-token.md)
- [Screening took power from an empty battery](bugs/screening-ignores-battery-energy.md)
- [A short circuit counted as an outage's power flow](bugs/short-circuit-accepted-as-power-flow.md)
- [Outages with an ordinary power flow were `not_converged`](bugs/solvable-outage-reported-as-collapse.md)
- [Frequent forecasts multiplied `max_tap_moves`](bugs/tap-moves-ignore-elapsed-time.md)
- [A whole number with a thousands separator was refused](bugs/thousands-separator-refused.md)
- [Each change of a named token stayed in etcd's memory at the size of all tokens](bugs/token-writes-fill-etcd.md)
- [An island that could not balance failed the whole grid](bugs/unbalanced-island-fails-grid.md)
- [An unknown member of `mpc.reserves` was ignored silently](bugs/unknown-reserve-field-ignored.md)
- [Three faults of a growing cluster](bugs/growth-leads.md)
- [A repeated `renew-certificates` reported success with an etcd member stopped](bugs/interrupted-renewal-leaves-member-stopped.md)
- [An interrupted `take-over` served an older result as fresh, or could not be repeated](bugs/interrupted-takeover.md)
- [A killed first `cluster up` could not be repeated](bugs/killed-first-start.md)
- [During an upgrade, a gateway of 7f6e97a7 reported a missing voter that was present](bugs/old-gateway-reports-missing-voter.md)
- [Beside a witness, one slow disk delayed every forecast](bugs/slow-site-delays-every-forecast.md)
- [`take-over` on a copy reported the time of the copy as the last write](bugs/takeover-of-a-copy-misstates-last-write.md)
- [A lack of memory changed a batch's result](bugs/batch-drops-plan-without-memory.md)
- [A deleted grid's late plan kept running](bugs/deleted-grid-keeps-planning.md)
- [A harmless contribution lost a slow interval, or its plan](bugs/harmless-row-costs-slow-interval.md)
- [One operator's mistake excluded its neighbour's rows](bugs/mistaken-rows-exclude-neighbour.md)
- [A slow grid calibrated in every interval, and never got a plan](bugs/plan-never-starts.md)
- [With advisory rows, a slow grid never published](bugs/slow-grid-never-publishes-with-plan.md)
- [A spent search budget published moves that cost more than holding](bugs/spent-budget-omits-holding.md)
- [A DER's measurement of nine times its rating became load](bugs/impossible-der-measurement-accepted.md)
- [Curtailed PV became load without secondary costs](bugs/measurement-ignores-curtailment.md)
- [A head measurement in kW ordered 240 MW to be shed](bugs/measurement-in-kw-is-accepted.md)
- [A correct measurement of reverse flow was ignored](bugs/reverse-flow-measurement-ignored.md)
- [A unit below its minimum load held no reserve](bugs/starting-unit-holds-no-reserve.md)
- [A reserve zone without a requirement had the price 0](bugs/zero-requirement-has-zero-price.md)
- [A battery's setpoint overshot its plan](bugs/battery-overshoots-plan.md)
- [A small second battery made the large one run empty](bugs/duty-assigned-to-exhausted-unit.md)
- [A battery never reached a later `min_stored_kwh`](bugs/later-floor-never-reached.md)
- [A later `p_min_mw` that was out of reach made every plan infeasible](bugs/later-minimum-breaks-plan.md)
- [The plan relied on tap moves that were never made](bugs/plan-assumes-unreachable-tap.md)
- [The plan curtailed a cheap unit before its maximum fell](bugs/plan-curtails-before-derating.md)
- [A case without its plan took a battery's wear costs for its whole offers](bugs/plan-fallback-empties-battery.md)
- [The plan shortened the binding interval to the first offset](bugs/plan-ignores-grid-interval.md)
- [The plan ignored `EffCurve`](bugs/plan-ignores-inverter-efficiency.md)
- [A ramp-down made its own next plan infeasible](bugs/plan-lost-while-ramping-down.md)
- [An advisory interval published 30,000 $/MWh for an offer of 50](bugs/plan-price-exceeds-cap.md)
- [A plan's terms shed a feeder's load](bugs/plan-sheds-feeder-load.md)
- [The plan started a unit with a fixed output at full power](bugs/plan-starts-fixed-unit-at-once.md)
- [The plan ramped 0.025 MW too little for a feeder's peak](bugs/plan-underestimates-feeder-losses.md)
- [A battery with a ramp limit made the whole plan infeasible](bugs/ramped-battery-breaks-plan.md)
- [A battery that was too small for its duty cost the grid its plan](bugs/small-battery-breaks-plan.md)
- [With `max_voltage_change_pu`, a plan's memory was quadratic in the buses](bugs/voltage-change-limit-exhausts-plan-memory.md)
- [One `ramp_mw` of 0 made the plan fail](bugs/zero-ramp-disables-plan.md)
- [A section that a forecast energised had no voltage limits](bugs/closed-section-has-no-voltage-limits.md)
- [A regulator behind an open switch was imported at its highest tap](bugs/de-energised-regulator-at-highest-tap.md)
- [Closing a tie omitted the charging of a cable that is open at its far end](bugs/energised-cable-lacks-charging.md)
- [The exported script gave wrong per-unit voltages behind a closed tie](bugs/export-lacks-voltage-bases.md)
- [One interval's outage of a fixed capacitor lasted for ever](bugs/held-capacitor-outage-persists.md)
- [An islanded feeder ignored its switch rows](bugs/islanded-feeder-ignores-transfer.md)
- [A transformer behind an open switch made a three-wire feeder infeasible](bugs/open-grounding-bank-adds-limits.md)
- [One blown fuse before a three-phase transformer failed the whole grid](bugs/open-phase-before-transformer.md)
- [The observed tap of a regulator on winding 1 had no effect](bugs/regulator-on-first-winding.md)
- [A three-phase switch could not be opened if the neutral stayed connected](bugs/switch-with-solid-neutral-refused.md)
- [A section that a forecast energised got wrong voltage bases](bugs/transferred-section-gets-wrong-base.md)
- [An interrupted restoration replaced a token, and nothing said so](bugs/interrupted-restore-hides-new-token.md)
- [A gateway that could not import a bundle kept the other gateways from it](bugs/reimport-stays-with-a-failing-gateway.md)
- [An emptied storage node became ready on the word of an added one](bugs/emptied-replica-counts-an-added-one.md)
- [A host served the time of its clocks' jump until its next comparison](bugs/jumped-time-served-before-comparison.md)
- [A killed import subprocess made `grid add` refuse a valid model](bugs/killed-engine-blames-the-model.md)
- [A replica stayed unready beside a dead peer and uncollected garbage](bugs/possible-garbage-keeps-replica-unready.md)
- [A resumed host that reached no other supervisor served a stale result as fresh](bugs/resumed-host-without-supervisors.md)
- [A storage node behind a slow link never caught up](bugs/slow-link-stops-repair.md)
- [The web page cut off tables, and showed overloaded cases as healthy](bugs/web-page-hides-shortages.md)
- [`batch submit` exited at a full queue beside a cut-off gateway](bugs/batch-submit-aborts-beside-cut-off-gateway.md)
- [A token without `read` learned the cause of a failure](bugs/contribute-token-reads-failure.md)
- [An operator's wider limits left a tap from which no later interval was feasible](bugs/contributed-limits-strand-a-tap.md)
- [A contribution removed the table's warnings from the result](bugs/contribution-drops-table-warnings.md)
- [A contribution hid the region's invalid cell](bugs/contribution-hides-invalid-region-row.md)
- [Entity tags repeated for another result](bugs/etags-repeat.md)
- [Three exports ignored a correction](bugs/export-inputs-ignore-correction.md)
- [A feeder token could not export its script](bugs/feeder-token-cannot-export-script.md)
- [Late rows were pending for a fractional forecast time](bugs/fractional-time-late-rows-pending.md)
- [Dropped rows were not reported](bugs/ignored-rows-reported-as-merged.md)
- [An operator's limit rows made the forecast miss its deadline](bugs/limit-rows-stall-submission.md)
- [One operator's columns excluded all contributions](bugs/many-columns-exclude-all-operators.md)
- [A problem of feeder `elm 2` excluded the rows of `elm`](bugs/name-prefix-excludes-other-operator.md)
- [One token's voltage profiles delayed all others](bugs/operator-views-delay-other-tokens.md)
- [A refused contribution was stored for its first 1,000 feeders](bugs/refused-contribution-is-partly-stored.md)
- [A repeated contribution got 412 or 409, or was called late](bugs/repeated-contribution-misreported.md)
- [Rows of a rotated token were still merged](bugs/rows-of-rotated-token-merged.md)
- [A repeated correction omitted late rows](bugs/second-correction-omits-late-rows.md)
- [The client lost the staleness of a `Case`, and of an export through a link](bugs/staleness-lost-in-client.md)
- [An emergency rating was exceeded although the feeder could meet it](bugs/avoidable-emergency-overload.md)
- [A feeder in voltage collapse failed the grid, even with `[shortage]`](bugs/collapsed-feeder-fails-grid-with-shortage.md)
- [One feeder's overvoltage failed the grid, even with `[shortage]`](bugs/forced-overvoltage-fails-grid.md)
- [A shortage did not converge if the offers were near zero](bugs/shortage-with-cheap-offers.md)
- [1,000 interfaces that could not bind made a solve of one second take a minute or more](bugs/many-interfaces-miss-deadline.md)
- [The plan counted on more than a battery's feeder can export](bugs/plan-ignores-export-limits.md)
- [A plan kept the energy for a battery's whole reserve award, or for none of it](bugs/plan-keeps-whole-reserve-energy.md)
- [The plan took a DER that had been idle at a high offer for one at a limit](bugs/plan-takes-idle-der-for-limited.md)
- [A forecast could not energise an ungrounded single-phase secondary](bugs/closing-ungrounded-secondary-refused.md)
- [A slow plan made the correction behind it miss its deadline](bugs/plan-starves-queued-correction.md)
- [An outage without a power flow got no redispatch](bugs/collapsing-outage-gets-no-redispatch.md)
- [The passes of a 200-bus grid spent their whole work limit](bugs/passes-spend-their-work-limit.md)
- [The reactive reserve never expired](bugs/reactive-reserve-never-expires.md)
- [Secured prices were wrong or null](bugs/secured-prices-wrong-or-null.md)
- [Excesses after outages remained unpriced](bugs/stale-row-excuses-overloads.md)
- [After the split of the partition campaigns, no fault followed a disk's refill](bugs/no-fault-after-a-refill.md)
- [One operator's voltage limit excluded every operator's rows](bugs/voltage-window-excludes-all-operators.md)
- [Mistaken rows in several feeders made a forecast miss its deadline](bugs/mistaken-feeders-miss-deadline.md)
- [Four kinds of contribution still left a tap out of reach](bugs/return-check-misses-holds-and-emergency-limits.md)
- [A result's branches waited in another token's queue](bugs/shared-view-waits-in-other-queue.md)
- [An operator's wider limit moves a bus voltage out of reach (open)](bugs/wider-limit-strands-bus-voltage.md)
- [An operator's mistaken advisory row costs the region its next interval](bugs/contributed-advisory-row-costs-interval.md)
- [The plan's margin for a feeder's draw made a later interval infeasible](bugs/draw-margin-has-wrong-sign.md)
- [A plan counted on shedding that the binding interval refused](bugs/plan-counts-on-refused-shedding.md)
- [A plan curtailed more PV than its feeder can import](bugs/plan-exceeds-feeder-import-limit.md)
- [One voltage limit still excluded every operator, if its neighbour had contributed](bugs/neighbour-row-excludes-all-operators.md)
- [The replay of a result that was cut short stopped at another dispatch](bugs/cut-short-replay-differs.md)
- [A result that waited for its plan was lost to an ordinary fault](bugs/waiting-incumbent-lost-to-faults.md)
- [A margin's shortfall entered the prices](bugs/margin-shortfall-inflates-prices.md)
- [A healthy feeder was de-energised with an infeasible neighbour](bugs/healthy-feeder-is-de-energised.md)
- [The export of an earlier result had other loads than the result](bugs/export-estimates-load-factor-again.md)
- [A rebuild excluded the restored rows of the cluster's own token](bugs/rebuild-excludes-restored-contribution.md)
- [The refusal of a stored model ended with its gateway, or lasted an hour after a timeout](bugs/refusal-of-a-model-depends-on-a-lease.md)
- [An empty battery inherited the energy of its replaced neighbour](bugs/replaced-battery-passes-energy-on.md)
- [One feeder's overvoltage sheds more of its neighbours' load than its own](bugs/marginal-feeder-sheds-neighbours.md)
- [One overloaded feeder failed a grid with optimized taps](bugs/overloaded-feeder-fails-grid-with-taps.md)
- [One operator's mistaken rows de-energised a whole island](bugs/contribution-de-energises-island.md)
- [A back-fed delta load has no verdict](bugs/back-fed-delta-load-has-no-verdict.md)
- [A collapsed feeder with a delta load can get no verdict](bugs/collapse-with-delta-load.md)
- [A fault campaign ended without a successful withdrawal](bugs/campaign-without-withdrawal.md)
- [A write failed while `set-address` moved the storage nodes](bugs/write-fails-after-two-moves.md)
- [A temporary current limit lifted a permanent limit in MVA](bugs/cgmes-temporary-limit-of-another-class.md)
- [`shunt.*,true` left a shunt out of service](bugs/class-row-leaves-shunt-open.md)
- [A paused engine made a reimport refuse forecasts](bugs/paused-engine-refuses-model.md)
- [`tdopf verify` accepted an edited `load_scale`](bugs/verify-ignores-load-scale.md)
- [A grid's first interval excluded a tap's true position](bugs/first-interval-excludes-true-position.md)
- [A long secured plan confuses the pairs of an outage and a monitor](bugs/long-plan-confuses-outage-pairs.md)
- [A diverged feeder ended its worker](bugs/diverged-feeder-ended-its-worker.md)
- [After a forecast that was cut short, every later one missed its deadline](bugs/direct-solve-after-cut-short-case.md)
- [A contributed advisory load was judged at the binding interval's bus limits](bugs/advisory-load-judged-at-binding-limits.md)
- [A plan's steps vanish beside a battery whose duties need all its energy](bugs/plan-steps-vanish-at-battery-duty.md)
- [A carried proximal term kept a stale dispatch](bugs/carried-term-kept-a-stale-dispatch.md)
- [A few MW of shed load turned the look-ahead off for the whole peak](bugs/dropped-terms-drain-storage.md)
- [A returning load ended on the lower branch of its PV curve](bugs/returning-load-on-lower-branch.md)
- [Inexact rows led an outage to its collapse, and the passes cycled](bugs/inexact-rows-led-an-outage-to-its-collapse.md)
- [A cold forecast's plan differs between two clusters](bugs/cold-plan-differs-between-clusters.md)
- [Secured solves stall at the evening peak, and forecasts miss their deadline](bugs/evening-stall-misses-deadline.md)

## Bugs found in 7f6e97a7

Most of those that it listed as known issues are in the next section.

- [A feeder's setpoints were never flagged stale](bugs/setpoints-lack-stale-flag.md)
- [A feeder of 50 kW set its bus's price](bugs/small-feeder-sets-bus-price.md)
- [A starting unit was sent to its `Pmin` at once](bugs/starting-unit-exceeds-its-ramp.md)
- [An omitted `stored_kwh` reset a battery](bugs/stored-energy-carried-over.md)
- [Equal forecasts had different objectives in the fault campaigns](bugs/campaign-forecasts-drain-batteries.md)
- [A fuse that blew during the import removed its load](bugs/protection-trips-at-import.md)
- [Only a line's first wire was rated](bugs/wire-ratings.md)
- [An ungrounded secondary with a short cable was refused](bugs/ungrounded-section-refused.md)
- [A 50 Hz model was told to set 60 Hz](bugs/base-frequency-advice.md)
- [`grid add` uploaded any file that a model named](bugs/bundle-includes-outside-files.md)
- [A forecast's `status` column was ignored](bugs/column-synonyms.md)
- [A feasible case failed the release check behind a small transformer](bugs/voltage-error-behind-a-weak-branch.md)
- [A voter that had lost its vote gave one revision two contents](bugs/forgotten-vote-splits-configuration.md)
- [Two assumptions about etcd](bugs/etcd-meta-pages-and-versions.md)
- [Hosts that were rebuilt from the directories of `cluster init` revived the initial tokens](bugs/init-revives-tokens.md)
- [Certificates expired silently](bugs/certificate-renewal.md)
- [A single machine's results expired early in another cluster](bugs/clock-gaps-leave-with-the-grid.md)

## Bugs found in 09ab128

Each file says who found the bug, how it showed, its cause, its fix and its test.

### etcd

[rejoin-spreads-corruption](bugs/rejoin-spreads-corruption.md),
[host-loss-during-rejoin](bugs/host-loss-during-rejoin.md),
[log-text-discards-etcd-directory](bugs/log-text-discards-etcd-directory.md),
[replaced-host-evicts-successor](bugs/replaced-host-evicts-successor.md),
[reused-host-name-evicts-member](bugs/reused-host-name-evicts-member.md),
[recovery-chooses-failing-member](bugs/recovery-chooses-failing-member.md),
[resume-from-one-log](bugs/resume-from-one-log.md),
[etcd-maintenance](bugs/etcd-maintenance.md),
[damaged-etcd-records](bugs/damaged-etcd-records.md),
[silent-watch](bugs/silent-watch.md),
[outdated-marks-hid-a-loss](bugs/outdated-marks-hid-a-loss.md)

### Storage and garbage collection

[collection-enlarged-a-loss](bugs/collection-enlarged-a-loss.md),
[blobs-outlived-the-grace-period](bugs/blobs-outlived-the-grace-period.md),
[collection-on-a-full-disk](bugs/collection-on-a-full-disk.md),
[studies-never-collected](bugs/studies-never-collected.md),
[packed-segments-not-compacted](bugs/packed-segments-not-compacted.md),
[scrub-read-the-page-cache](bugs/scrub-read-the-page-cache.md),
[refill-paused-by-forecasts](bugs/refill-paused-by-forecasts.md),
[mirrors-after-a-group-returns](bugs/mirrors-after-a-group-returns.md)

### Clocks and deadlines

[single-clock-deleted-results](bugs/single-clock-deleted-results.md),
[cluster-time-forgot-its-bounds](bugs/cluster-time-forgot-its-bounds.md),
[unconfirmed-time-was-used](bugs/unconfirmed-time-was-used.md),
[backup-uses-local-clock](bugs/backup-uses-local-clock.md),
[deadline-restarts](bugs/deadline-restarts.md),
[batch-deadline-committed](bugs/batch-deadline-committed.md)

### Configuration, backup and upgrades

[refused-edit-is-distributed](bugs/refused-edit-is-distributed.md),
[refused-setting-stops-publication](bugs/refused-setting-stops-publication.md),
[outdated-directory-drops-storage-group](bugs/outdated-directory-drops-storage-group.md),
[move-node-discards-last-copy](bugs/move-node-discards-last-copy.md),
[cluster-command-errors](bugs/cluster-command-errors.md),
[backup-fails-without-a-group](bugs/backup-fails-without-a-group.md),
[restored-latest-looks-fresh](bugs/restored-latest-looks-fresh.md),
[restoration-revives-token](bugs/restoration-revives-token.md),
[interrupted-restoration-queues-studies](bugs/interrupted-restoration-queues-studies.md),
[old-client-backup-omits-data](bugs/old-client-backup-omits-data.md),
[grid-add-during-upgrade](bugs/grid-add-during-upgrade.md),
[upgrade-erased-study-labels](bugs/upgrade-erased-study-labels.md),
[upgrade-strands-coordinators](bugs/upgrade-strands-coordinators.md),
[stored-model-keeps-old-import](bugs/stored-model-keeps-old-import.md)

### Gateways and clients

[sole-writer-conflict](bugs/sole-writer-conflict.md),
[revoked-tokens](bugs/revoked-tokens.md),
[late-proximal-term-delays-convergence](bugs/late-proximal-term-delays-convergence.md),
[outdated-replica-reads](bugs/outdated-replica-reads.md),
[truncated-compressed-upload](bugs/truncated-compressed-upload.md),
[stalled-downloads](bugs/stalled-downloads.md),
[gateway-helpers-and-downloads](bugs/gateway-helpers-and-downloads.md),
[unusual-requests](bugs/unusual-requests.md),
[redirect-as-success](bugs/redirect-as-success.md),
[proxy-variables](bugs/proxy-variables.md),
[repeated-correction](bugs/repeated-correction.md),
[withdrawal-missed-a-resubmission](bugs/withdrawal-missed-a-resubmission.md),
[result-after-grid-readded](bugs/result-after-grid-readded.md),
[follow-exits-on-restart](bugs/follow-exits-on-restart.md),
[no-result-exit-status](bugs/no-result-exit-status.md),
[export-keeps-old-files](bugs/export-keeps-old-files.md),
[contingencies-overwrite-violations](bugs/contingencies-overwrite-violations.md),
[piped-forecast-wrong-digest](bugs/piped-forecast-wrong-digest.md)

### Cases, studies and batches

[correction-after-model-change](bugs/correction-after-model-change.md),
[lost-latest-result](bugs/lost-latest-result.md),
[replay-without-initial-state](bugs/replay-without-initial-state.md),
[replay-of-invalid-batch-study](bugs/replay-of-invalid-batch-study.md),
[request-id-of-a-study](bugs/request-id-of-a-study.md),
[archived-study-requeued](bugs/archived-study-requeued.md),
[batch-id-reuse](bugs/batch-id-reuse.md),
[batch-studies-start-cold](bugs/batch-studies-start-cold.md),
[batch-upload-times-out](bugs/batch-upload-times-out.md),
[archived-batch-summary-times-out](bugs/archived-batch-summary-times-out.md),
[evicted-study-restarts](bugs/evicted-study-restarts.md),
[continuous-priority-forecasts](bugs/continuous-priority-forecasts.md)

### Coordinators and workers

[single-copy-warm-start](bugs/single-copy-warm-start.md),
[deleted-grid-settings-inherited](bugs/deleted-grid-settings-inherited.md),
[deleted-grid-stays-loaded](bugs/deleted-grid-stays-loaded.md),
[epoch-after-etcd-rollback](bugs/epoch-after-etcd-rollback.md),
[leader-without-memory](bugs/leader-without-memory.md),
[leader-without-remote-workers](bugs/leader-without-remote-workers.md),
[lease-on-the-event-loop](bugs/lease-on-the-event-loop.md),
[audit-write-errors](bugs/audit-write-errors.md),
[worker-without-storage](bugs/worker-without-storage.md),
[storage-error-logged-as-lost-replica](bugs/storage-error-logged-as-lost-replica.md),
[standby-state-diverges](bugs/standby-state-diverges.md),
[unequal-replicas](bugs/unequal-replicas.md),
[standby-dropped-early](bugs/standby-dropped-early.md),
[standby-metric-ignores-machines](bugs/standby-metric-ignores-machines.md),
[slow-worker-counted-across-grids](bugs/slow-worker-counted-across-grids.md),
[study-cpu-time-postpones-hedging](bugs/study-cpu-time-postpones-hedging.md),
[health-misses-outages](bugs/health-misses-outages.md)

### Tables and transmission models

[long-csv-row-shifts-values](bugs/long-csv-row-shifts-values.md),
[unclosed-quote-drops-rows](bugs/unclosed-quote-drops-rows.md),
[zero-q-hides-scale](bugs/zero-q-hides-scale.md),
[uncertain-ramp-origins](bugs/uncertain-ramp-origins.md),
[restored-section-stays-open](bugs/restored-section-stays-open.md),
[unloaded-island-infeasible](bugs/unloaded-island-infeasible.md),
[isolated-converter-infeasible](bugs/isolated-converter-infeasible.md),
[nan-in-unused-row](bugs/nan-in-unused-row.md),
[matpower-warnings](bugs/matpower-warnings.md),
[raw-ambiguous-records](bugs/raw-ambiguous-records.md),
[star-point-voltage-limit](bugs/star-point-voltage-limit.md)

### CGMES

[cgmes-exchange-treated-as-load](bugs/cgmes-exchange-treated-as-load.md),
[cgmes-generator-limits](bugs/cgmes-generator-limits.md),
[cgmes-in-service-ignored](bugs/cgmes-in-service-ignored.md),
[cgmes-limit-on-unimported-terminal](bugs/cgmes-limit-on-unimported-terminal.md),
[cgmes-multiple-limit-sets](bugs/cgmes-multiple-limit-sets.md),
[cgmes-operating-mode-ignored](bugs/cgmes-operating-mode-ignored.md),
[cgmes-return-to-service-without-effect](bugs/cgmes-return-to-service-without-effect.md),
[cgmes-same-region-tie-line](bugs/cgmes-same-region-tie-line.md),
[cgmes-several-steady-states](bugs/cgmes-several-steady-states.md),
[cgmes-shared-generating-unit](bugs/cgmes-shared-generating-unit.md)

### Feeder models

[continuation-edits-wrong-element](bugs/continuation-edits-wrong-element.md),
[expcontrol-caps-pv](bugs/expcontrol-caps-pv.md),
[generator-above-rated-kw](bugs/generator-above-rated-kw.md),
[storage-without-kw-limit](bugs/storage-without-kw-limit.md),
[der-beside-constant-power-load](bugs/der-beside-constant-power-load.md),
[isolated-capacitor-closed](bugs/isolated-capacitor-closed.md),
[tap-between-positions](bugs/tap-between-positions.md),
[fixed-tap-ignores-new-model](bugs/fixed-tap-ignores-new-model.md),
[neutral-grounded-by-load](bugs/neutral-grounded-by-load.md),
[neutral-reactor-unrated](bugs/neutral-reactor-unrated.md),
[stray-capacitance-of-open-switch](bugs/stray-capacitance-of-open-switch.md),
[engine-case-folding](bugs/engine-case-folding.md),
[bundle-lacks-data-path](bugs/bundle-lacks-data-path.md)

### Verdicts and the release check

[false-infeasible-on-small-base](bugs/false-infeasible-on-small-base.md),
[overload-with-emergency-limits-blames-feeder](bugs/overload-with-emergency-limits-blames-feeder.md),
[deficit-understated-behind-large-branch](bugs/deficit-understated-behind-large-branch.md),
[verdict-omits-move-limits](bugs/verdict-omits-move-limits.md),
[feeder-outage-fractional-tap](bugs/feeder-outage-fractional-tap.md),
[ungrounded-capacitor-fails-check](bugs/ungrounded-capacitor-fails-check.md),
[zero-objective-with-piecewise-costs](bugs/zero-objective-with-piecewise-costs.md),
[verify-crashes-on-bad-row](bugs/verify-crashes-on-bad-row.md),
[verify-passes-edited-summary](bugs/verify-passes-edited-summary.md),
[verify-passes-other-inputs](bugs/verify-passes-other-inputs.md),
[verify-passes-without-initial-state](bugs/verify-passes-without-initial-state.md)

### Derived results and exports

[n1-false-islanding](bugs/n1-false-islanding.md),
[n1-tolerance-hides-collapse](bugs/n1-tolerance-hides-collapse.md),
[comparison-after-row-insert](bugs/comparison-after-row-insert.md),
[price-components-depend-on-reference](bugs/price-components-depend-on-reference.md),
[non-unique-feeder-prices](bugs/non-unique-feeder-prices.md),
[export-counts-branch-shunts-twice](bugs/export-counts-branch-shunts-twice.md),
[export-omits-engine-state](bugs/export-omits-engine-state.md),
[export-misses-windows-1252-names](bugs/export-misses-windows-1252-names.md)

### Found in the fixes

[acknowledged-loss-serves-replaced-setpoints](bugs/acknowledged-loss-serves-replaced-setpoints.md),
[acknowledgement-skips-archive](bugs/acknowledgement-skips-archive.md),
[address-change-breaks-quorum](bugs/address-change-breaks-quorum.md),
[address-change-strands-etcd-member](bugs/address-change-strands-etcd-member.md),
[arrow-thread-failure-fails-cases](bugs/arrow-thread-failure-fails-cases.md),
[available-power-raises-minimum](bugs/available-power-raises-minimum.md),
[band-search-omitted](bugs/band-search-omitted.md),
[batch-counts-a-lost-study-twice](bugs/batch-counts-a-lost-study-twice.md),
[batch-status-races](bugs/batch-status-races.md),
[bus-tie](bugs/bus-tie.md),
[calm-wind-stops-dc-line](bugs/calm-wind-stops-dc-line.md),
[cgmes-closed-coupler-drops-bus-number](bugs/cgmes-closed-coupler-drops-bus-number.md),
[cgmes-converter-limit](bugs/cgmes-converter-limit.md),
[cgmes-converter-without-target](bugs/cgmes-converter-without-target.md),
[cgmes-generation-treated-as-load](bugs/cgmes-generation-treated-as-load.md),
[cgmes-incomplete-steady-state](bugs/cgmes-incomplete-steady-state.md),
[cgmes-negative-limit-on-open-line](bugs/cgmes-negative-limit-on-open-line.md),
[cgmes-numeric-boolean](bugs/cgmes-numeric-boolean.md),
[cgmes-open-switch-limit](bugs/cgmes-open-switch-limit.md),
[cgmes-outage-keeps-load](bugs/cgmes-outage-keeps-load.md),
[cgmes-outage-keeps-shunts](bugs/cgmes-outage-keeps-shunts.md),
[cgmes-positional-names](bugs/cgmes-positional-names.md),
[cgmes-shared-breaker-limit](bugs/cgmes-shared-breaker-limit.md),
[cgmes-single-bus-island](bugs/cgmes-single-bus-island.md),
[cgmes-switch-classes](bugs/cgmes-switch-classes.md),
[cgmes-terminal-limit-exceeded](bugs/cgmes-terminal-limit-exceeded.md),
[cgmes-zero-limits](bugs/cgmes-zero-limits.md),
[circulating-flow-reported-as-deficit](bugs/circulating-flow-reported-as-deficit.md),
[circulating-flow-understated](bugs/circulating-flow-understated.md),
[cluster-up-resets-gateway-hostname](bugs/cluster-up-resets-gateway-hostname.md),
[collapsed-feeder-without-verdict](bugs/collapsed-feeder-without-verdict.md),
[collected-report-is-committed](bugs/collected-report-is-committed.md),
[collection-after-a-restoration](bugs/collection-after-a-restoration.md),
[collection-between-renewal-and-commit](bugs/collection-between-renewal-and-commit.md),
[collection-drops-screening](bugs/collection-drops-screening.md),
[comma-after-a-quoted-value](bugs/comma-after-a-quoted-value.md),
[comparison-after-bus-insert](bugs/comparison-after-bus-insert.md),
[comparison-of-padded-raw-branches](bugs/comparison-of-padded-raw-branches.md),
[comparison-rematches-own-bus-numbers](bugs/comparison-rematches-own-bus-numbers.md),
[compensator-range-at-lowered-voltage](bugs/compensator-range-at-lowered-voltage.md),
[compensator-secondary-cost](bugs/compensator-secondary-cost.md),
[compensator-shared-limit](bugs/compensator-shared-limit.md),
[compensator-zero-rating](bugs/compensator-zero-rating.md),
[competing-recoveries-never-finish](bugs/competing-recoveries-never-finish.md),
[concurrent-read-raises-key-error](bugs/concurrent-read-raises-key-error.md),
[configuration-command-gaps](bugs/configuration-command-gaps.md),
[confined-load-exceeds-limit](bugs/confined-load-exceeds-limit.md),
[confined-load-ignores-devices](bugs/confined-load-ignores-devices.md),
[confined-loads-at-full-scale](bugs/confined-loads-at-full-scale.md),
[continuation-after-like](bugs/continuation-after-like.md),
[coordinator-keeps-renamed-domains](bugs/coordinator-keeps-renamed-domains.md),
[corrected-single-clock-expires-results](bugs/corrected-single-clock-expires-results.md),
[cut-link-refuses-absent-keys](bugs/cut-link-refuses-absent-keys.md),
[cut-link-refuses-requests](bugs/cut-link-refuses-requests.md),
[cut-link-stops-collections](bugs/cut-link-stops-collections.md),
[damaged-snapshot-hides-revocations](bugs/damaged-snapshot-hides-revocations.md),
[deadlines-stop-after-a-reboot](bugs/deadlines-stop-after-a-reboot.md),
[default-voltage-base](bugs/default-voltage-base.md),
[delta-load-behind-an-open-conductor](bugs/delta-load-behind-an-open-conductor.md),
[displaced-neutral-without-verdict](bugs/displaced-neutral-without-verdict.md),
[eased-test-criteria](bugs/eased-test-criteria.md),
[edge-of-feasibility](bugs/edge-of-feasibility.md),
[excess-called-infeasible](bugs/excess-called-infeasible.md),
[exchange-dropped-without-warning](bugs/exchange-dropped-without-warning.md),
[expired-correction-applies-twice](bugs/expired-correction-applies-twice.md),
[export-ignores-disabled-controls](bugs/export-ignores-disabled-controls.md),
[export-keeps-cvr-curve](bugs/export-keeps-cvr-curve.md),
[export-long-feeder-name](bugs/export-long-feeder-name.md),
[export-of-a-generator-with-an-actual-shape](bugs/export-of-a-generator-with-an-actual-shape.md),
[export-repeats-byte-order-mark](bugs/export-repeats-byte-order-mark.md),
[failed-disk-gives-500](bugs/failed-disk-gives-500.md),
[feeder-distorts-deficits](bugs/feeder-distorts-deficits.md),
[feeder-hides-deficit](bugs/feeder-hides-deficit.md),
[flipped-commit-index-blocks-recovery](bugs/flipped-commit-index-blocks-recovery.md),
[flipped-entry-blocks-recovery](bugs/flipped-entry-blocks-recovery.md),
[flipped-revision-loses-published-result](bugs/flipped-revision-loses-published-result.md),
[flipped-revision-serves-stale-reads](bugs/flipped-revision-serves-stale-reads.md),
[flipped-version-record-blocks-rejoin](bugs/flipped-version-record-blocks-rejoin.md),
[floating-neutral-not-reproduced](bugs/floating-neutral-not-reproduced.md),
[floating-wye-load-does-not-converge](bugs/floating-wye-load-does-not-converge.md),
[forecast-leaves-capability-curve](bugs/forecast-leaves-capability-curve.md),
[forecast-published-after-a-suspension](bugs/forecast-published-after-a-suspension.md),
[former-machine-confirms-old-marks](bugs/former-machine-confirms-old-marks.md),
[former-machine-keeps-running](bugs/former-machine-keeps-running.md),
[former-machine-restarts-etcd](bugs/former-machine-restarts-etcd.md),
[full-disk-keeps-old-configuration](bugs/full-disk-keeps-old-configuration.md),
[full-disk-prevents-replica-reads](bugs/full-disk-prevents-replica-reads.md),
[full-disks-fail-studies](bugs/full-disks-fail-studies.md),
[full-storage-nodes-cannot-move](bugs/full-storage-nodes-cannot-move.md),
[group-addition-ignores-failed-mirror](bugs/group-addition-ignores-failed-mirror.md),
[group-addition-left-manifests-unmirrored](bugs/group-addition-left-manifests-unmirrored.md),
[group-addition-waits-for-other-group](bugs/group-addition-waits-for-other-group.md),
[health-ignores-silent-supervisor](bugs/health-ignores-silent-supervisor.md),
[health-omits-refusing-gateway](bugs/health-omits-refusing-gateway.md),
[idle-island-keeps-ramp](bugs/idle-island-keeps-ramp.md),
[idle-island-misjudged](bugs/idle-island-misjudged.md),
[import-island-infeasible](bugs/import-island-infeasible.md),
[initial-state-ignored-silently](bugs/initial-state-ignored-silently.md),
[intact-fuse-locks-capacitor](bugs/intact-fuse-locks-capacitor.md),
[interrupted-move-skips-its-checks](bugs/interrupted-move-skips-its-checks.md),
[interrupted-resume-keeps-revoked-token](bugs/interrupted-resume-keeps-revoked-token.md),
[interrupted-resume-revives-token](bugs/interrupted-resume-revives-token.md),
[interval-title-refused](bugs/interval-title-refused.md),
[invalid-row-above-header](bugs/invalid-row-above-header.md),
[island-ramps-up-unlimited](bugs/island-ramps-up-unlimited.md),
[label-sets-etcd-version](bugs/label-sets-etcd-version.md),
[large-deficit-understates-others](bugs/large-deficit-understates-others.md),
[late-study-after-withdrawal](bugs/late-study-after-withdrawal.md),
[late-write-after-partition](bugs/late-write-after-partition.md),
[later-backup-extends-a-revoked-token](bugs/later-backup-extends-a-revoked-token.md),
[limit-at-a-der-bound](bugs/limit-at-a-der-bound.md),
[linked-grid-reads-other-files](bugs/linked-grid-reads-other-files.md),
[list-omits-lost-grid](bugs/list-omits-lost-grid.md),
[load-between-sides-of-a-jump](bugs/load-between-sides-of-a-jump.md),
[load-on-its-vlow-kink](bugs/load-on-its-vlow-kink.md),
[load-stays-outside-its-band](bugs/load-stays-outside-its-band.md),
[long-poll-returns-a-successor](bugs/long-poll-returns-a-successor.md),
[lost-correction-before-a-later-loss](bugs/lost-correction-before-a-later-loss.md),
[lost-grid-cannot-be-added](bugs/lost-grid-cannot-be-added.md),
[lost-load-beside-a-half-open-line](bugs/lost-load-beside-a-half-open-line.md),
[lost-manifest-shares-a-blob](bugs/lost-manifest-shares-a-blob.md),
[lost-restoration-taken-for-deletion](bugs/lost-restoration-taken-for-deletion.md),
[lost-retention-change-expires-results](bugs/lost-retention-change-expires-results.md),
[lost-worker-changes-a-verdict](bugs/lost-worker-changes-a-verdict.md),
[lower-revision-never-compared](bugs/lower-revision-never-compared.md),
[lowered-voltage-limit-false-verdict](bugs/lowered-voltage-limit-false-verdict.md),
[marginal-feeder-omitted](bugs/marginal-feeder-omitted.md),
[marginal-imbalance-garbles-verdict](bugs/marginal-imbalance-garbles-verdict.md),
[matpower-surplus-names](bugs/matpower-surplus-names.md),
[migration-marks-tapped-load-internal](bugs/migration-marks-tapped-load-internal.md),
[minority-mark-is-confirmed](bugs/minority-mark-is-confirmed.md),
[missed-comparison-publishes-late](bugs/missed-comparison-publishes-late.md),
[moved-member-keeps-old-log](bugs/moved-member-keeps-old-log.md),
[moved-member-lacks-predecessor](bugs/moved-member-lacks-predecessor.md),
[n1-pump-is-lost-load](bugs/n1-pump-is-lost-load.md),
[nested-replay-starts-warm](bugs/nested-replay-starts-warm.md),
[nonconvex-curve-breaks-ramp](bugs/nonconvex-curve-breaks-ramp.md),
[note-with-commas-refused](bugs/note-with-commas-refused.md),
[old-log-names-a-deleted-archive](bugs/old-log-names-a-deleted-archive.md),
[old-move-node-discards-last-copy](bugs/old-move-node-discards-last-copy.md),
[old-replica-is-ready-beside-a-lagging-peer](bugs/old-replica-is-ready-beside-a-lagging-peer.md),
[old-storage-disk-revives-token](bugs/old-storage-disk-revives-token.md),
[omitted-causes](bugs/omitted-causes.md),
[only-reachable-member-is-corrupt](bugs/only-reachable-member-is-corrupt.md),
[open-delta-false-infeasible](bugs/open-delta-false-infeasible.md),
[open-load-uninitialized-currents](bugs/open-load-uninitialized-currents.md),
[open-ungrounded-capacitor](bugs/open-ungrounded-capacitor.md),
[parallel-exports-lose-files](bugs/parallel-exports-lose-files.md),
[partly-open-switch](bugs/partly-open-switch.md),
[paused-child-processes](bugs/paused-child-processes.md),
[paused-leader-publishes-late](bugs/paused-leader-publishes-late.md),
[paused-machine-shortens-retention](bugs/paused-machine-shortens-retention.md),
[paused-parser-stops-grid](bugs/paused-parser-stops-grid.md),
[piped-correction-refused](bugs/piped-correction-refused.md),
[probe-read-as-success](bugs/probe-read-as-success.md),
[races-in-cluster-tests](bugs/races-in-cluster-tests.md),
[rating-scale-overloads-shared-breaker](bugs/rating-scale-overloads-shared-breaker.md),
[raw-deflate-refused](bugs/raw-deflate-refused.md),
[raw-padded-generator-id](bugs/raw-padded-generator-id.md),
[readers-refuse-priority-correction](bugs/readers-refuse-priority-correction.md),
[rebuilt-cluster-uses-old-table-rules](bugs/rebuilt-cluster-uses-old-table-rules.md),
[recovery-prefers-abandoned-log](bugs/recovery-prefers-abandoned-log.md),
[refined-direction-not-finite](bugs/refined-direction-not-finite.md),
[reflex-corner-false-verdict](bugs/reflex-corner-false-verdict.md),
[remaining-machine-keeps-its-share](bugs/remaining-machine-keeps-its-share.md),
[renamed-domains-restart-replicas](bugs/renamed-domains-restart-replicas.md),
[repair-interrupts-defragmentation](bugs/repair-interrupts-defragmentation.md),
[repeated-addition-adds-second-group](bugs/repeated-addition-adds-second-group.md),
[replaced-hosts-acknowledge-writes](bugs/replaced-hosts-acknowledge-writes.md),
[rescaled-run-held-by-windows](bugs/rescaled-run-held-by-windows.md),
[rescaled-run-lost-cases](bugs/rescaled-run-lost-cases.md),
[reset-refuses-ungrounded-capacitor](bugs/reset-refuses-ungrounded-capacitor.md),
[restoration-onto-full-disks](bugs/restoration-onto-full-disks.md),
[restore-keeps-revoked-overlap](bugs/restore-keeps-revoked-overlap.md),
[restore-uses-other-configuration](bugs/restore-uses-other-configuration.md),
[results-dearer-than-documented](bugs/results-dearer-than-documented.md),
[resumed-gateway-hides-stale](bugs/resumed-gateway-hides-stale.md),
[resumed-host-ignores-deadlines](bugs/resumed-host-ignores-deadlines.md),
[resumed-log-revives-token](bugs/resumed-log-revives-token.md),
[returning-host-undoes-revocation](bugs/returning-host-undoes-revocation.md),
[reused-feeder-warnings](bugs/reused-feeder-warnings.md),
[rows-above-header-dropped](bugs/rows-above-header-dropped.md),
[screening-counts-reserve-twice](bugs/screening-counts-reserve-twice.md),
[screening-extrapolates-curve](bugs/screening-extrapolates-curve.md),
[screening-uses-restored-voltage-limit](bugs/screening-uses-restored-voltage-limit.md),
[second-port-change-refuses-forecasts](bugs/second-port-change-refuses-forecasts.md),
[shared-breaker-limit-exceeded](bugs/shared-breaker-limit-exceeded.md),
[shunt-load-island-shut-down](bugs/shunt-load-island-shut-down.md),
[singular-pivot-refuses-result](bugs/singular-pivot-refuses-result.md),
[slow-lookup-blocks-restart](bugs/slow-lookup-blocks-restart.md),
[slow-single-clock-expires-results](bugs/slow-single-clock-expires-results.md),
[small-base-loses-verdicts](bugs/small-base-loses-verdicts.md),
[stable-wye-load-refused](bugs/stable-wye-load-refused.md),
[status-ignores-silent-supervisor](bugs/status-ignores-silent-supervisor.md),
[status-prints-revoked-token](bugs/status-prints-revoked-token.md),
[status-timeout-replaces-log](bugs/status-timeout-replaces-log.md),
[steady-download-disconnected](bugs/steady-download-disconnected.md),
[stopped-cluster-accepts-every-move](bugs/stopped-cluster-accepts-every-move.md),
[storage-leads-without-a-change](bugs/storage-leads-without-a-change.md),
[storage-var-threshold-false-verdict](bugs/storage-var-threshold-false-verdict.md),
[stored-storage-without-power-limit](bugs/stored-storage-without-power-limit.md),
[straggler-among-unequal-replicas](bugs/straggler-among-unequal-replicas.md),
[summary-after-dropped-page](bugs/summary-after-dropped-page.md),
[surplus-called-infeasible](bugs/surplus-called-infeasible.md),
[survivor-discards-mark-of-first-publications](bugs/survivor-discards-mark-of-first-publications.md),
[survivor-discards-needed-mark](bugs/survivor-discards-needed-mark.md),
[survivor-guesses-rebuild](bugs/survivor-guesses-rebuild.md),
[survivors-refuse-restored-grid](bugs/survivors-refuse-restored-grid.md),
[suspended-gateway-applies-late-write](bugs/suspended-gateway-applies-late-write.md),
[suspended-host-keeps-cached-marks](bugs/suspended-host-keeps-cached-marks.md),
[suspended-host-keeps-old-time](bugs/suspended-host-keeps-old-time.md),
[suspended-host-serves-expired-results](bugs/suspended-host-serves-expired-results.md),
[switch-command-with-an-empty-parameter](bugs/switch-command-with-an-empty-parameter.md),
[switch-command-without-a-terminal](bugs/switch-command-without-a-terminal.md),
[terminal-limit-caps-curve](bugs/terminal-limit-caps-curve.md),
[test-deletes-an-unindexed-blob](bugs/test-deletes-an-unindexed-blob.md),
[token-generation-from-a-fast-clock](bugs/token-generation-from-a-fast-clock.md),
[token-set-twice-survives-restoration](bugs/token-set-twice-survives-restoration.md),
[torn-audit-line](bugs/torn-audit-line.md),
[unchecked-moves-and-resume](bugs/unchecked-moves-and-resume.md),
[unconfirmed-clock-sets-stale](bugs/unconfirmed-clock-sets-stale.md),
[unconfirmed-leader-keeps-its-lease](bugs/unconfirmed-leader-keeps-its-lease.md),
[unit-and-curve-constraints](bugs/unit-and-curve-constraints.md),
[unit-below-its-minimum](bugs/unit-below-its-minimum.md),
[unit-limit-applies-to-each-machine](bugs/unit-limit-applies-to-each-machine.md),
[unit-split-breaks-ramp](bugs/unit-split-breaks-ramp.md),
[unnamed-column-ignored](bugs/unnamed-column-ignored.md),
[unreachable-hosts-admit-saved-token](bugs/unreachable-hosts-admit-saved-token.md),
[unstable-power-flow-published](bugs/unstable-power-flow-published.md),
[upgrade-changes-exported-generator](bugs/upgrade-changes-exported-generator.md),
[upgrade-changes-saved-export](bugs/upgrade-changes-saved-export.md),
[upgrade-ignores-new-fixed-tap](bugs/upgrade-ignores-new-fixed-tap.md),
[upgrade-refuses-right-model](bugs/upgrade-refuses-right-model.md),
[upgraded-gateway-accepts-revoked-token](bugs/upgraded-gateway-accepts-revoked-token.md),
[var-threshold-transmission-verdict](bugs/var-threshold-transmission-verdict.md),
[verdict-ignores-unsearched-choices](bugs/verdict-ignores-unsearched-choices.md),
[verify-blames-inputs-of-earlier-result](bugs/verify-blames-inputs-of-earlier-result.md),
[violations-list-met-limits](bugs/violations-list-met-limits.md),
[voltage-level-title-refused](bugs/voltage-level-title-refused.md),
[vsc-exceeds-imax](bugs/vsc-exceeds-imax.md),
[weakened-tests](bugs/weakened-tests.md),
[write-fence-keys](bugs/write-fence-keys.md)
