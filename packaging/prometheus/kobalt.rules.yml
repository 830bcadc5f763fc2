# Prometheus alert rules. Every monitor exports the kobalt_cluster_* families, so their rules drop
# the instance label. Give each cluster its own job or target label.
groups:
  - name: kobalt
    rules:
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

      - alert: KobaltServerSlow
        expr: max without (instance) (kobalt_cluster_server_round_trip_seconds) > 0.05
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Clients wait over 50 ms on average for server {{ $labels.server }}."

      - alert: KobaltDiskFull
        expr: kobalt_disk_full == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Disk {{ $labels.disk }} of {{ $labels.instance }} refuses new data."

  # One alert for each kind of finding. The annotation `runbook` is relative to docs/operate/.
  - name: kobalt-findings
    rules:
      # Guests and their data
      - alert: KobaltGuestsAffected
        expr: max without (instance) (kobalt_cluster_findings{kind="request_waits"})
        labels: {severity: critical}
        annotations:
          summary: &summary "{{ $labels.kind }}: {{ $labels.subject }}. Run kobalt status."
          runbook: runbook.md#request_waits
      - alert: KobaltPartitionsStalled
        expr: max without (instance, state) (kobalt_cluster_partitions{state="stalled"}) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} partitions have no quorum, and their I/O waits. Run kobalt status."
          runbook: runbook.md#partitions_stalled
      - alert: KobaltBlocksDamaged
        expr: max without (instance) (kobalt_cluster_findings{kind="damaged_blocks"})
        labels: {severity: critical}
        annotations: {summary: *summary, runbook: "runbook.md#damaged_blocks"}
      - alert: KobaltBlocksQuarantined
        expr: max without (instance) (kobalt_cluster_findings{kind="quarantined_blocks"})
        labels: {severity: warning}
        annotations: {summary: *summary, runbook: "runbook.md#quarantined_blocks"}
      - alert: KobaltAttachWaits
        expr: max without (instance) (kobalt_cluster_findings{kind="attach_waits"})
        labels: {severity: warning}
        annotations: {summary: *summary, runbook: "runbook.md#attach_waits"}
      - alert: KobaltGatewayDown
        expr: max without (instance) (kobalt_cluster_findings{kind="gateway_down"})
        labels: {severity: warning}
        annotations: {summary: *summary, runbook: "runbook.md#gateway_down"}
      - alert: KobaltExportsFailing
        expr: max without (instance) (kobalt_cluster_findings{kind="exports_failing"})
        labels: {severity: warning}
        annotations: {summary: *summary, runbook: "runbook.md#exports_failing"}
      - alert: KobaltWritesUnchecked
        expr: max without (instance) (kobalt_cluster_findings{kind="unchecked_writes"})
        for: 1h
        labels: {severity: warning}
        annotations: {summary: *summary, runbook: "runbook.md#unchecked_writes"}

      # Replicas
      - alert: KobaltPartitionsDegraded
        expr: max without (instance) (kobalt_cluster_findings{kind="partitions_degraded"})
        for: 6h
        labels: {severity: warning}
        annotations: {summary: *summary, runbook: "runbook.md#partitions_degraded"}
      - alert: KobaltRebuildNotProgressing
        expr: >
          max without (instance) (kobalt_cluster_rebuild_remaining_partitions > 0
            and changes(kobalt_cluster_rebuild_remaining_partitions[30m]) == 0)
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "A rebuild has stopped with {{ $value }} partitions left. Run kobalt status."
          runbook: runbook.md#partitions_moving
      - alert: KobaltPlacementPending
        expr: max without (instance) (kobalt_cluster_findings{kind="placement_pending"})
        for: 15m
        labels: {severity: warning}
        annotations: {summary: *summary, runbook: "runbook.md#placement_pending"}
      - alert: KobaltRebuildRefused
        expr: max without (instance) (kobalt_cluster_findings{kind="rebuild_refused"})
        for: 1m
        labels: {severity: warning}
        annotations: {summary: *summary, runbook: "runbook.md#rebuild_refused"}
      - alert: KobaltRebuildBlocked
        expr: max without (instance) (kobalt_cluster_findings{kind="rebuild_blocked"})
        for: 15m
        labels: {severity: warning}
        annotations: {summary: *summary, runbook: "runbook.md#rebuild_blocked"}
      - alert: KobaltRepairFailing
        expr: max without (instance) (kobalt_cluster_findings{kind="repair_failing"})
        for: 15m
        labels: {severity: warning}
        annotations: {summary: *summary, runbook: "runbook.md#repair_failing"}
      - alert: KobaltReplicasShareHost
        expr: max without (instance) (kobalt_cluster_findings{kind="shared_host"})
        for: 1h
        labels: {severity: warning}
        annotations: {summary: *summary, runbook: "runbook.md#shared_host"}
      - alert: KobaltReplicasShareRack
        expr: max without (instance) (kobalt_cluster_findings{kind="shared_rack"})
        for: 6h
        labels: {severity: info}
        annotations: {summary: *summary, runbook: "runbook.md#shared_rack"}
      - alert: KobaltCriticalDomain
        expr: max without (instance) (kobalt_cluster_findings{kind="critical_domain"})
        labels: {severity: warning}
        annotations: {summary: *summary, runbook: "runbook.md#critical_domain"}
      - alert: KobaltSiteMissing
        expr: max without (instance) (kobalt_cluster_findings{kind="missing_site"})
        labels: {severity: warning}
        annotations: {summary: *summary, runbook: "runbook.md#missing_site"}

      # Servers
      - alert: KobaltServerDown
        expr: >
          max without (instance) (kobalt_cluster_server_up) == 0
          unless ignoring (host, rack)
          max without (instance) (kobalt_cluster_server_in_maintenance)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Server {{ $labels.server }} on {{ $labels.host }} is down."
          runbook: runbook.md#server_down
      - alert: KobaltEmptyServerDown
        expr: max without (instance) (kobalt_cluster_findings{kind="empty_server_down"})
        for: 7d
        labels: {severity: info}
        annotations: {summary: *summary, runbook: "runbook.md#empty_server_down"}
      - alert: KobaltSiteDown
        expr: max without (instance) (kobalt_cluster_findings{kind="site_down"})
        labels: {severity: warning}
        annotations: {summary: *summary, runbook: "runbook.md#site_down"}
      - alert: KobaltMaintenanceLasts
        expr: max without (instance) (kobalt_cluster_findings{kind="maintenance"})
        for: 1d
        labels: {severity: info}
        annotations: {summary: *summary, runbook: "runbook.md#maintenance"}
      - alert: KobaltServerNotRejoining
        expr: max without (instance) (kobalt_cluster_findings{kind="server_rejoining"})
        for: 1h
        labels: {severity: warning}
        annotations: {summary: *summary, runbook: "runbook.md#server_rejoining"}
      - alert: KobaltDrainLasts
        expr: max without (instance) (kobalt_cluster_findings{kind="server_draining"})
        for: 1d
        labels: {severity: info}
        annotations: {summary: *summary, runbook: "runbook.md#server_draining"}
      - alert: KobaltMembershipChangeLasts
        expr: max without (instance) (kobalt_cluster_findings{kind="membership_changing"})
        for: 1d
        labels: {severity: info}
        annotations: {summary: *summary, runbook: "runbook.md#membership_changing"}

      # Disks and space
      - alert: KobaltDiskFailed
        expr: kobalt_disk_in_use == 0 and ignoring (disk) kobalt_server_serving == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Disk {{ $labels.disk }} of {{ $labels.instance }} is not in use. Replace it."
          runbook: runbook.md#disk_absent
      - alert: KobaltDiskSlow
        expr: max without (instance) (kobalt_cluster_findings{kind="disk_slow"})
        for: 10m
        labels: {severity: warning}
        annotations: {summary: *summary, runbook: "runbook.md#disk_slow"}
      - alert: KobaltDiskUnreliable
        expr: max without (instance) (kobalt_cluster_findings{kind="disk_unreliable"})
        labels: {severity: warning}
        annotations: {summary: *summary, runbook: "runbook.md#disk_unreliable"}
      - alert: KobaltDiskUnused
        expr: max without (instance) (kobalt_cluster_findings{kind="disk_unused"})
        for: 10m
        labels: {severity: warning}
        annotations: {summary: *summary, runbook: "runbook.md#disk_unused"}
      - alert: KobaltDiskMovesLast
        expr: max without (instance) (kobalt_cluster_findings{kind="disks_moving"})
        for: 1d
        labels: {severity: info}
        annotations: {summary: *summary, runbook: "runbook.md#disks_moving"}
      - alert: KobaltDiskNearlyFull
        expr: max without (instance) (kobalt_cluster_findings{kind="disk_nearly_full"})
        for: 10m
        labels: {severity: warning}
        annotations: {summary: *summary, runbook: "runbook.md#disk_nearly_full"}
      - alert: KobaltServerNearlyFull
        expr: max without (instance) (kobalt_cluster_findings{kind="server_nearly_full"})
        for: 10m
        labels: {severity: warning}
        annotations: {summary: *summary, runbook: "runbook.md#server_nearly_full"}
      - alert: KobaltClusterNearlyFull
        expr: max without (instance) (kobalt_cluster_used_bytes / kobalt_cluster_capacity_bytes) > 0.75
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the raw space is used. Add servers."
          runbook: runbook.md#low_space

      # Network
      - alert: KobaltUnreachable
        expr: max without (instance) (kobalt_cluster_findings{kind="unreachable"})
        labels: {severity: warning}
        annotations: {summary: *summary, runbook: "runbook.md#unreachable"}
      - alert: KobaltLinkDown
        expr: max without (instance) (kobalt_cluster_findings{kind="link_down"})
        labels: {severity: warning}
        annotations: {summary: *summary, runbook: "runbook.md#link_down"}
      - alert: KobaltPacketLoss
        expr: max without (instance) (kobalt_cluster_findings{kind="lossy"})
        labels: {severity: warning}
        annotations: {summary: *summary, runbook: "runbook.md#lossy"}
      - alert: KobaltNetworkDelay
        expr: max without (instance) (kobalt_cluster_findings{kind="late"})
        labels: {severity: warning}
        annotations: {summary: *summary, runbook: "runbook.md#late"}
      - alert: KobaltProbesPending
        expr: max without (instance) (kobalt_cluster_findings{kind="probing_servers"})
        for: 15m
        labels: {severity: warning}
        annotations: {summary: *summary, runbook: "runbook.md#probing_servers"}

      # Monitors
      - alert: KobaltNoCommitQuorum
        expr: max without (instance) (kobalt_cluster_findings{kind="no_commit_quorum"})
        for: 1m
        labels: {severity: critical}
        annotations: {summary: *summary, runbook: "runbook.md#no_commit_quorum"}
      - alert: KobaltEtcdMemberDown
        expr: max without (instance) (kobalt_cluster_findings{kind="etcd_down"})
        labels: {severity: warning}
        annotations: {summary: *summary, runbook: "runbook.md#etcd_down"}
      - alert: KobaltMonitorDown
        expr: max without (instance) (kobalt_cluster_findings{kind="monitor_down"})
        labels: {severity: warning}
        annotations: {summary: *summary, runbook: "runbook.md#monitor_down"}

      # After a loss or a recovery
      - alert: KobaltMemberAwaited
        expr: max without (instance) (kobalt_cluster_findings{kind="awaited"})
        labels: {severity: critical}
        annotations: {summary: *summary, runbook: "runbook.md#awaited"}
      - alert: KobaltCopyLost
        expr: max without (instance) (kobalt_cluster_findings{kind="lost_copy"})
        labels: {severity: critical}
        annotations: {summary: *summary, runbook: "runbook.md#lost_copy"}
      - alert: KobaltSalvageUnfinished
        expr: max without (instance) (kobalt_cluster_findings{kind="unfinished_salvage"})
        labels: {severity: warning}
        annotations: {summary: *summary, runbook: "runbook.md#unfinished_salvage"}
      - alert: KobaltSingleMember
        expr: max without (instance) (kobalt_cluster_findings{kind="single_member"})
        labels: {severity: critical}
        annotations: {summary: *summary, runbook: "runbook.md#single_member"}
      - alert: KobaltCopiesAbandoned
        expr: max without (instance) (kobalt_cluster_findings{kind="abandoned_copies"})
        labels: {severity: warning}
        annotations: {summary: *summary, runbook: "runbook.md#abandoned_copies"}
      - alert: KobaltCopiesUnmerged
        expr: max without (instance) (kobalt_cluster_findings{kind="unmerged_copies"})
        labels: {severity: warning}
        annotations: {summary: *summary, runbook: "runbook.md#unmerged_copies"}
      - alert: KobaltPartitionsUnconfirmed
        expr: max without (instance) (kobalt_cluster_findings{kind="unconfirmed_partitions"})
        labels: {severity: critical}
        annotations: {summary: *summary, runbook: "runbook.md#unconfirmed_partitions"}
      - alert: KobaltVolumesUnverified
        expr: max without (instance) (kobalt_cluster_findings{kind="unverified_volumes"})
        labels: {severity: warning}
        annotations: {summary: *summary, runbook: "runbook.md#unverified_volumes"}
      - alert: KobaltVolumeHasLaterLayers
        expr: max without (instance) (kobalt_cluster_findings{kind="later_layers"})
        labels: {severity: warning}
        annotations: {summary: *summary, runbook: "runbook.md#later_layers"}
      - alert: KobaltVolumeUnknown
        expr: max without (instance) (kobalt_cluster_findings{kind="unknown_volume"})
        labels: {severity: warning}
        annotations: {summary: *summary, runbook: "runbook.md#unknown_volume"}
      - alert: KobaltVolumeLost
        expr: max without (instance) (kobalt_cluster_findings{kind="lost_volume"})
        labels: {severity: info}
        annotations: {summary: *summary, runbook: "runbook.md#lost_volume"}

      # Encryption
      - alert: KobaltDisksUnencrypted
        expr: max without (instance) (kobalt_cluster_findings{kind="unencrypted"})
        labels: {severity: warning}
        annotations: {summary: *summary, runbook: "runbook.md#unencrypted"}
      - alert: KobaltKeyChangesPending
        expr: max without (instance) (kobalt_cluster_findings{kind="keys_changing"})
        for: 15m
        labels: {severity: warning}
        annotations: {summary: *summary, runbook: "runbook.md#keys_changing"}
      - alert: KobaltKeyUnprotected
        expr: max without (instance) (kobalt_cluster_findings{kind="key_unprotected"})
        labels: {severity: warning}
        annotations: {summary: *summary, runbook: "runbook.md#key_unprotected"}
      - alert: KobaltKeyRemains
        expr: max without (instance) (kobalt_cluster_findings{kind="key_remains"})
        labels: {severity: warning}
        annotations: {summary: *summary, runbook: "runbook.md#key_remains"}
      - alert: KobaltKeyStoreFailed
        expr: max without (instance) (kobalt_cluster_findings{kind="key_store"})
        labels: {severity: warning}
        annotations: {summary: *summary, runbook: "runbook.md#key_store"}

      # Backups
      - alert: KobaltBackupOverdue
        expr: max without (instance) (kobalt_cluster_backup_overdue_volumes) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} volumes of policy {{ $labels.policy }} lack a recent backup. Run kobalt backup status."
          runbook: runbook.md#backup_overdue
      - alert: KobaltBackupRetentionFailed
        expr: max without (instance) (kobalt_cluster_findings{kind="backup_retention_failed"})
        labels: {severity: warning}
        annotations: {summary: *summary, runbook: "runbook.md#backup_retention_failed"}
      - alert: KobaltNoBackupWorker
        expr: max without (instance) (kobalt_cluster_findings{kind="no_backup_worker"})
        labels: {severity: warning}
        annotations: {summary: *summary, runbook: "runbook.md#no_backup_worker"}
