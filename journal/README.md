# Journal

One file per key decision, with its options, measurements and failures, and one per [bug](#bugs-found-in-7f6e97a7). A file describes the code at the commits that it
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
- [Constraint families](constraint-families.md)
- [Shedding load within one run](priced-shortages.md)
- [Naming the cause of shed load](shedding-causes.md)
- [A shortage took feeders beyond their emergency limits](emergency-limits-as-constraints.md)
- [A feeder sheds its own load, and a short bus bounds its excesses](feeder-load-shedding.md)
- [Decisions in the feeders instead of further runs](local-decisions.md)
- [Deleting the ladder of stages](deleting-the-ladder.md)
- [Screening every outage in SIMD lanes](fast-screening.md)
- [Preventive N-1 rows in the master](security-rows.md)
- [The release check of N-1 security](security-release-check.md)
- [Reserves and interfaces](reserves-and-interfaces.md)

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
- [CGMES branches and shunts take their values from the archive](cgmes-electrical-values.md)
- [Limits in amperes, limits with a direction, and emergency ratings](current-limits-and-emergency-ratings.md)
- [One declaration of each result table](result-tables.md)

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
- [An identity for each machine](machine-identity.md)
- [One read path, in one round trip](one-read-path.md)
- [Finding a slow host, and moving the leaders away](slow-hosts.md)
- [Serving from the only host that is left](lone-host.md)
- [Growing a cluster while it serves](online-growth.md)
- [Two sites and a witness](sites.md)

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
- [The campaign of request histories](history-campaign.md)
- [The cost of the correctness fixes](cost-of-the-fixes.md)
- [Scheduling the tests](test-scheduling.md)
- [What the fixes of 7f6e97a7's known bugs cost at full scale](cost-of-the-known-bugs-fixes.md)
- [Full-scale measurements of N-1 security and the faster solver](one-run-at-full-scale.md)
- [Where a feeder's interval goes](feeder-profile.md)

## Bugs found in 7f6e97a7

Most of those that it listed as known issues are in the next section.

- [A feeder's setpoints were never flagged stale](setpoints-lack-stale-flag.md)
- [A feeder of 50 kW set its bus's price](small-feeder-sets-bus-price.md)
- [A starting unit was sent to its `Pmin` at once](starting-unit-exceeds-its-ramp.md)
- [An omitted `stored_kwh` reset a battery](stored-energy-carried-over.md)
- [Equal forecasts had different objectives in the fault campaigns](campaign-forecasts-drain-batteries.md)
- [A fuse that blew during the import removed its load](protection-trips-at-import.md)
- [Only a line's first wire was rated](wire-ratings.md)
- [An ungrounded secondary with a short cable was refused](ungrounded-section-refused.md)
- [A 50 Hz model was told to set 60 Hz](base-frequency-advice.md)
- [`grid add` uploaded any file that a model named](bundle-includes-outside-files.md)
- [A forecast's `status` column was ignored](column-synonyms.md)
- [A feasible case failed the release check behind a small transformer](voltage-error-behind-a-weak-branch.md)
- [A voter that had lost its vote gave one revision two contents](forgotten-vote-splits-configuration.md)
- [Two assumptions about etcd](etcd-meta-pages-and-versions.md)
- [Hosts that were rebuilt from the directories of `cluster init` revived the initial tokens](init-revives-tokens.md)
- [Certificates expired silently](certificate-renewal.md)
- [A single machine's results expired early in another cluster](clock-gaps-leave-with-the-grid.md)

## Bugs found in 09ab128

Each file says who found the bug, how it showed, its cause, its fix and its test.

### Open or kept

[open-solver-defects](open-solver-defects.md),
[old-disk-images-and-late-host](old-disk-images-and-late-host.md),
[marks-of-a-cut-off-group](marks-of-a-cut-off-group.md),
[old-gateway-confirms-withdrawal](old-gateway-confirms-withdrawal.md),
[memory-per-blob](memory-per-blob.md),
[overload-and-dropped-connections](overload-and-dropped-connections.md),
[feeder-warnings-reviewed](feeder-warnings-reviewed.md),
[raw-stored-states](raw-stored-states.md),
[reboot-beside-a-dead-host](reboot-beside-a-dead-host.md),
[pv-not-curtailed-below-var-threshold](pv-not-curtailed-below-var-threshold.md),
[antifloat-resonance-fails-release-check](antifloat-resonance-fails-release-check.md),
[marginal-verdict-of-seed-9504](marginal-verdict-of-seed-9504.md),
[ready-replica-lacks-restored-blobs](ready-replica-lacks-restored-blobs.md)

### etcd

[rejoin-spreads-corruption](rejoin-spreads-corruption.md),
[host-loss-during-rejoin](host-loss-during-rejoin.md),
[log-text-discards-etcd-directory](log-text-discards-etcd-directory.md),
[replaced-host-evicts-successor](replaced-host-evicts-successor.md),
[reused-host-name-evicts-member](reused-host-name-evicts-member.md),
[recovery-chooses-failing-member](recovery-chooses-failing-member.md),
[resume-from-one-log](resume-from-one-log.md),
[etcd-maintenance](etcd-maintenance.md),
[damaged-etcd-records](damaged-etcd-records.md),
[silent-watch](silent-watch.md),
[outdated-marks-hid-a-loss](outdated-marks-hid-a-loss.md)

### Storage and garbage collection

[collection-enlarged-a-loss](collection-enlarged-a-loss.md),
[blobs-outlived-the-grace-period](blobs-outlived-the-grace-period.md),
[collection-on-a-full-disk](collection-on-a-full-disk.md),
[studies-never-collected](studies-never-collected.md),
[packed-segments-not-compacted](packed-segments-not-compacted.md),
[scrub-read-the-page-cache](scrub-read-the-page-cache.md),
[refill-paused-by-forecasts](refill-paused-by-forecasts.md),
[mirrors-after-a-group-returns](mirrors-after-a-group-returns.md)

### Clocks and deadlines

[single-clock-deleted-results](single-clock-deleted-results.md),
[cluster-time-forgot-its-bounds](cluster-time-forgot-its-bounds.md),
[unconfirmed-time-was-used](unconfirmed-time-was-used.md),
[backup-uses-local-clock](backup-uses-local-clock.md),
[deadline-restarts](deadline-restarts.md),
[batch-deadline-committed](batch-deadline-committed.md)

### Configuration, backup and upgrades

[refused-edit-is-distributed](refused-edit-is-distributed.md),
[refused-setting-stops-publication](refused-setting-stops-publication.md),
[outdated-directory-drops-storage-group](outdated-directory-drops-storage-group.md),
[move-node-discards-last-copy](move-node-discards-last-copy.md),
[cluster-command-errors](cluster-command-errors.md),
[backup-fails-without-a-group](backup-fails-without-a-group.md),
[restored-latest-looks-fresh](restored-latest-looks-fresh.md),
[restoration-revives-token](restoration-revives-token.md),
[interrupted-restoration-queues-studies](interrupted-restoration-queues-studies.md),
[old-client-backup-omits-data](old-client-backup-omits-data.md),
[grid-add-during-upgrade](grid-add-during-upgrade.md),
[upgrade-erased-study-labels](upgrade-erased-study-labels.md),
[upgrade-strands-coordinators](upgrade-strands-coordinators.md),
[stored-model-keeps-old-import](stored-model-keeps-old-import.md)

### Gateways and clients

[sole-writer-conflict](sole-writer-conflict.md),
[revoked-tokens](revoked-tokens.md),
[late-proximal-term-delays-convergence](late-proximal-term-delays-convergence.md),
[late-writes](late-writes.md),
[outdated-replica-reads](outdated-replica-reads.md),
[truncated-compressed-upload](truncated-compressed-upload.md),
[stalled-downloads](stalled-downloads.md),
[gateway-helpers-and-downloads](gateway-helpers-and-downloads.md),
[unusual-requests](unusual-requests.md),
[redirect-as-success](redirect-as-success.md),
[proxy-variables](proxy-variables.md),
[repeated-correction](repeated-correction.md),
[withdrawal-missed-a-resubmission](withdrawal-missed-a-resubmission.md),
[result-after-grid-readded](result-after-grid-readded.md),
[follow-exits-on-restart](follow-exits-on-restart.md),
[no-result-exit-status](no-result-exit-status.md),
[export-keeps-old-files](export-keeps-old-files.md),
[contingencies-overwrite-violations](contingencies-overwrite-violations.md),
[piped-forecast-wrong-digest](piped-forecast-wrong-digest.md)

### Cases, studies and batches

[correction-after-model-change](correction-after-model-change.md),
[lost-latest-result](lost-latest-result.md),
[replay-without-initial-state](replay-without-initial-state.md),
[replay-of-invalid-batch-study](replay-of-invalid-batch-study.md),
[request-id-of-a-study](request-id-of-a-study.md),
[archived-study-requeued](archived-study-requeued.md),
[batch-id-reuse](batch-id-reuse.md),
[batch-studies-start-cold](batch-studies-start-cold.md),
[batch-upload-times-out](batch-upload-times-out.md),
[archived-batch-summary-times-out](archived-batch-summary-times-out.md),
[evicted-study-restarts](evicted-study-restarts.md),
[continuous-priority-forecasts](continuous-priority-forecasts.md)

### Coordinators and workers

[single-copy-warm-start](single-copy-warm-start.md),
[deleted-grid-settings-inherited](deleted-grid-settings-inherited.md),
[deleted-grid-stays-loaded](deleted-grid-stays-loaded.md),
[epoch-after-etcd-rollback](epoch-after-etcd-rollback.md),
[leader-without-memory](leader-without-memory.md),
[leader-without-remote-workers](leader-without-remote-workers.md),
[lease-on-the-event-loop](lease-on-the-event-loop.md),
[audit-write-errors](audit-write-errors.md),
[worker-without-storage](worker-without-storage.md),
[storage-error-logged-as-lost-replica](storage-error-logged-as-lost-replica.md),
[standby-state-diverges](standby-state-diverges.md),
[unequal-replicas](unequal-replicas.md),
[standby-dropped-early](standby-dropped-early.md),
[standby-metric-ignores-machines](standby-metric-ignores-machines.md),
[slow-worker-counted-across-grids](slow-worker-counted-across-grids.md),
[study-cpu-time-postpones-hedging](study-cpu-time-postpones-hedging.md),
[health-misses-outages](health-misses-outages.md)

### Tables and transmission models

[long-csv-row-shifts-values](long-csv-row-shifts-values.md),
[unclosed-quote-drops-rows](unclosed-quote-drops-rows.md),
[zero-q-hides-scale](zero-q-hides-scale.md),
[uncertain-ramp-origins](uncertain-ramp-origins.md),
[restored-section-stays-open](restored-section-stays-open.md),
[unloaded-island-infeasible](unloaded-island-infeasible.md),
[isolated-converter-infeasible](isolated-converter-infeasible.md),
[nan-in-unused-row](nan-in-unused-row.md),
[matpower-warnings](matpower-warnings.md),
[raw-ambiguous-records](raw-ambiguous-records.md),
[star-point-voltage-limit](star-point-voltage-limit.md)

### CGMES

[cgmes-exchange-treated-as-load](cgmes-exchange-treated-as-load.md),
[cgmes-generator-limits](cgmes-generator-limits.md),
[cgmes-in-service-ignored](cgmes-in-service-ignored.md),
[cgmes-limit-on-unimported-terminal](cgmes-limit-on-unimported-terminal.md),
[cgmes-multiple-limit-sets](cgmes-multiple-limit-sets.md),
[cgmes-operating-mode-ignored](cgmes-operating-mode-ignored.md),
[cgmes-return-to-service-without-effect](cgmes-return-to-service-without-effect.md),
[cgmes-same-region-tie-line](cgmes-same-region-tie-line.md),
[cgmes-several-steady-states](cgmes-several-steady-states.md),
[cgmes-shared-generating-unit](cgmes-shared-generating-unit.md)

### Feeder models

[continuation-edits-wrong-element](continuation-edits-wrong-element.md),
[expcontrol-caps-pv](expcontrol-caps-pv.md),
[generator-above-rated-kw](generator-above-rated-kw.md),
[storage-without-kw-limit](storage-without-kw-limit.md),
[der-beside-constant-power-load](der-beside-constant-power-load.md),
[isolated-capacitor-closed](isolated-capacitor-closed.md),
[tap-between-positions](tap-between-positions.md),
[fixed-tap-ignores-new-model](fixed-tap-ignores-new-model.md),
[neutral-grounded-by-load](neutral-grounded-by-load.md),
[neutral-reactor-unrated](neutral-reactor-unrated.md),
[stray-capacitance-of-open-switch](stray-capacitance-of-open-switch.md),
[engine-case-folding](engine-case-folding.md),
[bundle-lacks-data-path](bundle-lacks-data-path.md)

### Verdicts and the release check

[false-infeasible-on-small-base](false-infeasible-on-small-base.md),
[overload-with-emergency-limits-blames-feeder](overload-with-emergency-limits-blames-feeder.md),
[deficit-understated-behind-large-branch](deficit-understated-behind-large-branch.md),
[verdict-omits-move-limits](verdict-omits-move-limits.md),
[feeder-outage-fractional-tap](feeder-outage-fractional-tap.md),
[ungrounded-capacitor-fails-check](ungrounded-capacitor-fails-check.md),
[zero-objective-with-piecewise-costs](zero-objective-with-piecewise-costs.md),
[verify-crashes-on-bad-row](verify-crashes-on-bad-row.md),
[verify-passes-edited-summary](verify-passes-edited-summary.md),
[verify-passes-other-inputs](verify-passes-other-inputs.md),
[verify-passes-without-initial-state](verify-passes-without-initial-state.md)

### Derived results and exports

[n1-false-islanding](n1-false-islanding.md),
[n1-tolerance-hides-collapse](n1-tolerance-hides-collapse.md),
[comparison-after-row-insert](comparison-after-row-insert.md),
[price-components-depend-on-reference](price-components-depend-on-reference.md),
[non-unique-feeder-prices](non-unique-feeder-prices.md),
[export-counts-branch-shunts-twice](export-counts-branch-shunts-twice.md),
[export-omits-engine-state](export-omits-engine-state.md),
[export-misses-windows-1252-names](export-misses-windows-1252-names.md)

### Found in the fixes

[acknowledged-loss-serves-replaced-setpoints](acknowledged-loss-serves-replaced-setpoints.md),
[acknowledgement-skips-archive](acknowledgement-skips-archive.md),
[address-change-breaks-quorum](address-change-breaks-quorum.md),
[address-change-strands-etcd-member](address-change-strands-etcd-member.md),
[arrow-thread-failure-fails-cases](arrow-thread-failure-fails-cases.md),
[available-power-raises-minimum](available-power-raises-minimum.md),
[back-fed-delta-load-has-no-verdict](back-fed-delta-load-has-no-verdict.md),
[band-search-exceeds-budget](band-search-exceeds-budget.md),
[band-search-omitted](band-search-omitted.md),
[batch-counts-a-lost-study-twice](batch-counts-a-lost-study-twice.md),
[batch-status-races](batch-status-races.md),
[bus-tie](bus-tie.md),
[calm-wind-stops-dc-line](calm-wind-stops-dc-line.md),
[cgmes-closed-coupler-drops-bus-number](cgmes-closed-coupler-drops-bus-number.md),
[cgmes-converter-limit](cgmes-converter-limit.md),
[cgmes-converter-without-target](cgmes-converter-without-target.md),
[cgmes-generation-treated-as-load](cgmes-generation-treated-as-load.md),
[cgmes-incomplete-steady-state](cgmes-incomplete-steady-state.md),
[cgmes-negative-limit-on-open-line](cgmes-negative-limit-on-open-line.md),
[cgmes-numeric-boolean](cgmes-numeric-boolean.md),
[cgmes-open-switch-limit](cgmes-open-switch-limit.md),
[cgmes-outage-keeps-load](cgmes-outage-keeps-load.md),
[cgmes-outage-keeps-shunts](cgmes-outage-keeps-shunts.md),
[cgmes-positional-names](cgmes-positional-names.md),
[cgmes-shared-breaker-limit](cgmes-shared-breaker-limit.md),
[cgmes-single-bus-island](cgmes-single-bus-island.md),
[cgmes-switch-classes](cgmes-switch-classes.md),
[cgmes-terminal-limit-exceeded](cgmes-terminal-limit-exceeded.md),
[cgmes-zero-limits](cgmes-zero-limits.md),
[circulating-flow-reported-as-deficit](circulating-flow-reported-as-deficit.md),
[circulating-flow-understated](circulating-flow-understated.md),
[clock-jump-of-a-peer-sets-stale](clock-jump-of-a-peer-sets-stale.md),
[cluster-up-resets-gateway-hostname](cluster-up-resets-gateway-hostname.md),
[collapse-with-delta-load](collapse-with-delta-load.md),
[collapsed-feeder-without-verdict](collapsed-feeder-without-verdict.md),
[collected-report-is-committed](collected-report-is-committed.md),
[collection-after-a-restoration](collection-after-a-restoration.md),
[collection-between-renewal-and-commit](collection-between-renewal-and-commit.md),
[collection-drops-screening](collection-drops-screening.md),
[comma-after-a-quoted-value](comma-after-a-quoted-value.md),
[comparison-after-bus-insert](comparison-after-bus-insert.md),
[comparison-of-padded-raw-branches](comparison-of-padded-raw-branches.md),
[comparison-rematches-own-bus-numbers](comparison-rematches-own-bus-numbers.md),
[compensator-range-at-lowered-voltage](compensator-range-at-lowered-voltage.md),
[compensator-secondary-cost](compensator-secondary-cost.md),
[compensator-shared-limit](compensator-shared-limit.md),
[compensator-zero-rating](compensator-zero-rating.md),
[competing-recoveries-never-finish](competing-recoveries-never-finish.md),
[concurrent-read-raises-key-error](concurrent-read-raises-key-error.md),
[configuration-command-gaps](configuration-command-gaps.md),
[confined-load-exceeds-limit](confined-load-exceeds-limit.md),
[confined-load-ignores-devices](confined-load-ignores-devices.md),
[confined-loads-at-full-scale](confined-loads-at-full-scale.md),
[continuation-after-like](continuation-after-like.md),
[coordinator-keeps-renamed-domains](coordinator-keeps-renamed-domains.md),
[corrected-single-clock-expires-results](corrected-single-clock-expires-results.md),
[cut-link-refuses-absent-keys](cut-link-refuses-absent-keys.md),
[cut-link-refuses-requests](cut-link-refuses-requests.md),
[cut-link-stops-collections](cut-link-stops-collections.md),
[damaged-snapshot-hides-revocations](damaged-snapshot-hides-revocations.md),
[deadlines-stop-after-a-reboot](deadlines-stop-after-a-reboot.md),
[default-voltage-base](default-voltage-base.md),
[delta-load-behind-an-open-conductor](delta-load-behind-an-open-conductor.md),
[displaced-neutral-without-verdict](displaced-neutral-without-verdict.md),
[eased-test-criteria](eased-test-criteria.md),
[edge-of-feasibility](edge-of-feasibility.md),
[excess-called-infeasible](excess-called-infeasible.md),
[exchange-dropped-without-warning](exchange-dropped-without-warning.md),
[expired-correction-applies-twice](expired-correction-applies-twice.md),
[export-ignores-disabled-controls](export-ignores-disabled-controls.md),
[export-keeps-cvr-curve](export-keeps-cvr-curve.md),
[export-long-feeder-name](export-long-feeder-name.md),
[export-of-a-generator-with-an-actual-shape](export-of-a-generator-with-an-actual-shape.md),
[export-repeats-byte-order-mark](export-repeats-byte-order-mark.md),
[failed-disk-gives-500](failed-disk-gives-500.md),
[feeder-distorts-deficits](feeder-distorts-deficits.md),
[feeder-hides-deficit](feeder-hides-deficit.md),
[flipped-commit-index-blocks-recovery](flipped-commit-index-blocks-recovery.md),
[flipped-entry-blocks-recovery](flipped-entry-blocks-recovery.md),
[flipped-revision-loses-published-result](flipped-revision-loses-published-result.md),
[flipped-revision-serves-stale-reads](flipped-revision-serves-stale-reads.md),
[flipped-version-record-blocks-rejoin](flipped-version-record-blocks-rejoin.md),
[floating-neutral-not-reproduced](floating-neutral-not-reproduced.md),
[floating-wye-load-does-not-converge](floating-wye-load-does-not-converge.md),
[forecast-leaves-capability-curve](forecast-leaves-capability-curve.md),
[forecast-published-after-a-suspension](forecast-published-after-a-suspension.md),
[former-machine-confirms-old-marks](former-machine-confirms-old-marks.md),
[former-machine-keeps-running](former-machine-keeps-running.md),
[former-machine-restarts-etcd](former-machine-restarts-etcd.md),
[full-disk-keeps-old-configuration](full-disk-keeps-old-configuration.md),
[full-disk-prevents-replica-reads](full-disk-prevents-replica-reads.md),
[full-disks-fail-studies](full-disks-fail-studies.md),
[full-storage-nodes-cannot-move](full-storage-nodes-cannot-move.md),
[group-addition-ignores-failed-mirror](group-addition-ignores-failed-mirror.md),
[group-addition-left-manifests-unmirrored](group-addition-left-manifests-unmirrored.md),
[group-addition-waits-for-other-group](group-addition-waits-for-other-group.md),
[health-ignores-silent-supervisor](health-ignores-silent-supervisor.md),
[health-omits-refusing-gateway](health-omits-refusing-gateway.md),
[idle-island-keeps-ramp](idle-island-keeps-ramp.md),
[idle-island-misjudged](idle-island-misjudged.md),
[import-island-infeasible](import-island-infeasible.md),
[initial-state-ignored-silently](initial-state-ignored-silently.md),
[intact-fuse-locks-capacitor](intact-fuse-locks-capacitor.md),
[interrupted-move-skips-its-checks](interrupted-move-skips-its-checks.md),
[interrupted-resume-keeps-revoked-token](interrupted-resume-keeps-revoked-token.md),
[interrupted-resume-revives-token](interrupted-resume-revives-token.md),
[interval-title-refused](interval-title-refused.md),
[invalid-row-above-header](invalid-row-above-header.md),
[island-ramps-up-unlimited](island-ramps-up-unlimited.md),
[label-sets-etcd-version](label-sets-etcd-version.md),
[large-deficit-understates-others](large-deficit-understates-others.md),
[late-study-after-withdrawal](late-study-after-withdrawal.md),
[late-write-after-partition](late-write-after-partition.md),
[later-backup-extends-a-revoked-token](later-backup-extends-a-revoked-token.md),
[limit-at-a-der-bound](limit-at-a-der-bound.md),
[linked-grid-reads-other-files](linked-grid-reads-other-files.md),
[list-omits-lost-grid](list-omits-lost-grid.md),
[load-between-sides-of-a-jump](load-between-sides-of-a-jump.md),
[load-on-its-vlow-kink](load-on-its-vlow-kink.md),
[load-stays-outside-its-band](load-stays-outside-its-band.md),
[long-poll-returns-a-successor](long-poll-returns-a-successor.md),
[lost-correction-before-a-later-loss](lost-correction-before-a-later-loss.md),
[lost-grid-cannot-be-added](lost-grid-cannot-be-added.md),
[lost-load-beside-a-half-open-line](lost-load-beside-a-half-open-line.md),
[lost-manifest-shares-a-blob](lost-manifest-shares-a-blob.md),
[lost-restoration-taken-for-deletion](lost-restoration-taken-for-deletion.md),
[lost-retention-change-expires-results](lost-retention-change-expires-results.md),
[lost-worker-changes-a-verdict](lost-worker-changes-a-verdict.md),
[lower-revision-never-compared](lower-revision-never-compared.md),
[lowered-voltage-limit-false-verdict](lowered-voltage-limit-false-verdict.md),
[marginal-feeder-omitted](marginal-feeder-omitted.md),
[marginal-imbalance-garbles-verdict](marginal-imbalance-garbles-verdict.md),
[matpower-surplus-names](matpower-surplus-names.md),
[migration-marks-tapped-load-internal](migration-marks-tapped-load-internal.md),
[minority-mark-is-confirmed](minority-mark-is-confirmed.md),
[missed-comparison-publishes-late](missed-comparison-publishes-late.md),
[moved-member-keeps-old-log](moved-member-keeps-old-log.md),
[moved-member-lacks-predecessor](moved-member-lacks-predecessor.md),
[n1-pump-is-lost-load](n1-pump-is-lost-load.md),
[nested-replay-starts-warm](nested-replay-starts-warm.md),
[nonconvex-curve-breaks-ramp](nonconvex-curve-breaks-ramp.md),
[note-with-commas-refused](note-with-commas-refused.md),
[old-log-names-a-deleted-archive](old-log-names-a-deleted-archive.md),
[old-move-node-discards-last-copy](old-move-node-discards-last-copy.md),
[old-replica-is-ready-beside-a-lagging-peer](old-replica-is-ready-beside-a-lagging-peer.md),
[old-storage-disk-revives-token](old-storage-disk-revives-token.md),
[omitted-causes](omitted-causes.md),
[only-reachable-member-is-corrupt](only-reachable-member-is-corrupt.md),
[open-delta-false-infeasible](open-delta-false-infeasible.md),
[open-load-uninitialized-currents](open-load-uninitialized-currents.md),
[open-load-with-its-own-neutral](open-load-with-its-own-neutral.md),
[open-ungrounded-capacitor](open-ungrounded-capacitor.md),
[parallel-exports-lose-files](parallel-exports-lose-files.md),
[partly-open-switch](partly-open-switch.md),
[paused-child-processes](paused-child-processes.md),
[paused-leader-publishes-late](paused-leader-publishes-late.md),
[paused-machine-shortens-retention](paused-machine-shortens-retention.md),
[paused-parser-stops-grid](paused-parser-stops-grid.md),
[peak-missed-its-deadline](peak-missed-its-deadline.md),
[piped-correction-refused](piped-correction-refused.md),
[probe-read-as-success](probe-read-as-success.md),
[races-in-cluster-tests](races-in-cluster-tests.md),
[ramps-hide-a-small-deficit](ramps-hide-a-small-deficit.md),
[rated-bus-tie](rated-bus-tie.md),
[rating-scale-overloads-shared-breaker](rating-scale-overloads-shared-breaker.md),
[raw-deflate-refused](raw-deflate-refused.md),
[raw-padded-generator-id](raw-padded-generator-id.md),
[readers-refuse-priority-correction](readers-refuse-priority-correction.md),
[rebuilt-cluster-uses-old-table-rules](rebuilt-cluster-uses-old-table-rules.md),
[recovery-prefers-abandoned-log](recovery-prefers-abandoned-log.md),
[refined-direction-not-finite](refined-direction-not-finite.md),
[reflex-corner-false-verdict](reflex-corner-false-verdict.md),
[remaining-machine-keeps-its-share](remaining-machine-keeps-its-share.md),
[renamed-domains-restart-replicas](renamed-domains-restart-replicas.md),
[repair-interrupts-defragmentation](repair-interrupts-defragmentation.md),
[repeated-addition-adds-second-group](repeated-addition-adds-second-group.md),
[replaced-hosts-acknowledge-writes](replaced-hosts-acknowledge-writes.md),
[replay-does-not-converge](replay-does-not-converge.md),
[rescaled-run-held-by-windows](rescaled-run-held-by-windows.md),
[rescaled-run-lost-cases](rescaled-run-lost-cases.md),
[reset-refuses-ungrounded-capacitor](reset-refuses-ungrounded-capacitor.md),
[restoration-onto-full-disks](restoration-onto-full-disks.md),
[restore-keeps-revoked-overlap](restore-keeps-revoked-overlap.md),
[restore-uses-other-configuration](restore-uses-other-configuration.md),
[results-dearer-than-documented](results-dearer-than-documented.md),
[resumed-gateway-hides-stale](resumed-gateway-hides-stale.md),
[resumed-host-ignores-deadlines](resumed-host-ignores-deadlines.md),
[resumed-log-revives-token](resumed-log-revives-token.md),
[returning-host-undoes-revocation](returning-host-undoes-revocation.md),
[reused-feeder-warnings](reused-feeder-warnings.md),
[rows-above-header-dropped](rows-above-header-dropped.md),
[screening-counts-reserve-twice](screening-counts-reserve-twice.md),
[screening-extrapolates-curve](screening-extrapolates-curve.md),
[screening-uses-restored-voltage-limit](screening-uses-restored-voltage-limit.md),
[second-port-change-refuses-forecasts](second-port-change-refuses-forecasts.md),
[shared-breaker-limit-exceeded](shared-breaker-limit-exceeded.md),
[shunt-load-island-shut-down](shunt-load-island-shut-down.md),
[singular-pivot-refuses-result](singular-pivot-refuses-result.md),
[slow-lookup-blocks-restart](slow-lookup-blocks-restart.md),
[slow-single-clock-expires-results](slow-single-clock-expires-results.md),
[small-base-loses-verdicts](small-base-loses-verdicts.md),
[stable-wye-load-refused](stable-wye-load-refused.md),
[status-ignores-silent-supervisor](status-ignores-silent-supervisor.md),
[status-prints-revoked-token](status-prints-revoked-token.md),
[status-timeout-replaces-log](status-timeout-replaces-log.md),
[steady-download-disconnected](steady-download-disconnected.md),
[stopped-cluster-accepts-every-move](stopped-cluster-accepts-every-move.md),
[storage-leads-without-a-change](storage-leads-without-a-change.md),
[storage-var-threshold-false-verdict](storage-var-threshold-false-verdict.md),
[stored-storage-without-power-limit](stored-storage-without-power-limit.md),
[straggler-among-unequal-replicas](straggler-among-unequal-replicas.md),
[summary-after-dropped-page](summary-after-dropped-page.md),
[surplus-called-infeasible](surplus-called-infeasible.md),
[survivor-discards-mark-of-first-publications](survivor-discards-mark-of-first-publications.md),
[survivor-discards-needed-mark](survivor-discards-needed-mark.md),
[survivor-guesses-rebuild](survivor-guesses-rebuild.md),
[survivors-refuse-restored-grid](survivors-refuse-restored-grid.md),
[suspended-gateway-applies-late-write](suspended-gateway-applies-late-write.md),
[suspended-host-keeps-cached-marks](suspended-host-keeps-cached-marks.md),
[suspended-host-keeps-old-time](suspended-host-keeps-old-time.md),
[suspended-host-serves-expired-results](suspended-host-serves-expired-results.md),
[switch-command-with-an-empty-parameter](switch-command-with-an-empty-parameter.md),
[switch-command-without-a-terminal](switch-command-without-a-terminal.md),
[terminal-limit-caps-curve](terminal-limit-caps-curve.md),
[test-deletes-an-unindexed-blob](test-deletes-an-unindexed-blob.md),
[token-generation-from-a-fast-clock](token-generation-from-a-fast-clock.md),
[token-set-twice-survives-restoration](token-set-twice-survives-restoration.md),
[torn-audit-line](torn-audit-line.md),
[unchecked-moves-and-resume](unchecked-moves-and-resume.md),
[unconfirmed-clock-sets-stale](unconfirmed-clock-sets-stale.md),
[unconfirmed-leader-keeps-its-lease](unconfirmed-leader-keeps-its-lease.md),
[unit-and-curve-constraints](unit-and-curve-constraints.md),
[unit-below-its-minimum](unit-below-its-minimum.md),
[unit-limit-applies-to-each-machine](unit-limit-applies-to-each-machine.md),
[unit-split-breaks-ramp](unit-split-breaks-ramp.md),
[unnamed-column-ignored](unnamed-column-ignored.md),
[unreachable-hosts-admit-saved-token](unreachable-hosts-admit-saved-token.md),
[unstable-power-flow-published](unstable-power-flow-published.md),
[unstable-power-flow-within-limits](unstable-power-flow-within-limits.md),
[upgrade-changes-exported-generator](upgrade-changes-exported-generator.md),
[upgrade-changes-saved-export](upgrade-changes-saved-export.md),
[upgrade-ignores-new-fixed-tap](upgrade-ignores-new-fixed-tap.md),
[upgrade-refuses-right-model](upgrade-refuses-right-model.md),
[upgraded-gateway-accepts-revoked-token](upgraded-gateway-accepts-revoked-token.md),
[var-threshold-transmission-verdict](var-threshold-transmission-verdict.md),
[verdict-ignores-unsearched-choices](verdict-ignores-unsearched-choices.md),
[verify-blames-inputs-of-earlier-result](verify-blames-inputs-of-earlier-result.md),
[violations-list-met-limits](violations-list-met-limits.md),
[voltage-level-title-refused](voltage-level-title-refused.md),
[vsc-exceeds-imax](vsc-exceeds-imax.md),
[weakened-tests](weakened-tests.md),
[write-fence-keys](write-fence-keys.md)
