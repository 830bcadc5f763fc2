# Run with: promtool test rules kobalt.rules.test.yml
# Each test has series that must raise an alert, and similar ones that must not.
rule_files: [kobalt.rules.yml]
tests:
  - name: two monitors raise one alert, and a short stall raises none
    interval: 1m
    input_series:
      - {series: 'kobalt_cluster_partitions{instance="m1",state="stalled"}', values: "9 0 0 7x5"}
      - {series: 'kobalt_cluster_partitions{instance="m2",state="stalled"}', values: "9 0 0 7x5"}
      - {series: 'kobalt_cluster_partitions{instance="m1",state="healthy"}', values: "99x8"}
    alert_rule_test:
      - {eval_time: 1m, alertname: KobaltPartitionsStalled}
      - eval_time: 5m
        alertname: KobaltPartitionsStalled
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: 7 partitions have no quorum, and their I/O waits. Run kobalt status.
              runbook: runbook.md#partitions_stalled

  - name: a finding alerts at once, names its cause, and ends with it
    interval: 1m
    input_series:
      - {series: 'kobalt_cluster_findings{instance="m1",kind="lossy",subject="server 4"}', values: "1 1 stale"}
      - {series: 'kobalt_cluster_findings{instance="m1",kind="request_waits",subject="volumes"}', values: "3 3 stale"}
    alert_rule_test:
      - eval_time: 0m
        alertname: KobaltPacketLoss
        exp_alerts:
          - exp_labels: {severity: warning, kind: lossy, subject: server 4}
            exp_annotations: {summary: "lossy: server 4. Run kobalt status.", runbook: "runbook.md#lossy"}
      - eval_time: 0m
        alertname: KobaltGuestsAffected
        exp_alerts:
          - exp_labels: {severity: critical, kind: request_waits, subject: volumes}
            exp_annotations: {summary: "request_waits: volumes. Run kobalt status.", runbook: "runbook.md#request_waits"}
      - {eval_time: 3m, alertname: KobaltPacketLoss}

  - name: routine work alerts only if it lasts
    interval: 1m
    input_series:
      - {series: 'kobalt_cluster_findings{instance="m1",kind="placement_pending",subject="the cluster"}', values: "1x20"}
    alert_rule_test:
      - {eval_time: 10m, alertname: KobaltPlacementPending}
      - eval_time: 16m
        alertname: KobaltPlacementPending
        exp_alerts:
          - exp_labels: {severity: warning, kind: placement_pending, subject: the cluster}
            exp_annotations: {summary: "placement_pending: the cluster. Run kobalt status.", runbook: "runbook.md#placement_pending"}

  - name: a failover is not the loss of the leader
    interval: 1m
    input_series:
      - {series: 'kobalt_monitor_leader{instance="m1"}', values: "1 0x9"}
      - {series: 'kobalt_monitor_leader{instance="m2"}', values: "0 1 1 1 0x6"}
    alert_rule_test:
      - {eval_time: 3m, alertname: KobaltNoLeader}
      - eval_time: 6m
        alertname: KobaltNoLeader
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: No monitor leads, so nothing is attached or rebuilt. Check etcd.

  - name: only new errors and slow gateways alert
    interval: 1m
    input_series:
      - {series: 'kobalt_client_errors_total{instance="g1"}', values: "0+1x20"}
      - {series: 'kobalt_client_errors_total{instance="g2"}', values: "5x20"}
      - {series: 'kobalt_client_latency_seconds_bucket{instance="g1",operation="read",le="0.02"}', values: "0+950x20"}
      - {series: 'kobalt_client_latency_seconds_bucket{instance="g1",operation="read",le="0.05"}', values: "0+1000x20"}
      - {series: 'kobalt_client_latency_seconds_bucket{instance="g1",operation="read",le="+Inf"}', values: "0+1000x20"}
      - {series: 'kobalt_client_latency_seconds_bucket{instance="g2",operation="read",le="0.02"}', values: "0+995x20"}
      - {series: 'kobalt_client_latency_seconds_bucket{instance="g2",operation="read",le="0.05"}', values: "0+1000x20"}
      - {series: 'kobalt_client_latency_seconds_bucket{instance="g2",operation="read",le="+Inf"}', values: "0+1000x20"}
    alert_rule_test:
      - eval_time: 15m
        alertname: KobaltGuestErrors
        exp_alerts:
          - exp_labels: {severity: critical, instance: g1}
            exp_annotations: {summary: Guest operations fail on g1. Read its log.}
      - eval_time: 15m
        alertname: KobaltGuestLatencyHigh
        exp_alerts:
          - exp_labels: {severity: warning, instance: g1}
            exp_annotations: {summary: The p99 latency on g1 is over 20 ms. Run kobalt top.}

  - name: a server in maintenance may be down
    interval: 1m
    input_series:
      - {series: 'kobalt_cluster_server_up{instance="m1",server="1",host="a",rack="r"}', values: "0x20"}
      - {series: 'kobalt_cluster_server_up{instance="m1",server="2",host="b",rack="r"}', values: "0x20"}
      - {series: 'kobalt_cluster_server_up{instance="m1",server="3",host="c",rack="r"}', values: "1x20"}
      - {series: 'kobalt_cluster_server_in_maintenance{instance="m1",server="2"}', values: "1x20"}
      - {series: 'kobalt_cluster_server_round_trip_seconds{instance="m1",server="3"}', values: "0.2x20"}
      - {series: 'kobalt_cluster_server_round_trip_seconds{instance="m1",server="4"}', values: "0.001x20"}
    alert_rule_test:
      - eval_time: 15m
        alertname: KobaltServerDown
        exp_alerts:
          - exp_labels: {severity: warning, server: "1", host: a, rack: r}
            exp_annotations: {summary: Server 1 on a is down., runbook: "runbook.md#server_down"}
      - eval_time: 15m
        alertname: KobaltServerSlow
        exp_alerts:
          - exp_labels: {severity: warning, server: "3"}
            exp_annotations: {summary: Clients wait over 50 ms on average for server 3.}

  - name: a slow rebuild is progress
    interval: 1m
    input_series:
      - {series: 'kobalt_cluster_rebuild_remaining_partitions{instance="m1"}', values: "100-1x60 40x70"}
    alert_rule_test:
      - {eval_time: 60m, alertname: KobaltRebuildNotProgressing}
      - eval_time: 125m
        alertname: KobaltRebuildNotProgressing
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: A rebuild has stopped with 40 partitions left. Run kobalt status.
              runbook: runbook.md#partitions_moving

  - name: space and disks, where a starting server has no failed disk
    interval: 1m
    input_series:
      - {series: 'kobalt_cluster_used_bytes{instance="m1"}', values: "70x14 80x15"}
      - {series: 'kobalt_cluster_capacity_bytes{instance="m1"}', values: "100x30"}
      - {series: 'kobalt_disk_full{instance="s1",disk="a"}', values: "1x30"}
      - {series: 'kobalt_disk_full{instance="s1",disk="c"}', values: "0x30"}
      - {series: 'kobalt_disk_in_use{instance="s1",disk="a"}', values: "1x30"}
      - {series: 'kobalt_disk_in_use{instance="s1",disk="b"}', values: "0x30"}
      - {series: 'kobalt_disk_in_use{instance="s2",disk="a"}', values: "0x30"}
      - {series: 'kobalt_server_serving{instance="s1"}', values: "1x30"}
      - {series: 'kobalt_server_serving{instance="s2"}', values: "0x30"}
    alert_rule_test:
      - {eval_time: 14m, alertname: KobaltClusterNearlyFull}
      - eval_time: 28m
        alertname: KobaltClusterNearlyFull
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: 80% of the raw space is used. Add servers., runbook: "runbook.md#low_space"}
      - eval_time: 5m
        alertname: KobaltDiskFull
        exp_alerts:
          - exp_labels: {severity: critical, instance: s1, disk: a}
            exp_annotations: {summary: Disk a of s1 refuses new data.}
      - eval_time: 5m
        alertname: KobaltDiskFailed
        exp_alerts:
          - exp_labels: {severity: warning, instance: s1, disk: b}
            exp_annotations: {summary: Disk b of s1 is not in use. Replace it., runbook: "runbook.md#disk_absent"}

  - interval: 1m
    input_series:
      - {series: 'kobalt_cluster_backup_overdue_volumes{instance="m1",policy="daily"}', values: "2x10"}
      - {series: 'kobalt_cluster_backup_overdue_volumes{instance="m1",policy="hourly"}', values: "0x10"}
    alert_rule_test:
      - eval_time: 8m
        alertname: KobaltBackupOverdue
        exp_alerts:
          - exp_labels: {severity: warning, policy: daily}
            exp_annotations: {summary: 2 volumes of policy daily lack a recent backup. Run kobalt backup status., runbook: "runbook.md#backup_overdue"}
