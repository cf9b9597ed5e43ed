# Example Prometheus rules. They assume that one scrape job, named stillframe, holds one cluster's nodes.
# Every node reports the stillframe_cluster_* metrics, so those rules take the maximum.
# While those metrics are absent their rules are silent, and StillframeMetadataDown or StillframeClusterSilent pages.
# "promtool test rules alerts-test.yml" tests them.
groups:
  - name: stillframe
    rules:
      - alert: StillframeBackupOverdue
        expr: max by (job, schedule) (stillframe_cluster_schedule_overdue_seconds) > 3 * 3600
        labels: { severity: page }
        annotations:
          summary: "Schedule {{ $labels.schedule }}'s next backup has been due for {{ $value | humanizeDuration }}"
          description: "'stillframe job list' shows what it waits for. Without incrementals, set the limit above the time that a full takes."
      - alert: StillframeNoBackups
        expr: >-
          (max by (job) (stillframe_cluster_last_backup_timestamp_seconds) == 0
            or time() - max by (job) (stillframe_cluster_last_backup_timestamp_seconds) > 25 * 3600)
          unless on (job) stillframe_cluster_schedule_missed
          unless on (job) stillframe_cluster_backups_stopped > 0
          unless on (job) stillframe_cluster_standby_lag_seconds + stillframe_cluster_standby_loading > 0
        for: 3h
        labels: { severity: page }
        annotations:
          summary: "The cluster is no standby, and has neither a schedule nor a backup of the last day"
          description: "Run 'stillframe schedule create'."
      - alert: StillframeNoFirstBackup
        expr: max by (job) (stillframe_cluster_last_backup_timestamp_seconds) == 0 and on (job) stillframe_cluster_schedule_missed
        for: 25h
        labels: { severity: page }
        annotations:
          summary: "The cluster has had a schedule for a day, and has no backup yet"
          description: "If its first run is far off, take one with 'stillframe backup create'."
      - alert: StillframeBackupMissed
        expr: max by (job, schedule) (stillframe_cluster_schedule_missed) > 0
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "Schedule {{ $labels.schedule }} missed a backup"
          description: "'stillframe schedule list' gives the reason."
      - alert: StillframeScheduleWarns
        expr: max by (job, schedule) (stillframe_cluster_schedule_warnings) > 0 unless on (job, schedule) stillframe_cluster_schedule_missed > 0
        for: 30m
        labels: { severity: ticket }
        annotations:
          summary: "Schedule {{ $labels.schedule }} has a gap, has found damage, or cannot prune, fold, merge or copy"
          description: "'stillframe schedule list' says which, and what to do."
      - alert: StillframeCopyBehind
        expr: max by (job, schedule) (stillframe_cluster_schedule_copy_lag_seconds) > 3600
        labels: { severity: page }
        annotations:
          summary: "Schedule {{ $labels.schedule }}'s second copy is {{ $value | humanizeDuration }} behind"
          description: "'stillframe schedule list' says why. Without incrementals, set the limit above the time that copying a full takes."
      - alert: StillframeDrillFailed
        expr: max by (job, schedule) (stillframe_cluster_drill_failed) > 0
        labels: { severity: page }
        annotations:
          summary: "Schedule {{ $labels.schedule }}'s last drill could not restore its backups, or found them wrong"
          description: "'stillframe schedule list' names the cause. The drill is repeated within an hour."
      - alert: StillframeDrillOverdue
        expr: max by (job, schedule) (stillframe_cluster_drill_due_seconds) > 6 * 3600
        labels: { severity: ticket }
        annotations:
          summary: "Schedule {{ $labels.schedule }}'s drill has been due for {{ $value | humanizeDuration }}"
          description: "'stillframe schedule list' says what it waits for."
      - alert: StillframeContinuousBackupBehind
        expr: max by (job, schedule) (stillframe_cluster_schedule_lag_seconds) > 60
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "Schedule {{ $labels.schedule }} has not saved the last {{ $value | humanizeDuration }} of changes"
          description: "'stillframe status' says what it waits for."
      - alert: StillframeStandbyBehind
        expr: max by (job) (stillframe_cluster_standby_lag_seconds) > 120
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "The standby is {{ $value | humanizeDuration }} behind"
          description: "The limit suits continuous backup. If 'stillframe status' has no warning, look at the source."
      - alert: StillframeStandbyNotLoaded
        expr: max by (job) (stillframe_cluster_standby_loading) > 0
        for: 3h
        labels: { severity: page }
        annotations:
          summary: "The standby has yet to load its first state"
          description: "'stillframe job list' shows what it waits for. Set the limit above the time that a restore takes."
      - alert: StillframeStandbyFailed
        expr: max by (job) (stillframe_cluster_standby_failed) > 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "The standby's job has failed, so it follows nothing"
          description: "'stillframe job list' gives the reason."
      - alert: StillframeStandbyNeedsKey
        expr: max by (job) (stillframe_cluster_standby_needs_key) > 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "The standby has stopped, because its collection has a new key"
          description: "Put that key on every node of the standby. 'stillframe status' gives its id and the path."
      - alert: StillframeBackupsStopped
        expr: max by (job) (stillframe_cluster_backups_stopped) > 0
        for: 15m
        labels: { severity: page }
        annotations:
          summary: "The cluster has stopped being backed up"
          description: "Its schedules, or all that run at least daily, are paused or dropped. Or it was restored and has none. 'stillframe status' says which."
      - alert: StillframeHistoryHeldTooLong
        expr: max by (job) (stillframe_cluster_history_held_seconds) > 24 * 3600
        labels: { severity: ticket }
        annotations:
          summary: "History has been held for {{ $value | humanizeDuration }}"
          description: "'stillframe status' names the holder. A job fails once it passes history.max-hold."
      - alert: StillframeRangesUnderReplicated
        expr: max by (job) (stillframe_cluster_under_replicated_ranges) > 0
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $value }} ranges lack a replica"
          description: "Restart the node that is down, or add one for the replicas to move to."
      - alert: StillframeRangesUnavailable
        expr: max by (job) (stillframe_cluster_unavailable_ranges) > 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "{{ $value }} ranges have no live majority"
      - alert: StillframeReplicasDiffer
        expr: max by (job) (stillframe_cluster_replica_mismatches) > 0
        labels: { severity: page }
        annotations:
          summary: "{{ $value }} replicas differed from their peers"
          description: "'stillframe status' names the node. It may have given wrong answers, and made wrong backups."
      - alert: StillframeMetadataDown
        expr: max by (job) (stillframe_metadata_up) == 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "No node reaches a metadata leader, so backups and repairs have stopped"
      - alert: StillframeClusterSilent
        expr: absent(stillframe_cluster_nodes{job="stillframe"}) unless on (job) stillframe_metadata_up
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "No node can be scraped, so no other rule can fire"
          description: "All nodes are down or cut off, a certificate has expired, or the scrape job is gone."
      - alert: StillframeWaitingForPeer
        expr: stillframe_awaited_nodes > 0
        labels: { severity: page }
        annotations:
          summary: "Replicas on {{ $labels.instance }} wait for a missing node, and only an operator can do without it"
          description: "'stillframe status' names the node. Start it, or run 'stillframe node lost ID'."
      - alert: StillframeWritesSlow
        expr: >-
          histogram_quantile(0.99, rate(stillframe_write_duration_seconds_bucket[2m])) > 0.05
          or histogram_quantile(0.99, sum without (kind) (rate(stillframe_redis_command_duration_seconds_bucket{kind="write"}[2m]))) > 0.05
        for: 5m
        labels: { severity: page }
        annotations:
          summary: "Write p99 on {{ $labels.instance }} is {{ $value | humanizeDuration }}"
          description: "'stillframe why-slow' names the cause."
      # With no write answered there is no p99, and the rule above is silent.
      - alert: StillframeWritesRefused
        expr: >-
          sum by (job) (rate(stillframe_request_errors_total{code=~"UNAVAILABLE|OVERLOADED|UNKNOWN|DISK_FULL"}[2m])) > 0
          unless sum by (job) (rate(stillframe_write_duration_seconds_count[2m])) > 0
          unless on (job) stillframe_cluster_standby_lag_seconds + stillframe_cluster_standby_loading > 0
        for: 5m
        labels: { severity: page }
        annotations:
          summary: "Requests are being refused, and no write succeeds"
      - alert: StillframeClusterClosed
        expr: max by (job, role) (stillframe_role{role=~"closed|erased|gated"}) > 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "The cluster is {{ $labels.role }}: it serves no keys, and is no standby"
          description: "'stillframe status' says why, and how to go on."
      - alert: StillframeNodeDown
        expr: up{job="stillframe"} == 0 or stillframe_serving == 0
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} does not serve"
      - alert: StillframeCertificateExpiring
        expr: min by (job, role) (min_over_time(stillframe_certificate_expiry_timestamp_seconds[1h])) - time() < 30 * 86400
        labels: { severity: ticket }
        annotations:
          summary: "A {{ $labels.role }} certificate in use expires in {{ $value | humanizeDuration }}"
          description: "docs/security.md says how to renew it. Nodes take up new files without a restart."
      - alert: StillframeDiskFilling
        expr: stillframe_disk_free_bytes / stillframe_disk_size_bytes < 0.15
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} has {{ $value | humanizePercentage }} of its disk free"
