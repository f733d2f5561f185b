# Unit tests for `promtool test rules`. Samples are one minute apart; a check without exp_alerts expects no alert.

rule_files:
  - ../../deploy/prometheus/alerts.yml

tests:
  - name: two gateways raise one alert for a stale result
    interval: 1m
    input_series:
      - {series: 'tdopf_latest_stale{job="tdopf", instance="a", grid="north"}', values: 0 1 0}
      - {series: 'tdopf_latest_stale{job="tdopf", instance="b", grid="north"}', values: 0 1 0}
    alert_rule_test:
      - {eval_time: 0m, alertname: TdopfResultStale}
      - eval_time: 1m
        alertname: TdopfResultStale
        exp_alerts:
          - exp_labels: {job: tdopf, grid: north, severity: critical}
            exp_annotations:
              summary: The setpoints of grid north are stale. `tdopf latest` gives the reason.
      - {eval_time: 2m, alertname: TdopfResultStale}

  - name: a degraded result is followed by an ordinary one
    interval: 1m
    input_series:
      - {series: 'tdopf_latest_degraded{job="tdopf", instance="a", grid="north"}', values: 1 0}
    alert_rule_test:
      - eval_time: 0m
        alertname: TdopfResultDegraded
        exp_alerts:
          - exp_labels: {job: tdopf, grid: north, severity: warning}
            exp_annotations:
              summary: The setpoints of grid north exceed normal limits. `tdopf export violations` lists them.
      - {eval_time: 1m, alertname: TdopfResultDegraded}

  - name: a feeder exceeds an emergency limit, and continues to
    interval: 1m
    input_series:
      - {series: 'tdopf_latest_new_emergency_feeders{job="tdopf", instance="a", grid="north"}', values: 1 0}
    alert_rule_test:
      - eval_time: 0m
        alertname: TdopfNewEmergencyExcess
        exp_alerts:
          - exp_labels: {job: tdopf, grid: north, severity: critical}
            exp_annotations:
              summary: Feeders of grid north newly exceed an emergency limit. `tdopf health` names them.
      - {eval_time: 1m, alertname: TdopfNewEmergencyExcess}

  - name: a shortage ends, and an overload remains
    interval: 1m
    input_series:
      - {series: 'tdopf_latest_degraded{job="tdopf", instance="a", grid="north"}', values: 1 1}
      - {series: 'tdopf_latest_unserved_megawatts{job="tdopf", instance="a", grid="north"}', values: 232.71 0}
    alert_rule_test:
      - eval_time: 0m
        alertname: TdopfLoadShed
        exp_alerts:
          - exp_labels: {job: tdopf, grid: north, severity: critical}
            exp_annotations:
              summary: The setpoints of grid north shed 232.7 MW of load. `tdopf latest` says where and why.
      - {eval_time: 0m, alertname: TdopfResultDegraded}
      - {eval_time: 1m, alertname: TdopfLoadShed}
      - eval_time: 1m
        alertname: TdopfResultDegraded
        exp_alerts:
          - exp_labels: {job: tdopf, grid: north, severity: warning}
            exp_annotations:
              summary: The setpoints of grid north exceed normal limits. `tdopf export violations` lists them.

  - name: a reserve shortfall ends
    interval: 1m
    input_series:
      - {series: 'tdopf_latest_reserve_shortfall_megawatts{job="tdopf", instance="a", grid="north"}', values: 15 0}
    alert_rule_test:
      - eval_time: 0m
        alertname: TdopfReserveShortfall
        exp_alerts:
          - exp_labels: {job: tdopf, grid: north, severity: warning}
            exp_annotations:
              summary: Grid north lacks 15 MW of reserve. `tdopf table reserve_zones` lists the zones.
      - {eval_time: 1m, alertname: TdopfReserveShortfall}

  - name: security is unresolved, and then no longer
    interval: 1m
    input_series:
      - {series: 'tdopf_latest_security_unresolved{job="tdopf", instance="a", grid="north"}', values: 1 0}
    alert_rule_test:
      - eval_time: 0m
        alertname: TdopfSecurityUnresolved
        exp_alerts:
          - exp_labels: {job: tdopf, grid: north, severity: warning}
            exp_annotations:
              summary: The setpoints of grid north are not N-1 secure. `tdopf contingencies` lists the outages.
      - {eval_time: 1m, alertname: TdopfSecurityUnresolved}

  - name: a grid's first forecast fails and its second is published
    interval: 1m
    input_series:
      - {series: 'tdopf_last_failure_timestamp_seconds{job="tdopf", instance="a", grid="north"}', values: 10 10}
      - {series: 'tdopf_latest_published_timestamp_seconds{job="tdopf", instance="a", grid="north"}', values: _ 50}
    alert_rule_test:
      - eval_time: 0m
        alertname: TdopfNoResult
        exp_alerts:
          - exp_labels: {job: tdopf, grid: north, severity: critical}
            exp_annotations:
              summary: A forecast of grid north failed, and the grid has no result.
      - {eval_time: 1m, alertname: TdopfNoResult}

  - name: latency exceeds half the deadline
    interval: 1m
    input_series:
      - {series: 'tdopf_latest_latency_seconds{job="tdopf", instance="a", grid="north"}', values: 45 54}
      - {series: 'tdopf_latest_deadline_seconds{job="tdopf", instance="a", grid="north"}', values: 90 90}
    alert_rule_test:
      - {eval_time: 0m, alertname: TdopfLatencyNearDeadline}
      - eval_time: 1m
        alertname: TdopfLatencyNearDeadline
        exp_alerts:
          - exp_labels: {job: tdopf, grid: north, severity: warning}
            exp_annotations:
              summary: The latest result of grid north took 60% of its deadline.

  - name: one gateway is lost, then both
    interval: 1m
    input_series:
      - {series: 'up{job="tdopf", instance="a"}', values: 0x10}
      - {series: 'up{job="tdopf", instance="b"}', values: 1x6 0x3}
    alert_rule_test:
      - {eval_time: 4m, alertname: TdopfGatewayUnreachable}
      - eval_time: 6m
        alertname: TdopfGatewayUnreachable
        exp_alerts:
          - exp_labels: {job: tdopf, instance: a, severity: warning}
            exp_annotations:
              summary: Gateway a cannot be scraped.
      - {eval_time: 7m, alertname: TdopfUnreachable}
      - eval_time: 8m
        alertname: TdopfUnreachable
        exp_alerts:
          - exp_labels: {job: tdopf, severity: critical}
            exp_annotations:
              summary: No gateway can be scraped, so no other alert can fire.
      - {eval_time: 8m, alertname: TdopfGatewayUnreachable}

  - name: the scrape job is missing
    interval: 1m
    input_series:
      - {series: 'up{job="other"}', values: 1x2}
    alert_rule_test:
      - eval_time: 2m
        alertname: TdopfUnreachable
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: No gateway can be scraped, so no other alert can fire.

  - name: one gateway loses the catalog, then both
    interval: 1m
    input_series:
      - {series: 'tdopf_catalog_up{job="tdopf", instance="a"}', values: 0x10}
      - {series: 'tdopf_catalog_up{job="tdopf", instance="b"}', values: 1x6 0x3}
    alert_rule_test:
      - {eval_time: 4m, alertname: TdopfGatewayPartitioned}
      - eval_time: 6m
        alertname: TdopfGatewayPartitioned
        exp_alerts:
          - exp_labels: {job: tdopf, instance: a, severity: warning}
            exp_annotations:
              summary: Gateway a cannot read the catalog, although another one can.
      - {eval_time: 7m, alertname: TdopfCatalogUnavailable}
      - eval_time: 8m
        alertname: TdopfCatalogUnavailable
        exp_alerts:
          - exp_labels: {job: tdopf, severity: critical}
            exp_annotations:
              summary: No gateway can read the catalog, so nothing is published or served.
      - {eval_time: 8m, alertname: TdopfGatewayPartitioned}

  - name: a failover raises no alert, and a lasting lack of a leader does
    interval: 1m
    input_series:
      - {series: 'tdopf_has_leader{job="tdopf", instance="a", grid="north"}', values: 1 0 1 0 0}
    alert_rule_test:
      - {eval_time: 1m, alertname: TdopfNoLeader}
      - eval_time: 4m
        alertname: TdopfNoLeader
        exp_alerts:
          - exp_labels: {job: tdopf, grid: north, severity: critical}
            exp_annotations:
              summary: No coordinator leads grid north, so its forecasts are not solved.

  - name: a node is down once no gateway reaches it
    interval: 1m
    input_series:
      - {series: 'tdopf_node_up{job="tdopf", instance="a", node="etcd-0", role="etcd", failure_domain="x"}', values: 0x4}
      - {series: 'tdopf_node_up{job="tdopf", instance="b", node="etcd-0", role="etcd", failure_domain="x"}', values: 1x2 0 0}
    alert_rule_test:
      - {eval_time: 3m, alertname: TdopfNodeDown}
      - eval_time: 4m
        alertname: TdopfNodeDown
        exp_alerts:
          - exp_labels: {job: tdopf, node: etcd-0, role: etcd, failure_domain: x, severity: warning}
            exp_annotations:
              summary: Node etcd-0 in x is not serving.

  - name: a host is slow for one minute
    interval: 1m
    input_series:
      - {series: 'tdopf_host_slow{job="tdopf", instance="a", host="x", resource="disk"}', values: 0 1x2}
      - {series: 'tdopf_host_slow{job="tdopf", instance="a", host="x", resource="link"}', values: 0x3}
    alert_rule_test:
      - {eval_time: 1m, alertname: TdopfHostSlow}
      - eval_time: 2m
        alertname: TdopfHostSlow
        exp_alerts:
          - exp_labels: {job: tdopf, host: x, resource: disk, severity: warning}
            exp_annotations:
              summary: Host x has a slow disk, so the other hosts do its work.

  - name: feeders lack a standby for five minutes
    interval: 1m
    input_series:
      - {series: 'tdopf_feeders_without_standby{job="tdopf", instance="a", grid="north"}', values: 0 12x6}
    alert_rule_test:
      - {eval_time: 5m, alertname: TdopfFeedersWithoutStandby}
      - eval_time: 6m
        alertname: TdopfFeedersWithoutStandby
        exp_alerts:
          - exp_labels: {job: tdopf, grid: north, severity: warning}
            exp_annotations:
              summary: Grid north has 12 feeders that the loss of one machine would start cold.

  - name: one disk fills and another does not grow
    interval: 1m
    input_series:
      - {series: 'tdopf_storage_days_until_full{job="tdopf", instance="a", node="storage-0"}', values: 14 9x15 0}
      - {series: 'tdopf_storage_days_until_full{job="tdopf", instance="a", node="storage-1"}', values: Inf+0x17}
    alert_rule_test:
      - {eval_time: 15m, alertname: TdopfDiskFilling}
      - eval_time: 16m
        alertname: TdopfDiskFilling
        exp_alerts:
          - exp_labels: {job: tdopf, node: storage-0, severity: warning}
            exp_annotations:
              summary: The disk of storage-0 will be full in 9 days.
      - {eval_time: 16m, alertname: TdopfDiskFull}
      - eval_time: 17m
        alertname: TdopfDiskFull
        exp_alerts:
          - exp_labels: {job: tdopf, node: storage-0, severity: critical}
            exp_annotations:
              summary: The disk of storage-0 is full, or will be in about an hour. With a majority full, forecasts are refused.

  - name: the first internal error and a later one each raise the alert for ten minutes
    interval: 1m
    input_series:
      - {series: 'tdopf_request_duration_seconds_count{job="tdopf", instance="a", status="500"}', values: _ 1x18 2x2}
      - {series: 'tdopf_request_duration_seconds_count{job="tdopf", instance="a", status="503"}', values: 0+5x22}
    alert_rule_test:
      - {eval_time: 0m, alertname: TdopfInternalErrors}
      - eval_time: 1m
        alertname: TdopfInternalErrors
        exp_alerts:
          - exp_labels: {job: tdopf, instance: a, severity: warning}
            exp_annotations:
              summary: Gateway a answered with status 500. Its log has the traceback.
      - {eval_time: 15m, alertname: TdopfInternalErrors}
      - eval_time: 21m
        alertname: TdopfInternalErrors
        exp_alerts:
          - exp_labels: {job: tdopf, instance: a, severity: warning}
            exp_annotations:
              summary: Gateway a answered with status 500. Its log has the traceback.

  - name: a lost blob raises an alert at once, and a failing collection after its retries
    interval: 1m
    input_series:
      - {series: 'tdopf_lost_blobs{job="tdopf", instance="a"}', values: 0 3}
      - {series: 'tdopf_collection_failed{job="tdopf", instance="a"}', values: 1x31}
    alert_rule_test:
      - {eval_time: 0m, alertname: TdopfBlobsLost}
      - eval_time: 1m
        alertname: TdopfBlobsLost
        exp_alerts:
          - exp_labels: {job: tdopf, severity: critical}
            exp_annotations:
              summary: No storage node holds 3 referenced blobs. tdopf health names their grids.
      - {eval_time: 29m, alertname: TdopfCollectionFailing}
      - eval_time: 31m
        alertname: TdopfCollectionFailing
        exp_alerts:
          - exp_labels: {job: tdopf, severity: warning}
            exp_annotations:
              summary: Garbage collection is failing, so no disk space is freed. tdopf health has the reason.
