# Alert rules for a scrape job named "onelog". docs/operations/runbooks.md says what to do about each.
groups:
  - name: onelog-availability
    rules:
      - alert: OnelogNodeDown
        expr: up{job="onelog"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer scrapes"
      - alert: OnelogControllerUnreachable
        expr: onelog_node_controller_reachable == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot reach the controller"
      - alert: OnelogShardsLeaderless
        expr: max by (job) (onelog_cluster_shards_leaderless) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} shards have no leader"
      - alert: OnelogWritesRefused
        expr: onelog_replication_leaders_unwritable > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} shards led by {{ $labels.instance }} refuse writes"
      - alert: OnelogNoSpareReplica
        expr: max by (job) (onelog_cluster_shards_without_spare_replica) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} shards would refuse writes after one more failure"
      - alert: OnelogNodesFlapping
        expr: sum by (job) (increase(onelog_metadata_node_failures_total[15m])) > 10
        labels: {severity: warning}
        annotations:
          summary: The controller declared nodes dead more than 10 times in 15 minutes

  - name: onelog-data
    rules:
      - alert: OnelogDiskFull
        expr: onelog_storage_writable == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "The disk of {{ $labels.instance }} accepts no writes"
      - alert: OnelogDiskStalled
        expr: onelog_storage_read_stalled > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "A read from the disk of {{ $labels.instance }} hangs"
      - alert: OnelogDiskFilling
        expr: >-
          disk_free_bytes{job="onelog"} / disk_total_bytes{job="onelog"} < 0.1
          or (disk_free_bytes{job="onelog"} / disk_total_bytes{job="onelog"} < 0.4
          and predict_linear(disk_free_bytes{job="onelog"}[1h], 6 * 3600) < 0)
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.instance }} is over 90% full, or will be full in 6 hours"
      - alert: OnelogGroupIdle
        expr: >-
          group by (group, stream) (onelog_group_idle_lag_records > 0)
          * scalar(min(disk_free_bytes{job="onelog"} / on (instance) group_left onelog_retention_written_bytes_per_second))
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Group {{ $labels.group }} does not read {{ $labels.stream }}; without deletions a disk fills in {{ $value | humanizeDuration }}"
      - alert: OnelogRetentionHeldBack
        # A node leads a third of its replicas, so this is a quarter of its free space.
        expr: >-
          sum by (instance, holder) (onelog_retention_holder_bytes) * 12
          > on (instance) group_left min by (instance) (disk_free_bytes{job="onelog"})
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The expired records that {{ $labels.holder }} holds endanger the disk of {{ $labels.instance }}"
      - alert: OnelogUploadsStopped
        expr: >-
          min by (instance) (disk_free_bytes{job="onelog"} / on (instance) group_left onelog_retention_written_bytes_per_second)
          and on (instance) (onelog_tiering_failing > 0 or onelog_tiering_overdue_seconds > 180)
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not upload to the object store; its disk fills in {{ $value | humanizeDuration }}"
      - alert: OnelogObjectsMissing
        expr: onelog_tiering_missing_objects > 0
        labels: {severity: critical}
        annotations:
          summary: "The object store lacks records of a shard that {{ $labels.instance }} leads"
      - alert: OnelogUnreadRecordsDeleted
        expr: increase(onelog_replication_unread_records_deleted_total[10m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} deleted records that a consumer group or a session had not read"
      - alert: OnelogGroupRemoved
        expr: sum by (job) (increase(onelog_group_removed_unread_records_total[10m])) > 0
        labels: {severity: warning}
        annotations:
          summary: A group with unread records expired or was deleted; `onelog health` names it
      - alert: OnelogEventsLost
        expr: sum by (job) (increase(onelog_session_events_lost_total[10m])) > 0
        labels: {severity: warning}
        annotations:
          summary: Outcomes or presence events were replaced by a gap
      - alert: OnelogNodeUnverified
        expr: onelog_metadata_disk_unverified > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} waits for an absent node to verify its data directory"
      - alert: OnelogNodeDiverged
        expr: onelog_metadata_disk_diverged > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} may hold commits that the cluster has lost"
      # A node without users cannot authenticate a scrape, so the other nodes report it too.
      - alert: OnelogNodeUnverified
        expr: max by (job) (onelog_metadata_peers_unverified) > 0 unless on (job) onelog_metadata_disk_unverified > 0
        for: 2m
        labels: {severity: critical, source: peer}
        annotations:
          summary: "{{ $value }} nodes wait to verify their data directories; `onelog health` names them"
      - alert: OnelogNodeDiverged
        expr: max by (job) (onelog_metadata_peers_diverged) > 0 unless on (job) onelog_metadata_disk_diverged > 0
        labels: {severity: critical, source: peer}
        annotations:
          summary: "{{ $value }} nodes may hold commits that the cluster has lost; `onelog health` names them"
      - alert: OnelogDiskDamage
        expr: >-
          increase(onelog_storage_read_damaged_total[1h]) > 0
          or increase(onelog_replication_damage_reports_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} found damaged data on its disk"
      - alert: OnelogRepairFailing
        expr: increase(onelog_replication_repair_failures_total[10m]) > 0
        for: 15m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot repair damaged data from its peers"
      - alert: OnelogMessagesExpiring
        expr: sum by (job) (increase(onelog_session_messages_dropped_total{reason="expired"}[10m])) > 0
        labels: {severity: info}
        annotations:
          summary: Messages expired before they reached their devices

  - name: onelog-clients
    rules:
      - alert: OnelogConsumerLagGrowing
        expr: >-
          sum by (job, group) (onelog_group_lag_records) > 1e6
          and deriv(sum by (job, group) (onelog_group_lag_records)[10m:1m]) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Group {{ $labels.group }} is over a million records behind, and its lag is growing"
      - alert: OnelogTransactionOpen
        expr: max by (job) (onelog_transaction_oldest_open_seconds) > 30
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: An open transaction holds back read_committed consumers; `onelog health` names it
      - alert: OnelogDevicesDisconnectedByOverload
        expr: >-
          sum by (instance) (rate(onelog_mqtt_connections_closed_total{cause=~"hold_timeout|buffer_overload|connect_overload|connection_limit"}[5m])) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} keeps closing connections for lack of capacity"
      - alert: OnelogMemoryBudgetLow
        expr: onelog_budget_used_ratio{share=~"sessions|retained_messages"} > 0.7
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} uses over 70% of its memory for {{ $labels.share }}"
      - alert: OnelogFileDescriptorsLow
        expr: process_files_open_files{job="onelog"} / process_files_max_files{job="onelog"} > 0.95
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} uses over 95% of its file descriptors"

  - name: onelog-clocks
    rules:
      - alert: OnelogClockSkewed
        expr: abs(onelog_clock_skew_seconds) > 2
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The clock of {{ $labels.instance }} differs from cluster time"
      - alert: OnelogClocksDisagree
        expr: min by (job) (onelog_clock_agreed) == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: No majority of clocks agrees, so retention may be paused

  - name: onelog-security
    rules:
      - alert: OnelogJwtKeysInvalid
        expr: rate(onelog_security_jwt_reloads_failed_total[2m]) > 0
        for: 3m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot read its JWT keys, and accepts no new token"
      - alert: OnelogCertificateExpiring
        expr: min by (instance) (onelog_tls_expiry_timestamp_seconds) - time() < 21 * 86400
        labels: {severity: warning}
        annotations:
          summary: "A certificate of {{ $labels.instance }} expires within 21 days"
      - alert: OnelogCertificateNotReloaded
        expr: onelog_tls_files_invalid > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot use all of its TLS files"
