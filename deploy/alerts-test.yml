# For "promtool test rules". Each test names all the alerts that fire in a state, also one in which a metric is 0 or absent.
rule_files: [alerts.yml]
tests:
  - name: a yearly schedule whose last backup is old, and whose next is not due
    interval: 1m
    input_series:
      - { series: 'stillframe_cluster_nodes{job="stillframe"}', values: 3+0x1600 }
      - { series: 'stillframe_cluster_schedule_missed{job="stillframe",schedule="1"}', values: 0+0x1600 }
      - { series: 'stillframe_cluster_schedule_overdue_seconds{job="stillframe",schedule="1"}', values: 0+0x1600 }
      - { series: 'stillframe_cluster_schedule_lag_seconds{job="stillframe",schedule="1"}', values: 0+0x1600 }
      - { series: 'stillframe_cluster_schedule_warnings{job="stillframe",schedule="1"}', values: 0+0x1600 }
      - { series: 'stillframe_cluster_last_backup_timestamp_seconds{job="stillframe"}', values: 1+0x1600 }
    promql_expr_test:
      - expr: &firing count by (alertname, severity) (ALERTS{alertstate="firing"})
        eval_time: 26h
        exp_samples: []
  - name: a schedule that has never succeeded
    interval: 1m
    input_series:
      - { series: 'stillframe_cluster_nodes{job="stillframe"}', values: 3+0x400 }
      - { series: 'stillframe_cluster_schedule_missed{job="stillframe",schedule="1"}', values: 0+0x400 }
      - { series: 'stillframe_cluster_schedule_last_success_timestamp_seconds{job="stillframe",schedule="1"}', values: 0+0x400 }
      - { series: 'stillframe_cluster_schedule_overdue_seconds{job="stillframe",schedule="1"}', values: 0+60x400 }
      - { series: 'stillframe_cluster_last_backup_timestamp_seconds{job="stillframe"}', values: 0+0x400 }
    promql_expr_test:
      - expr: *firing
        eval_time: 2h
        exp_samples: []
      - expr: *firing
        eval_time: 4h
        exp_samples:
          - { labels: '{alertname="StillframeBackupOverdue",severity="page"}', value: 1 }
  - name: a schedule's copy hangs, while its backups go on
    interval: 1m
    input_series:
      - { series: 'stillframe_cluster_nodes{job="stillframe"}', values: 3+0x100 }
      - { series: 'stillframe_cluster_schedule_missed{job="stillframe",schedule="1"}', values: 0+0x100 }
      - { series: 'stillframe_cluster_schedule_warnings{job="stillframe",schedule="1"}', values: 1+0x100 }
      - { series: 'stillframe_cluster_schedule_copy_lag_seconds{job="stillframe",schedule="1"}', values: 0+60x100 }
    promql_expr_test:
      - expr: *firing
        eval_time: 20m
        exp_samples: []
      - expr: *firing
        eval_time: 70m
        exp_samples:
          - { labels: '{alertname="StillframeCopyBehind",severity="page"}', value: 1 }
          - { labels: '{alertname="StillframeScheduleWarns",severity="ticket"}', value: 1 }
  - name: a drill fails
    interval: 1m
    input_series:
      - { series: 'stillframe_cluster_nodes{job="stillframe"}', values: 3+0x480 }
      - { series: 'stillframe_cluster_schedule_missed{job="stillframe",schedule="1"}', values: 0+0x480 }
      - { series: 'stillframe_cluster_drill_failed{job="stillframe",schedule="1"}', values: 0+0x60 1+0x60 }
    promql_expr_test:
      - expr: *firing
        eval_time: 50m
        exp_samples: []
      - expr: *firing
        eval_time: 70m
        exp_samples:
          - { labels: '{alertname="StillframeDrillFailed",severity="page"}', value: 1 }
  - name: a first drill never ends
    interval: 1m
    input_series:
      - { series: 'stillframe_cluster_nodes{job="stillframe"}', values: 3+0x480 }
      - { series: 'stillframe_cluster_schedule_missed{job="stillframe",schedule="1"}', values: 0+0x480 }
      - { series: 'stillframe_cluster_drill_failed{job="stillframe",schedule="1"}', values: 0+0x480 }
      - { series: 'stillframe_cluster_drill_last_timestamp_seconds{job="stillframe",schedule="1"}', values: 0+0x480 }
      - { series: 'stillframe_cluster_drill_due_seconds{job="stillframe",schedule="1"}', values: 0+60x480 }
    promql_expr_test:
      - expr: *firing
        eval_time: 5h
        exp_samples: []
      - expr: *firing
        eval_time: 7h
        exp_samples:
          - { labels: '{alertname="StillframeDrillOverdue",severity="ticket"}', value: 1 }
  - name: a continuous schedule falls behind
    interval: 1m
    input_series:
      - { series: 'stillframe_cluster_nodes{job="stillframe"}', values: 3+0x400 }
      - { series: 'stillframe_cluster_schedule_missed{job="stillframe",schedule="1"}', values: 0+0x400 }
      - { series: 'stillframe_cluster_schedule_lag_seconds{job="stillframe",schedule="1"}', values: 0+60x400 }
    promql_expr_test:
      - expr: *firing
        eval_time: 5m
        exp_samples:
          - { labels: '{alertname="StillframeContinuousBackupBehind",severity="page"}', value: 1 }
  - name: a schedule whose first run is far off
    interval: 1m
    input_series:
      - { series: 'stillframe_cluster_nodes{job="stillframe"}', values: 3+0x1600 }
      - { series: 'stillframe_cluster_schedule_missed{job="stillframe",schedule="1"}', values: 0+0x1600 }
      - { series: 'stillframe_cluster_last_backup_timestamp_seconds{job="stillframe"}', values: 0+0x1600 }
    promql_expr_test:
      - expr: *firing
        eval_time: 24h
        exp_samples: []
      - expr: *firing
        eval_time: 26h
        exp_samples:
          - { labels: '{alertname="StillframeNoFirstBackup",severity="page"}', value: 1 }
  - name: a cluster that never had a schedule
    interval: 1m
    input_series:
      - { series: 'stillframe_cluster_nodes{job="stillframe"}', values: 3+0x400 }
      - { series: 'stillframe_cluster_last_backup_timestamp_seconds{job="stillframe"}', values: 0+0x400 }
      - { series: 'stillframe_cluster_backups_stopped{job="stillframe"}', values: 0+0x400 }
      - { series: 'stillframe_cluster_standby_lag_seconds{job="stillframe"}', values: 0+0x400 }
      - { series: 'stillframe_cluster_standby_loading{job="stillframe"}', values: 0+0x400 }
    promql_expr_test:
      - expr: *firing
        eval_time: 2h
        exp_samples: []
      - expr: *firing
        eval_time: 4h
        exp_samples:
          - { labels: '{alertname="StillframeNoBackups",severity="page"}', value: 1 }
  - name: backups by hand end
    interval: 1m
    input_series:
      - { series: 'stillframe_cluster_nodes{job="stillframe"}', values: 3+0x1800 }
      - { series: 'stillframe_cluster_last_backup_timestamp_seconds{job="stillframe"}', values: 60+0x1800 }
    promql_expr_test:
      - expr: *firing
        eval_time: 24h
        exp_samples: []
      - expr: *firing
        eval_time: 29h
        exp_samples:
          - { labels: '{alertname="StillframeNoBackups",severity="page"}', value: 1 }
  - name: the frequent schedule is dropped
    interval: 1m
    input_series:
      - { series: 'stillframe_cluster_nodes{job="stillframe"}', values: 3+0x400 }
      - { series: 'stillframe_cluster_schedule_missed{job="stillframe",schedule="1"}', values: 0+0x400 }
      - { series: 'stillframe_cluster_backups_stopped{job="stillframe"}', values: 1+0x400 }
    promql_expr_test:
      - expr: *firing
        eval_time: 20m
        exp_samples:
          - { labels: '{alertname="StillframeBackupsStopped",severity="page"}', value: 1 }
  - name: a run is missed
    interval: 1m
    input_series:
      - { series: 'stillframe_cluster_nodes{job="stillframe"}', values: 3+0x400 }
      - { series: 'stillframe_cluster_schedule_missed{job="stillframe",schedule="1"}', values: 1+0x400 }
      - { series: 'stillframe_cluster_schedule_warnings{job="stillframe",schedule="1"}', values: 1+0x400 }
    promql_expr_test:
      - expr: *firing
        eval_time: 1h
        exp_samples:
          - { labels: '{alertname="StillframeBackupMissed",severity="ticket"}', value: 1 }
  - name: a hold stops pruning, or history that was held is lost
    interval: 1m
    input_series:
      - { series: 'stillframe_cluster_nodes{job="stillframe"}', values: 3+0x400 }
      - { series: 'stillframe_cluster_schedule_missed{job="stillframe",schedule="1"}', values: 0+0x400 }
      - { series: 'stillframe_cluster_schedule_warnings{job="stillframe",schedule="1"}', values: 1+0x400 }
      - { series: 'stillframe_cluster_history_held_seconds{job="stillframe"}', values: 0+0x400 }
    promql_expr_test:
      - expr: *firing
        eval_time: 1h
        exp_samples:
          - { labels: '{alertname="StillframeScheduleWarns",severity="ticket"}', value: 1 }
  - name: history is held for days
    interval: 1m
    input_series:
      - { series: 'stillframe_cluster_nodes{job="stillframe"}', values: 3+0x400 }
      - { series: 'stillframe_cluster_history_held_seconds{job="stillframe"}', values: 90000+0x400 }
    promql_expr_test:
      - expr: *firing
        eval_time: 1m
        exp_samples:
          - { labels: '{alertname="StillframeHistoryHeldTooLong",severity="ticket"}', value: 1 }
  - name: a standby that follows needs no backups
    interval: 1m
    input_series:
      - { series: 'stillframe_cluster_nodes{job="stillframe"}', values: 3+0x400 }
      - { series: 'stillframe_cluster_last_backup_timestamp_seconds{job="stillframe"}', values: 0+0x400 }
      - { series: 'stillframe_cluster_standby_lag_seconds{job="stillframe"}', values: 5+0x400 }
      - { series: 'stillframe_cluster_standby_loading{job="stillframe"}', values: 0+0x400 }
    promql_expr_test:
      - expr: *firing
        eval_time: 4h
        exp_samples: []
  - name: a standby is behind, for want of a key
    interval: 1m
    input_series:
      - { series: 'stillframe_cluster_nodes{job="stillframe"}', values: 3+0x400 }
      - { series: 'stillframe_cluster_standby_lag_seconds{job="stillframe"}', values: 0+60x400 }
      - { series: 'stillframe_cluster_standby_needs_key{job="stillframe"}', values: 1+0x400 }
    promql_expr_test:
      - expr: *firing
        eval_time: 5m
        exp_samples:
          - { labels: '{alertname="StillframeStandbyBehind",severity="page"}', value: 1 }
          - { labels: '{alertname="StillframeStandbyNeedsKey",severity="page"}', value: 1 }
  - name: a standby never ends its first load
    interval: 1m
    input_series:
      - { series: 'stillframe_cluster_nodes{job="stillframe"}', values: 3+0x400 }
      - { series: 'stillframe_cluster_last_backup_timestamp_seconds{job="stillframe"}', values: 0+0x400 }
      - { series: 'stillframe_cluster_standby_lag_seconds{job="stillframe"}', values: 0+0x400 }
      - { series: 'stillframe_cluster_standby_loading{job="stillframe"}', values: 1+0x400 }
    promql_expr_test:
      - expr: *firing
        eval_time: 4h
        exp_samples:
          - { labels: '{alertname="StillframeStandbyNotLoaded",severity="page"}', value: 1 }
  - name: a standby fails, and its lag becomes 0
    interval: 1m
    input_series:
      - { series: 'stillframe_cluster_nodes{job="stillframe"}', values: 3+0x400 }
      - { series: 'stillframe_cluster_standby_lag_seconds{job="stillframe"}', values: 0+0x400 }
      - { series: 'stillframe_cluster_standby_failed{job="stillframe"}', values: 1+0x400 }
    promql_expr_test:
      - expr: *firing
        eval_time: 5m
        exp_samples:
          - { labels: '{alertname="StillframeStandbyFailed",severity="page"}', value: 1 }
  - name: a former source is closed for a moment, is a standby, and is then erased
    interval: 1m
    input_series:
      - { series: 'stillframe_cluster_nodes{job="stillframe"}', values: 3+0x400 }
      - { series: 'stillframe_role{job="stillframe",role="closed"}', values: 1 0+0x399 }
      - { series: 'stillframe_role{job="stillframe",role="standby"}', values: 0 1+0x9 0+0x389 }
      - { series: 'stillframe_role{job="stillframe",role="erased"}', values: 0+0x10 1+0x389 }
    promql_expr_test:
      - expr: *firing
        eval_time: 5m
        exp_samples: []
      - expr: *firing
        eval_time: 15m
        exp_samples:
          - { labels: '{alertname="StillframeClusterClosed",severity="page"}', value: 1 }
  - name: ranges are in trouble
    interval: 1m
    input_series:
      - { series: 'stillframe_cluster_nodes{job="stillframe"}', values: 3+0x400 }
      - { series: 'stillframe_cluster_under_replicated_ranges{job="stillframe"}', values: 2+0x400 }
      - { series: 'stillframe_cluster_unavailable_ranges{job="stillframe"}', values: 1+0x400 }
      - { series: 'stillframe_cluster_replica_mismatches{job="stillframe"}', values: 1+0x400 }
      - { series: 'stillframe_awaited_nodes{job="stillframe"}', values: 1+0x400 }
    promql_expr_test:
      - expr: *firing
        eval_time: 20m
        exp_samples:
          - { labels: '{alertname="StillframeRangesUnderReplicated",severity="ticket"}', value: 1 }
          - { labels: '{alertname="StillframeRangesUnavailable",severity="page"}', value: 1 }
          - { labels: '{alertname="StillframeReplicasDiffer",severity="page"}', value: 1 }
          - { labels: '{alertname="StillframeWaitingForPeer",severity="page"}', value: 1 }
  - name: the cluster's metrics are absent for want of a leader
    interval: 1m
    input_series:
      - { series: 'stillframe_metadata_up{job="stillframe"}', values: 0+0x400 }
    promql_expr_test:
      - expr: *firing
        eval_time: 5m
        exp_samples:
          - { labels: '{alertname="StillframeMetadataDown",severity="page"}', value: 1 }
  - name: every node is down
    interval: 1m
    input_series:
      - { series: 'up{job="stillframe"}', values: 0+0x400 }
    promql_expr_test:
      - expr: *firing
        eval_time: 10m
        exp_samples:
          - { labels: '{alertname="StillframeClusterSilent",severity="page"}', value: 1 }
          - { labels: '{alertname="StillframeNodeDown",severity="ticket"}', value: 1 }
  - name: the scrape job is gone
    interval: 1m
    input_series: []
    promql_expr_test:
      - expr: *firing
        eval_time: 5m
        exp_samples:
          - { labels: '{alertname="StillframeClusterSilent",severity="page"}', value: 1 }
  - name: writes are slow
    interval: 1m
    input_series:
      - { series: 'stillframe_cluster_nodes{job="stillframe"}', values: 3+0x400 }
      - { series: 'stillframe_write_duration_seconds_bucket{job="stillframe",le="0.05"}', values: 0+0x400 }
      - { series: 'stillframe_write_duration_seconds_bucket{job="stillframe",le="1"}', values: 0+60x400 }
      - { series: 'stillframe_write_duration_seconds_bucket{job="stillframe",le="+Inf"}', values: 0+60x400 }
    promql_expr_test:
      - expr: *firing
        eval_time: 10m
        exp_samples:
          - { labels: '{alertname="StillframeWritesSlow",severity="page"}', value: 1 }
  - name: no write is answered
    interval: 1m
    input_series:
      - { series: 'stillframe_cluster_nodes{job="stillframe"}', values: 3+0x400 }
      - { series: 'stillframe_write_duration_seconds_count{job="stillframe"}', values: 9+0x400 }
      - { series: 'stillframe_request_errors_total{job="stillframe",code="DISK_FULL"}', values: 0+60x400 }
    promql_expr_test:
      - expr: *firing
        eval_time: 10m
        exp_samples:
          - { labels: '{alertname="StillframeWritesRefused",severity="page"}', value: 1 }
  - name: an idle cluster
    interval: 1m
    input_series:
      - { series: 'stillframe_cluster_nodes{job="stillframe"}', values: 3+0x400 }
      - { series: 'stillframe_write_duration_seconds_count{job="stillframe"}', values: 9+0x400 }
      - { series: 'stillframe_request_errors_total{job="stillframe",code="UNAVAILABLE"}', values: 7+0x400 }
    promql_expr_test:
      - expr: *firing
        eval_time: 10m
        exp_samples: []
  - name: a certificate and a disk run out
    interval: 1m
    input_series:
      - { series: 'stillframe_cluster_nodes{job="stillframe"}', values: 3+0x400 }
      - { series: 'stillframe_certificate_expiry_timestamp_seconds{job="stillframe",role="node"}', values: 86400+0x400 }
      - { series: 'stillframe_disk_free_bytes{job="stillframe"}', values: 0+0x400 }
      - { series: 'stillframe_disk_size_bytes{job="stillframe"}', values: 100+0x400 }
    promql_expr_test:
      - expr: *firing
        eval_time: 15m
        exp_samples:
          - { labels: '{alertname="StillframeCertificateExpiring",severity="ticket"}', value: 1 }
          - { labels: '{alertname="StillframeDiskFilling",severity="ticket"}', value: 1 }
