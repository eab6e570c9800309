# Run with `promtool test rules`.
rule_files: [alerts.yml]
tests:
  - name: An election is ignored, and a lasting loss of leaders is reported once for the cluster
    interval: 1m
    input_series:
      - {series: 'onelog_cluster_shards_leaderless{job="onelog",instance="a"}', values: 0 64 0 0 64x5}
      - {series: 'onelog_cluster_shards_leaderless{job="onelog",instance="b"}', values: 0 64 0 0 64x5}
    alert_rule_test:
      - {alertname: OnelogShardsLeaderless, eval_time: 2m}
      - alertname: OnelogShardsLeaderless
        eval_time: 6m
        exp_alerts:
          - exp_labels: {job: onelog, severity: critical}
            exp_annotations: {summary: 64 shards have no leader}

  - name: A diverged node that cannot be scraped is reported through the other nodes
    interval: 1m
    input_series:
      - {series: 'onelog_metadata_peers_diverged{job="onelog",instance="a"}', values: 1x2}
      - {series: 'onelog_metadata_disk_diverged{job="onelog",instance="a"}', values: 0x2}
    alert_rule_test:
      - alertname: OnelogNodeDiverged
        eval_time: 1m
        exp_alerts:
          - exp_labels: {job: onelog, severity: critical, source: peer}
            exp_annotations: {summary: "1 nodes may hold commits that the cluster has lost; `onelog health` names them"}

  - name: A hung read, an old transaction, a removed group and lost events are reported
    interval: 1m
    input_series:
      - {series: 'onelog_storage_read_stalled{job="onelog",instance="a"}', values: 0 0 1x3}
      - {series: 'onelog_transaction_oldest_open_seconds{job="onelog",instance="a"}', values: 1 1 1+60x3}
      - {series: 'onelog_group_removed_unread_records_total{job="onelog",instance="a"}', values: 0 0 4x3}
      - {series: 'onelog_session_events_lost_total{job="onelog",instance="a"}', values: 0 0 9x3}
    alert_rule_test:
      - {alertname: OnelogDiskStalled, eval_time: 1m}
      - {alertname: OnelogTransactionOpen, eval_time: 2m}
      - {alertname: OnelogGroupRemoved, eval_time: 1m}
      - {alertname: OnelogEventsLost, eval_time: 1m}
      - alertname: OnelogDiskStalled
        eval_time: 5m
        exp_alerts:
          - exp_labels: {job: onelog, instance: a, severity: critical}
            exp_annotations: {summary: A read from the disk of a hangs}
      - alertname: OnelogTransactionOpen
        eval_time: 5m
        exp_alerts:
          - exp_labels: {job: onelog, severity: warning}
            exp_annotations: {summary: "An open transaction holds back read_committed consumers; `onelog health` names it"}
      - alertname: OnelogGroupRemoved
        eval_time: 5m
        exp_alerts:
          - exp_labels: {job: onelog, severity: warning}
            exp_annotations: {summary: "A group with unread records expired or was deleted; `onelog health` names it"}
      - alertname: OnelogEventsLost
        eval_time: 5m
        exp_alerts:
          - exp_labels: {job: onelog, severity: warning}
            exp_annotations: {summary: Outcomes or presence events were replaced by a gap}

  - name: A clock that stays behind is reported
    interval: 1m
    input_series:
      - {series: 'onelog_clock_skew_seconds{instance="a"}', values: -21600x5}
      - {series: 'onelog_clock_skew_seconds{instance="b"}', values: 0.01x5}
    alert_rule_test:
      - alertname: OnelogClockSkewed
        eval_time: 3m
        exp_alerts:
          - exp_labels: {instance: a, severity: warning}
            exp_annotations: {summary: The clock of a differs from cluster time}

  - name: Only a large lag that grows is reported
    interval: 1m
    input_series:
      - {series: 'onelog_group_lag_records{job="onelog",group="billing"}', values: 0+500000x30}
      - {series: 'onelog_group_lag_records{job="onelog",group="replay"}', values: 90000000-500000x30}
      - {series: 'onelog_group_lag_records{job="onelog",group="small"}', values: 0+10x30}
    alert_rule_test:
      - alertname: OnelogConsumerLagGrowing
        eval_time: 20m
        exp_alerts:
          - exp_labels: {job: onelog, group: billing, severity: warning}
            exp_annotations:
              summary: Group billing is over a million records behind, and its lag is growing

  - name: A disk that is filling is reported, and a steady one is not
    interval: 1m
    input_series:
      - {series: 'disk_total_bytes{job="onelog",instance="filling"}', values: 1000x60}
      - {series: 'disk_free_bytes{job="onelog",instance="filling"}', values: 390-2x60}
      - {series: 'disk_total_bytes{job="onelog",instance="steady"}', values: 1000x60}
      - {series: 'disk_free_bytes{job="onelog",instance="steady"}', values: 200x60}
    alert_rule_test:
      - alertname: OnelogDiskFilling
        eval_time: 30m
        exp_alerts:
          - exp_labels: {job: onelog, instance: filling, severity: warning}
            exp_annotations:
              summary: The disk of filling is over 90% full, or will be full in 6 hours

  - name: Stopped uploads are reported with the time until the disk fills
    interval: 1m
    input_series:
      - {series: 'disk_free_bytes{job="onelog",instance="a",path="/data"}', values: 7200x10}
      - {series: 'onelog_retention_written_bytes_per_second{job="onelog",instance="a"}', values: 1x10}
      - {series: 'onelog_tiering_failing{job="onelog",instance="a"}', values: 0x3 1x6}
    alert_rule_test:
      - alertname: OnelogUploadsStopped
        eval_time: 3m
      - alertname: OnelogUploadsStopped
        eval_time: 8m
        exp_alerts:
          - exp_labels: {instance: a, severity: warning}
            exp_annotations:
              summary: a does not upload to the object store; its disk fills in 2h 0m 0s

  - name: An idle group is named with the time until a disk fills, and only a large hold is reported
    interval: 1m
    input_series:
      - {series: 'disk_free_bytes{job="onelog",instance="a",path="/data"}', values: 7200x30}
      - {series: 'onelog_retention_written_bytes_per_second{job="onelog",instance="a"}', values: 1x30}
      - {series: 'onelog_group_idle_lag_records{instance="a",group="billing",stream="readings"}', values: 5x30}
      - {series: 'onelog_retention_holder_bytes{instance="a",holder="group billing"}', values: 700x30}
      - {series: 'onelog_retention_holder_bytes{instance="a",holder="client charger"}', values: 10x30}
    alert_rule_test:
      - alertname: OnelogGroupIdle
        eval_time: 20m
        exp_alerts:
          - exp_labels: {group: billing, stream: readings, severity: warning}
            exp_annotations:
              summary: Group billing does not read readings; without deletions a disk fills in 2h 0m 0s
      - alertname: OnelogRetentionHeldBack
        eval_time: 20m
        exp_alerts:
          - exp_labels: {instance: a, holder: group billing, severity: warning}
            exp_annotations:
              summary: The expired records that group billing holds endanger the disk of a
