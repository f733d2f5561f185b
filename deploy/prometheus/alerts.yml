# Every gateway reports the same gauges, so the rules aggregate over the gateways of a job.

groups:
  - name: tdopf-results
    rules:
      - alert: TdopfResultStale
        expr: max by (job, grid) (tdopf_latest_stale) == 1
        labels: {severity: critical}
        annotations:
          summary: The setpoints of grid {{ $labels.grid }} are stale. `tdopf latest` gives the reason.

      - alert: TdopfLoadShed
        expr: max by (job, grid) (tdopf_latest_unserved_megawatts) > 0
        labels: {severity: critical}
        annotations:
          summary: The setpoints of grid {{ $labels.grid }} shed {{ $value | printf "%.4g" }} MW of load. `tdopf latest` says where and why.

      - alert: TdopfSecurityUnresolved
        expr: max by (job, grid) (tdopf_latest_security_unresolved) == 1
        labels: {severity: warning}
        annotations:
          summary: The setpoints of grid {{ $labels.grid }} are not N-1 secure. `tdopf contingencies` lists the outages.

      - alert: TdopfNewEmergencyExcess
        expr: max by (job, grid) (tdopf_latest_new_emergency_feeders) > 0
        labels: {severity: critical}
        annotations:
          summary: Feeders of grid {{ $labels.grid }} newly exceed an emergency limit. `tdopf health` names them.

      - alert: TdopfResultDegraded
        expr: |
          max by (job, grid) (tdopf_latest_degraded) == 1
            unless max by (job, grid) (tdopf_latest_unserved_megawatts) > 0
        labels: {severity: warning}
        annotations:
          summary: The setpoints of grid {{ $labels.grid }} exceed normal limits. `tdopf export violations` lists them.

      - alert: TdopfReserveShortfall
        expr: max by (job, grid) (tdopf_latest_reserve_shortfall_megawatts) > 0
        labels: {severity: warning}
        annotations:
          summary: Grid {{ $labels.grid }} lacks {{ $value | humanize }} MW of reserve. `tdopf table reserve_zones` lists the zones.

      - alert: TdopfNoResult
        expr: |
          max by (job, grid) (tdopf_last_failure_timestamp_seconds)
            unless max by (job, grid) (tdopf_latest_published_timestamp_seconds)
        labels: {severity: critical}
        annotations:
          summary: A forecast of grid {{ $labels.grid }} failed, and the grid has no result.

      - alert: TdopfLatencyNearDeadline
        expr: max by (job, grid) (tdopf_latest_latency_seconds / tdopf_latest_deadline_seconds) > 0.5
        labels: {severity: warning}
        annotations:
          summary: The latest result of grid {{ $labels.grid }} took {{ $value | humanizePercentage }} of its deadline.

  - name: tdopf-cluster
    rules:
      - alert: TdopfUnreachable
        expr: max by (job) (up{job=~"tdopf.*"}) == 0 or absent(up{job=~"tdopf.*"})
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No gateway can be scraped, so no other alert can fire.

      - alert: TdopfGatewayUnreachable
        expr: up{job=~"tdopf.*"} == 0 and on (job) max by (job) (up{job=~"tdopf.*"}) == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Gateway {{ $labels.instance }} cannot be scraped.

      - alert: TdopfCatalogUnavailable
        expr: max by (job) (tdopf_catalog_up) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No gateway can read the catalog, so nothing is published or served.

      - alert: TdopfGatewayPartitioned
        expr: tdopf_catalog_up == 0 and on (job) max by (job) (tdopf_catalog_up) == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Gateway {{ $labels.instance }} cannot read the catalog, although another one can.

      - alert: TdopfNoLeader
        expr: max by (job, grid) (tdopf_has_leader) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No coordinator leads grid {{ $labels.grid }}, so its forecasts are not solved.

      - alert: TdopfNodeDown
        expr: max by (job, node, role, failure_domain) (tdopf_node_up) == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: Node {{ $labels.node }} in {{ $labels.failure_domain }} is not serving.

      - alert: TdopfHostSlow
        expr: max by (job, host, resource) (tdopf_host_slow) == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: Host {{ $labels.host }} has a slow {{ $labels.resource }}, so the other hosts do its work.

      - alert: TdopfFeedersWithoutStandby
        expr: max by (job, grid) (tdopf_feeders_without_standby) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Grid {{ $labels.grid }} has {{ $value }} feeders that the loss of one machine would start cold.

      - alert: TdopfDiskFilling
        expr: min by (job, node) (tdopf_storage_days_until_full) < 14
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: The disk of {{ $labels.node }} will be full in {{ $value }} days.

      - alert: TdopfDiskFull
        expr: min by (job, node) (tdopf_storage_days_until_full) == 0
        labels: {severity: critical}
        annotations:
          summary: The disk of {{ $labels.node }} is full, or will be in about an hour. With a majority full, forecasts are refused.

      - alert: TdopfBlobsLost
        expr: max by (job) (tdopf_lost_blobs) > 0
        labels: {severity: critical}
        annotations:
          summary: No storage node holds {{ $value }} referenced blobs. tdopf health names their grids.

      - alert: TdopfCollectionFailing
        expr: max by (job) (tdopf_collection_failed) > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: Garbage collection is failing, so no disk space is freed. tdopf health has the reason.

      # A series appears with its first error, which increase() alone would miss.
      - alert: TdopfInternalErrors
        expr: |
          count by (job, instance) (
            increase(tdopf_request_duration_seconds_count{status="500"}[10m]) > 0
            or (
              tdopf_request_duration_seconds_count{status="500"}
                unless tdopf_request_duration_seconds_count{status="500"} offset 10m
            )
          )
        labels: {severity: warning}
        annotations:
          summary: Gateway {{ $labels.instance }} answered with status 500. Its log has the traceback.
