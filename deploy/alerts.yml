# Example Prometheus alerts. Every scheduler reports every cell, so cells are aggregated with max.
groups:
  - name: swarmbox
    rules:
      - alert: SandboxesLost
        expr: max by (cell) (increase(swarmbox_cell_lost_total[5m])) > 0
        labels: {severity: warning}
        annotations:
          summary: Cell {{ $labels.cell }} lost sandboxes. A worker died, or was cut off for 10 seconds.

      - alert: CellUnreachable
        expr: max by (cell) (swarmbox_cell_reachable) == 0
        labels: {severity: page}
        annotations:
          summary: No scheduler hears cell {{ $labels.cell }}. Without a ledger, its workers end their sandboxes after 10 seconds.

      - alert: LedgerReplicaHasNoLeader
        expr: swarmbox_ledger_has_leader == 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} is out of its group. If one more replica goes, so do the cell's sandboxes."

      # A stall can fence a cell between two scrapes, so this watches the count and not the gauge.
      - alert: LedgerCommitsStalled
        expr: increase(swarmbox_ledger_stalls_total[5m]) > 0
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} committed nothing for over 2 seconds. Its log says what it knew of its peers."

      - alert: LedgerDiskSlow
        expr: max_over_time(swarmbox_ledger_disk_wait_seconds[5m]) > 0.5
        labels: {severity: warning}
        annotations:
          summary: A write to the disk of {{ $labels.instance }} took over half a second. With two such disks, renewals are late.

      - alert: LedgerOverloaded
        expr: rate(swarmbox_ledger_deferred_publishes_total[1m]) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} renews leases but cannot keep up with workers' changes, so statuses read stale."

      - alert: KeysOnTheSlowPath
        expr: max by (cell) (swarmbox_cell_fast_path) == 0 and max by (cell) (swarmbox_cell_workers) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: The witnesses of cell {{ $labels.cell }} have not all caught up. Its creates need the ledger, or fail.

      - alert: CellDecidesNoKeys
        expr: max by (cell) (swarmbox_cell_deciding_keys) == 0 and max by (cell) (swarmbox_cell_key_share) > 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: Creates whose keys belong to cell {{ $labels.cell }} are failing. `swarmbox status` says why.

      - alert: QuorumInOneZone
        expr: max by (cell) (swarmbox_cell_zone_risk) == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The loss of one zone would stop cell {{ $labels.cell }}. `swarmbox status` says which, and why.

      - alert: LeasesRenewedLate
        expr: min by (cell) (swarmbox_cell_least_lease_seconds) < 4
        labels: {severity: warning}
        annotations:
          summary: A worker of cell {{ $labels.cell }} had used over half of its lease. At the end of it, its sandboxes are killed.

      - alert: ResultsLate
        expr: max by (cell) (swarmbox_cell_result_backlog_age_seconds) > 60
        labels: {severity: warning}
        annotations:
          summary: A result in cell {{ $labels.cell }} has waited over a minute to be stored.

      - alert: NoCollector
        expr: max by (cell) (swarmbox_cell_collectors) == 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: Cell {{ $labels.cell }} has no collector, so its results cannot be stored or read.

      - alert: ResultsBackingUp
        expr: >
          max by (cell) (swarmbox_cell_result_backlog)
          > 10 + 30 * max by (cell) (rate(swarmbox_cell_stored_total[1m]))
        for: 1m
        labels: {severity: page}
        annotations:
          summary: Cell {{ $labels.cell }} is over 30 seconds behind in storing results. Full spools will refuse creates.

      - alert: DurableWritesFailing
        expr: rate(swarmbox_durable_write_errors_total[1m]) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot write to its {{ $labels.target }}."

      - alert: CreatesFailing
        expr: >
          sum by (outcome) (rate(swarmbox_scheduler_create_seconds_count{outcome=~"refused|unknown"}[1m]))
          / ignoring (outcome) group_left sum(rate(swarmbox_scheduler_create_seconds_count[1m])) > 0.05
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: Over 5% of creates end as {{ $labels.outcome }}. Refused means a full fleet; unknown, a fault.

      - alert: OutcomesUnscored
        expr: >
          sum by (cause) (rate(swarmbox_scheduler_unscored_total[10m]))
          / ignoring (cause) group_left sum(max by (cell) (rate(swarmbox_cell_started_total[10m]))) > 0.01
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Over 1% of sandboxes are not scored, as {{ $labels.cause }}. A policy may be learning to cause that.

      - alert: CreatesSlow
        expr: histogram_quantile(0.99, sum by (le) (rate(swarmbox_scheduler_create_seconds_bucket{outcome="accepted"}[1m]))) > 0.1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The p99 time to accept a create is over 100 ms.

      - alert: CertificateExpiring
        expr: min by (job) (swarmbox_certificate_expiry_timestamp_seconds) - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: A certificate of {{ $labels.job }} expires within 30 days.
