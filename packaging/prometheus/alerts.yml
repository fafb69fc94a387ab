# Alerts for one cluster. Each `runbook` is a section of docs/operating/runbook.md.
groups:
  - name: ballast
    rules:
      - alert: BallastLostBlocks
        expr: ballast_lost_blocks > 0
        labels: {severity: critical}
        annotations: {summary: "Some blocks have no good copy left. `ballast status` names them.", runbook: lost-blocks}
      - alert: BallastGroupsStalled
        expr: ballast_groups{state="stalled"} > 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "{{ $value }} groups take no writes, and tenants are waiting.", runbook: stalled-groups}
      - alert: BallastOneCopy
        expr: ballast_groups{state="one_copy"} > 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "{{ $value }} groups are down to one copy.", runbook: dead-node}
      - alert: BallastNoQuorum
        expr: max by (job) (ballast_monitor_quorum) == 0 or absent(ballast_monitor_quorum)
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "The monitors have no quorum, so no failure can be handled.", runbook: lost-quorum}
      - alert: BallastMonitorAbsent
        expr: ballast_monitors_absent > 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "A monitor is not voting.", runbook: lost-quorum}
      - alert: BallastGatewaySilent
        expr: ballast_gateways_silent > 0
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "A gateway went silent with volumes open. `ballast status` names it.", runbook: dead-gateway}
      - alert: BallastNodeDown
        expr: max by (job, node, rack) (ballast_node_out_seconds{state="down"}) > 120
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.node }} in {{ $labels.rack }} is down.", runbook: dead-node}
      - alert: BallastSlowDisk
        expr: max by (job, node, rack) (ballast_node_out_seconds{state="sidelined"}) > 120
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.node }} in {{ $labels.rack }} stays sidelined.", runbook: slow-disk}
      - alert: BallastRepairStuck
        expr: ballast_groups{state="moving"} > 0 and ignoring (state) increase(ballast_copied_bytes_total[10m]) == 0
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "Repair has work to do, and copies nothing.", runbook: dead-node}
      - alert: BallastDiskNearlyFull
        expr: ballast_disk_free_bytes / ballast_disk_capacity_bytes < 0.15
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The disk at {{ $labels.instance }} is over 85% full.", runbook: full-cluster}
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
