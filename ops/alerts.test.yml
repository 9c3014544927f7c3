# promtool test rules ops/alerts.test.yml
rule_files: [alerts.yml]
tests:
  - name: a follower that is cut off is reported, but its own view of the cluster pages nobody
    interval: 1m
    input_series:
      - {series: 'tidemark_leader{instance="a"}', values: 1x9}
      - {series: 'tidemark_lease{instance="a"}', values: 1x9}
      - {series: 'tidemark_live{instance="a"}', values: 1x9}
      - {series: 'tidemark_failures_survivable{instance="a"}', values: 2x9}
      - {series: 'tidemark_replica_lag_versions{instance="a", replica="b"}', values: 0+900000x9}
      - {series: 'tidemark_leader{instance="b"}', values: 0x9}
      - {series: 'tidemark_confirmed{instance="b"}', values: 1x9}
      - {series: 'tidemark_writable{instance="b"}', values: 0x9}
      - {series: 'tidemark_failures_survivable{instance="b"}', values: 0x9}
      - {series: 'tidemark_replica_lag_versions{instance="b", replica="c"}', values: 900000x9}
    promql_expr_test:
      - expr: count by (alertname, replica) (ALERTS{alertstate="firing"})
        eval_time: 9m
        exp_samples:
          - {labels: '{alertname="TidemarkReplicaLagging", replica="b"}', value: 1}
          - {labels: '{alertname="TidemarkReplicaStuck"}', value: 1}

  - name: a leader with no replica to spare pages, as do its disk and its certificate
    interval: 1m
    input_series:
      - {series: 'tidemark_leader{instance="a"}', values: 1x11}
      - {series: 'tidemark_lease{instance="a"}', values: 1x11}
      - {series: 'tidemark_live{instance="a"}', values: 1x11}
      - {series: 'tidemark_failures_survivable{instance="a"}', values: 0x11}
      - {series: 'tidemark_disk_free_bytes{instance="a"}', values: 1000000x11}
      - {series: 'tidemark_certificate_expiry_timestamp_seconds{instance="a"}', values: 86400x11}
      - {series: 'tidemark_client_certificate_expiry_timestamp_seconds{instance="a"}', values: 86400x11}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 11m
        exp_samples:
          - {labels: '{alertname="TidemarkNoMargin"}', value: 1}
          - {labels: '{alertname="TidemarkDiskFilling"}', value: 1}
          - {labels: '{alertname="TidemarkCertificateExpiring"}', value: 1}
          - {labels: '{alertname="TidemarkClientCertificateExpiring"}', value: 1}

  - name: undated request IDs are blamed only for a disk that they fill
    interval: 1m
    input_series:
      - {series: 'tidemark_undated_id_bytes{instance="a"}', values: 600x61}
      - {series: 'tidemark_disk_free_bytes{instance="a"}', values: 100x61}
      - {series: 'tidemark_disk_size_bytes{instance="a"}', values: 1000x61}
      - {series: 'tidemark_undated_id_bytes{instance="b"}', values: 600x61}
      - {series: 'tidemark_disk_free_bytes{instance="b"}', values: 100x61}
      - {series: 'tidemark_disk_size_bytes{instance="b"}', values: 9000x61}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="TidemarkUndatedIdsFilling", alertstate="firing"})
        eval_time: 61m
        exp_samples:
          - {labels: '{instance="a"}', value: 1}

  - name: a failing archive is named, and pages once the disk will not last
    interval: 1m
    input_series:
      - {series: 'tidemark_leader{instance="a"}', values: 1x5}
      - {series: 'tidemark_lease{instance="a"}', values: 1x5}
      - {series: 'tidemark_live{instance="a"}', values: 1x5}
      - {series: 'tidemark_archive_problem{instance="a"}', values: 1x5}
      - {series: 'tidemark_archive_disk_left_seconds{instance="a"}', values: 3600x5}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples:
          - {labels: '{alertname="TidemarkArchiveFailing"}', value: 1}
          - {labels: '{alertname="TidemarkArchiveStopsWrites"}', value: 1}

  - name: a ledger time that is behind the clocks pages
    interval: 1m
    input_series:
      - {series: 'tidemark_leader{instance="a"}', values: 1x5}
      - {series: 'tidemark_lease{instance="a"}', values: 1x5}
      - {series: 'tidemark_live{instance="a"}', values: 1x5}
      - {series: 'tidemark_ledger_time_ahead_seconds{instance="a"}', values: -3600x5}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples:
          - {labels: '{alertname="TidemarkLedgerTimeOff"}', value: 1}

  - name: a node that has stopped pages
    interval: 1m
    input_series:
      - {series: 'tidemark_stopped{instance="a"}', values: 1x2}
      - {series: 'tidemark_stopped{instance="b"}', values: 0x2}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="TidemarkStopped", alertstate="firing"})
        eval_time: 2m
        exp_samples:
          - {labels: '{instance="a"}', value: 1}

  - name: a lost majority is one alert, and not one for each node that is left
    interval: 1m
    input_series:
      - {series: 'tidemark_leader{instance="a"}', values: 0x9}
      - {series: 'tidemark_confirmed{instance="a"}', values: 1x9}
      - {series: 'tidemark_writable{instance="a"}', values: 0x9}
      - {series: 'tidemark_failures_survivable{instance="a"}', values: 0x9}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 9m
        exp_samples:
          - {labels: '{alertname="TidemarkMajorityLost"}', value: 1}

  - name: slow writes, an old Pending write on the leader and a slow link are reported, and quick ones not
    interval: 15s
    input_series:
      - {series: 'tidemark_leader{instance="a"}', values: 1x40}
      - {series: 'tidemark_lease{instance="a"}', values: 1x40}
      - {series: 'tidemark_live{instance="a"}', values: 1x40}
      - {series: 'tidemark_oldest_pending_seconds{instance="a"}', values: 3x40}
      - {series: 'tidemark_leader{instance="b"}', values: 0x40}
      - {series: 'tidemark_oldest_pending_seconds{instance="b"}', values: 3x40}
      - {series: 'tidemark_write_wait_seconds_bucket{instance="a", le="0.1"}', values: 0+1000x40}
      - {series: 'tidemark_write_wait_seconds_bucket{instance="a", le="0.5"}', values: 0+1000x40}
      - {series: 'tidemark_write_wait_seconds_bucket{instance="a", le="+Inf"}', values: 0+1000x40}
      - {series: 'tidemark_write_wait_seconds_count{instance="a"}', values: 0+1000x40}
      - {series: 'tidemark_write_wait_seconds_bucket{instance="b", le="0.1"}', values: 0+10x40}
      - {series: 'tidemark_write_wait_seconds_bucket{instance="b", le="0.5"}', values: 0+1000x40}
      - {series: 'tidemark_write_wait_seconds_bucket{instance="b", le="+Inf"}', values: 0+1000x40}
      - {series: 'tidemark_write_wait_seconds_count{instance="b"}', values: 0+1000x40}
      - {series: 'tidemark_write_wait_seconds_bucket{instance="c", le="0.1"}', values: 0+950x40}
      - {series: 'tidemark_write_wait_seconds_bucket{instance="c", le="2"}', values: 0+1000x40}
      - {series: 'tidemark_write_wait_seconds_bucket{instance="c", le="+Inf"}', values: 0+1000x40}
      - {series: 'tidemark_write_wait_seconds_count{instance="c"}', values: 0+1000x40}
      - {series: 'tidemark_peer_round_trip_seconds{instance="a", peer="b"}', values: 0.07x40}
      - {series: 'tidemark_peer_usual_round_trip_seconds{instance="a", peer="b"}', values: 0.06x40}
      - {series: 'tidemark_peer_round_trip_seconds{instance="a", peer="c"}', values: 0.2x40}
      - {series: 'tidemark_peer_usual_round_trip_seconds{instance="a", peer="c"}', values: 0.06x40}
    promql_expr_test:
      - expr: count by (alertname, instance, peer) (ALERTS{alertstate="firing"})
        eval_time: 9m
        exp_samples:
          - {labels: '{alertname="TidemarkWritesSlow", instance="b"}', value: 1}
          - {labels: '{alertname="TidemarkWritesSlow", instance="c"}', value: 1}
          - {labels: '{alertname="TidemarkWritePending", instance="a"}', value: 1}
          - {labels: '{alertname="TidemarkLinkSlow", instance="a", peer="c"}', value: 1}
