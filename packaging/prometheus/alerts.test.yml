# promtool test rules alerts.test.yml
rule_files: [alerts.yml]
evaluation_interval: 1m
tests:
  - name: a disk that is sidelined briefly, while repair moves, wakes nobody
    interval: 1m
    input_series:
      - {series: 'ballast_monitor_quorum{instance="a"}', values: 1x30}
      - {series: 'ballast_monitor_quorum{instance="b"}', values: 0x30}
      - {series: 'ballast_node_out_seconds{node="n", rack="r", state="sidelined", ordered="false"}', values: 20 80 stale}
      - {series: 'ballast_groups{state="stalled"}', values: 0 3 0x28}
      - {series: 'ballast_groups{state="moving"}', values: 9x30}
      - {series: ballast_credential_expiry_timestamp_seconds, values: 31536000x30}
      - {series: ballast_copied_bytes_total, values: 0+1000x30}
      - {series: 'ballast_gateway_request_duration_seconds_bucket{le="0.002048"}', values: 0+995x30}
      - {series: ballast_gateway_request_duration_seconds_count, values: 0+1000x30}
    promql_expr_test:
      - expr: count_over_time(ALERTS{alertstate="firing"}[30m])
        eval_time: 30m
        exp_samples: []

  - name: every kind of lasting trouble fires its alert
    interval: 1m
    input_series:
      - {series: ballast_credential_expiry_timestamp_seconds, values: 86400x30}
      - {series: ballast_gateways_silent, values: 1x30}
      - {series: ballast_lost_blocks, values: 1x30}
      - {series: ballast_monitor_quorum, values: 0x30}
      - {series: ballast_monitors_absent, values: 1x30}
      - {series: 'ballast_groups{state="stalled"}', values: 2x30}
      - {series: 'ballast_groups{state="one_copy"}', values: 2x30}
      - {series: 'ballast_groups{state="moving"}', values: 2x30}
      - {series: ballast_copied_bytes_total, values: 5x30}
      - {series: 'ballast_down_seconds{scope="node"}', values: 0+60x30}
      - {series: 'ballast_down_seconds{scope="host"}', values: 0+60x30}
      - {series: 'ballast_down_seconds{scope="rack"}', values: 0+60x30}
      - {series: 'ballast_node_out_seconds{node="b", rack="r", state="sidelined", ordered="false"}', values: 0+60x30}
      - {series: 'ballast_findings{kind="narrow_path"}', values: 1x30}
      - {series: 'ballast_findings{kind="full"}', values: 1x30}
      - {series: 'ballast_findings{kind="nearly_full"}', values: 1x30}
      - {series: 'ballast_findings{kind="no_room_for_loss"}', values: 1x30}
      - {series: 'ballast_gateway_request_duration_seconds_bucket{le="0.002048"}', values: 0+950x30}
      - {series: ballast_gateway_request_duration_seconds_count, values: 0+1000x30}
    promql_expr_test:
      - expr: count(count by (alertname) (ALERTS{alertstate="firing"}))
        eval_time: 30m
        exp_samples: [{labels: "{}", value: 17}]
    alert_rule_test:
      - alertname: BallastSlowDisk
        eval_time: 5m
        exp_alerts:
          - exp_labels: {node: b, rack: r, severity: warning}
            exp_annotations: {summary: b in r stays sidelined., runbook: slow-disk}

  - name: monitors that all stop answering count as no quorum
    interval: 1m
    input_series:
      - {series: ballast_monitor_quorum, values: 1 1 stale}
    promql_expr_test:
      - expr: count(ALERTS{alertname="BallastNoQuorum", alertstate="firing"})
        eval_time: 5m
        exp_samples: [{labels: "{}", value: 1}]
