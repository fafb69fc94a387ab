# Alerts for one cluster. Each `runbook` is a section of docs/operating/runbook.md.
# Only the leading monitor describes the cluster. `max by (job)` keeps an alert going when another takes over.
groups:
  - name: ballast
    rules:
      - alert: BallastLostBlocks
        expr: max by (job) (ballast_lost_blocks) > 0
        labels: {severity: critical}
        annotations: {summary: "Some blocks have no good copy left. `ballast status` names them.", runbook: lost-blocks}
      - alert: BallastGroupsStalled
        expr: max by (job) (ballast_groups{state="stalled"}) > 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "{{ $value }} groups take no writes, and tenants are waiting.", runbook: stalled-groups}
      - alert: BallastOneCopy
        expr: max by (job) (ballast_groups{state="one_copy"}) > 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "{{ $value }} groups are down to one copy.", runbook: dead-node}
      - alert: BallastNoQuorum
        expr: max by (job) (ballast_monitor_quorum) == 0 or absent(ballast_monitor_quorum)
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "The monitors have no quorum, so no failure can be handled.", runbook: lost-quorum}
      - alert: BallastFull
        expr: max by (job) (ballast_findings{kind="full"}) > 0
        labels: {severity: critical}
        annotations: {summary: "The cluster or one of its pools is full, and writes that need new space get ENOSPC.", runbook: full-cluster}
      - alert: BallastMonitorAbsent
        expr: max by (job) (ballast_monitors_absent{ordered!="true"}) > 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "A monitor is not voting.", runbook: lost-quorum}
      - alert: BallastGatewaySilent
        expr: max by (job) (ballast_gateways_silent) > 0
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "A gateway went silent with volumes open. `ballast status` names it.", runbook: dead-gateway}
      - alert: BallastRackDown
        expr: max by (job, rack) (ballast_down_seconds{scope="rack"}) > 120
        labels: {severity: critical}
        annotations: {summary: "All of rack {{ $labels.rack }} is down.", runbook: dead-host-or-rack}
      - alert: BallastHostDown
        expr: max by (job, host, rack) (ballast_down_seconds{scope="host"}) > 120
        labels: {severity: warning}
        annotations: {summary: "All of host {{ $labels.host }} in {{ $labels.rack }} is down.", runbook: dead-host-or-rack}
      - alert: BallastNodeDown
        expr: max by (job, node, rack) (ballast_down_seconds{scope="node"}) > 120
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.node }} in {{ $labels.rack }} is down.", runbook: dead-node}
      - alert: BallastSlowDisk
        expr: max by (job, node, rack) (ballast_node_out_seconds{state="sidelined", ordered="false"}) > 120
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.node }} in {{ $labels.rack }} stays sidelined.", runbook: slow-disk}
      - alert: BallastRepairStuck
        expr: max by (job) (ballast_groups{state="moving"}) > 0 and max by (job) (increase(ballast_copied_bytes_total[10m])) == 0
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "Repair has work to do, and copies nothing.", runbook: dead-node}
      - alert: BallastDiskNearlyFull
        expr: max by (job) (ballast_findings{kind="nearly_full"}) > 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Tenants have used over 85% of what they can store. `ballast df` says which disk fills first.", runbook: full-cluster}
      - alert: BallastNoRoomForLoss
        expr: max by (job) (ballast_findings{kind="no_room_for_loss"}) > 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "If a host or rack were lost, its copies would not fit on the other disks.", runbook: full-cluster}
      - alert: BallastLongPacketsDropped
        expr: max by (job) (ballast_findings{kind="narrow_path"}) > 0
        labels: {severity: warning}
        annotations: {summary: "A port or link silently drops long packets. `ballast status` says where.", runbook: long-packets-are-dropped}
      # Choose the bucket that your disks can meet: 0.002048, 0.004096, 0.016384 or 0.065536.
      - alert: BallastTenantsLate
        expr: >-
          sum by (job) (rate(ballast_gateway_request_duration_seconds_bucket{le="0.002048"}[5m]))
          / sum by (job) (rate(ballast_gateway_request_duration_seconds_count[5m])) < 0.99
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "Tenants' p99 is above 2 ms.", runbook: slow-disk}
      - alert: BallastCredentialExpiring
        expr: ballast_credential_expiry_timestamp_seconds - time() < 90 * 86400
        labels: {severity: warning}
        annotations: {summary: "The credential at {{ $labels.instance }} ends within 90 days.", runbook: credentials}
      - alert: BallastBackupOld
        expr: max by (job) (ballast_oldest_backup_age_seconds) > 2 * 86400
        labels: {severity: warning}
        annotations: {summary: "A volume's last backup is over two days old. `ballast_backup_age_seconds` says which.", runbook: old-backup}
