# Prometheus rules for one Tidemark cluster. They expect each node's operations port to be scraped
# under the job name "tidemark". Each runbook is a section of docs/runbooks.md.
groups:
  - name: tidemark
    rules:
      - alert: TidemarkMajorityLost
        expr: absent(tidemark_leader == 1 and tidemark_lease == 1 and tidemark_live == 1)
        for: 15s
        labels: {severity: page}
        annotations:
          summary: No leader is in touch with a majority, so nothing commits.
          runbook: docs/runbooks.md#lost-majority

      - alert: TidemarkStopped
        expr: tidemark_stopped == 1
        for: 15s
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} has stopped for the sake of a Committed write. Keep every disk."
          runbook: docs/runbooks.md#missing-commits

      - alert: TidemarkNoMargin
        expr: tidemark_failures_survivable == 0 and tidemark_leader == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: One more failure stops writes.
          runbook: docs/runbooks.md#node-down

      - alert: TidemarkNodeDown
        expr: up{job="tidemark"} == 0 or tidemark_live == 0
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} does not answer."
          runbook: docs/runbooks.md#node-down

      - alert: TidemarkNodeUnconfirmed
        expr: tidemark_confirmed == 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has not caught up since it started."
          runbook: docs/runbooks.md#lost-disk

      - alert: TidemarkUndatedIdsFilling
        expr: >-
          tidemark_undated_id_bytes > tidemark_disk_free_bytes / 2
          and tidemark_undated_id_bytes + tidemark_disk_free_bytes > tidemark_disk_size_bytes / 4
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: "Undated request IDs have taken a third of their room on {{ $labels.instance }}."
          runbook: docs/runbooks.md#undated-request-ids

      - alert: TidemarkDiskFilling
        expr: >-
          tidemark_disk_free_bytes < 10 * 2^30
          or predict_linear(tidemark_disk_free_bytes[30m], 4 * 3600) < 0
        for: 10m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} has under 10 GiB free, or runs out within four hours."
          runbook: docs/runbooks.md#full-disk

      - alert: TidemarkReplicaLagging
        expr: max by (replica) (tidemark_replica_lag_versions and on (instance) tidemark_leader == 1) > 100000
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.replica }} is {{ $value }} versions behind the leader."
          runbook: docs/runbooks.md#lagging-replica

      - alert: TidemarkReplicaStuck
        expr: tidemark_writable == 0 and tidemark_confirmed == 1 and on () tidemark_leader == 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} runs, but is cut off or applies nothing."
          runbook: docs/runbooks.md#lagging-replica

      - alert: TidemarkLeaderFlapping
        expr: max(increase(tidemark_leader_changes_total[10m])) > 5
        labels: {severity: ticket}
        annotations:
          summary: The leader has changed more than five times in ten minutes.
          runbook: docs/runbooks.md#leader-changes

      # One write in a hundred takes over 500 ms, or half of them over 200 ms.
      - alert: TidemarkWritesSlow
        expr: >-
          histogram_quantile(0.99, sum by (instance, le) (rate(tidemark_write_wait_seconds_bucket[1m]))) > 0.5
          and sum by (instance) (rate(tidemark_write_wait_seconds_count[1m])) >= 1
          or histogram_quantile(0.5, sum by (instance, le) (rate(tidemark_write_wait_seconds_bucket[1m]))) > 0.2
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "Writes through {{ $labels.instance }} wait {{ $value | humanizeDuration }} to be Committed."
          runbook: docs/runbooks.md#slow-payments

      - alert: TidemarkWritePending
        expr: tidemark_oldest_pending_seconds > 2 and tidemark_leader == 1
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "The leader has had a write Pending for {{ $value | humanizeDuration }}."
          runbook: docs/runbooks.md#stuck-payments

      - alert: TidemarkLinkSlow
        expr: tidemark_peer_round_trip_seconds > 1.5 * tidemark_peer_usual_round_trip_seconds + 0.03
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.peer }} takes {{ $value | humanizeDuration }} to answer {{ $labels.instance }}."
          runbook: docs/runbooks.md#slow-payments

      - alert: TidemarkShedding
        expr: rate(tidemark_failures_total{code="OVERLOADED"}[1m]) > 100
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is refusing requests as overloaded."
          runbook: docs/runbooks.md#overload

      - alert: TidemarkArchiveFailing
        expr: tidemark_archive_problem == 1
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} finds the archive down, slow or damaged."
          runbook: docs/runbooks.md#archive

      - alert: TidemarkArchiveStopsWrites
        expr: tidemark_archive_ahead == 1 or tidemark_archive_disk_left_seconds < 4 * 3600
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "The archive is ahead of {{ $labels.instance }}, or its outage fills that disk within hours."
          runbook: docs/runbooks.md#archive

      - alert: TidemarkRecordsDiffer
        expr: increase(tidemark_tree_disagreements_total[10m]) > 0
        labels: {severity: page}
        annotations:
          summary: "The record of {{ $labels.instance }} hashes otherwise than the leader's."
          runbook: docs/runbooks.md#records-differ

      - alert: TidemarkLedgerTimeOff
        expr: abs(tidemark_ledger_time_ahead_seconds) > 10
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} dates payments by another time than the clocks show."
          runbook: docs/runbooks.md#wrong-time

      - alert: TidemarkCertificateExpiring
        expr: tidemark_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: ticket}
        annotations:
          summary: "The certificate of {{ $labels.instance }} runs out within 30 days."
          runbook: docs/runbooks.md#expiring-certificate

      - alert: TidemarkClientCertificateExpiring
        expr: min by (job) (tidemark_client_certificate_expiry_timestamp_seconds) - time() < 30 * 86400
        labels: {severity: ticket}
        annotations:
          summary: "The certificate of a client or an administrator runs out within 30 days."
          runbook: docs/runbooks.md#expiring-certificate
