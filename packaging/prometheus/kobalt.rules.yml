# Prometheus alert rules. Every monitor exports the kobalt_cluster_* families, so their rules drop
# the instance label. Give each cluster its own job or target label.
groups:
  - name: kobalt
    rules:
      - alert: KobaltPartitionsStalled
        expr: max without (instance, state) (kobalt_cluster_partitions{state="stalled"}) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} partitions have no quorum, and their I/O waits. Run kobalt status."

      - alert: KobaltGuestsAffected
        expr: max without (instance) (kobalt_cluster_findings{kind=~"request_waits|damaged_blocks"})
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.kind }}: {{ $value }} findings about volumes. Run kobalt status."
      - alert: KobaltFaultFound
        expr: max without (instance) (kobalt_cluster_findings{kind!~"request_waits|damaged_blocks|low_space|maintenance|backup_overdue"})
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.kind }}: {{ $labels.subject }}. Run kobalt status."
      - alert: KobaltNoLeader
        expr: max without (instance) (kobalt_monitor_leader) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No monitor leads, so nothing is attached or rebuilt. Check etcd.

      - alert: KobaltGuestErrors
        expr: increase(kobalt_client_errors_total[5m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "Guest operations fail on {{ $labels.instance }}. Read its log."

      - alert: KobaltGuestLatencyHigh
        expr: >
          histogram_quantile(0.99,
            sum without (operation) (rate(kobalt_client_latency_seconds_bucket[5m]))) > 0.02
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The p99 latency on {{ $labels.instance }} is over 20 ms. Run kobalt top."

      - alert: KobaltServerDown
        expr: >
          max without (instance) (kobalt_cluster_server_up) == 0
          unless ignoring (host, rack)
          max without (instance) (kobalt_cluster_server_in_maintenance)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Server {{ $labels.server }} on {{ $labels.host }} is down."

      - alert: KobaltServerSlow
        expr: max without (instance) (kobalt_cluster_server_round_trip_seconds) > 0.05
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Clients wait over 50 ms on average for server {{ $labels.server }}."

      - alert: KobaltRebuildNotProgressing
        expr: >
          max without (instance) (kobalt_cluster_rebuild_remaining_partitions > 0
            and changes(kobalt_cluster_rebuild_remaining_partitions[30m]) == 0)
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "A rebuild has stopped with {{ $value }} partitions left. Run kobalt status."

      - alert: KobaltClusterNearlyFull
        expr: max without (instance) (kobalt_cluster_used_bytes / kobalt_cluster_capacity_bytes) > 0.75
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the raw space is used. Add servers."

      - alert: KobaltBackupOverdue
        expr: max without (instance) (kobalt_cluster_backup_overdue_volumes) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} volumes of policy {{ $labels.policy }} lack a recent backup. Run kobalt backup status."

      - alert: KobaltDiskFull
        expr: kobalt_disk_full == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Disk {{ $labels.disk }} of {{ $labels.instance }} refuses new data."

      - alert: KobaltDiskFailed
        expr: kobalt_disk_in_use == 0 and ignoring (disk) kobalt_server_serving == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Disk {{ $labels.disk }} of {{ $labels.instance }} is not in use. Replace it."
