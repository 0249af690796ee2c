# Input for `promtool test rules`.
rule_files: [../../deploy/prometheus/alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'maskvote_is_stalled{instance="a"}', values: 0x200}
      - {series: 'maskvote_damaged_rows_total{instance="scrubbed"}', values: 0x70 1x130}
      - {series: 'maskvote_damaged_rows_total{instance="at_start"}', values: _x70 1x130}
      - {series: 'process_start_time_seconds{instance="at_start"}', values: _x70 4200x130}
      - {series: 'maskvote_release_failures_total{instance="a"}', values: 0x70 1x130}
      - {series: 'maskvote_aggregation_failures_total{instance="a"}', values: 0x200}
      - {series: 'maskvote_rejected_total{instance="a",reason="api_forbidden"}', values: 0x70 1x130}
      - {series: 'maskvote_rejected_total{instance="a",reason="incompatible_release"}', values: 0+1x90 90x110}
      - {series: 'maskvote_gateways_without_keys{instance="a"}', values: 1x90 0x110}
      - {series: 'maskvote_new_leaks{instance="a"}', values: 0x78 2x20 0x100}
      - {series: 'maskvote_new_leaks{instance="b"}', values: 0x200}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 80m
        exp_samples:
          - {labels: '{alertname="MaskvoteComputationFailed"}', value: 1}
          - {labels: '{alertname="MaskvoteDamagedData"}', value: 2}
          - {labels: '{alertname="MaskvoteIncompatibleRelease"}', value: 1}
          - {labels: '{alertname="MaskvoteLeakAlarm"}', value: 1}
          - {labels: '{alertname="MaskvoteRefusedCredentials"}', value: 1}
          - {labels: '{alertname="MaskvoteSensorKeysMissing"}', value: 1}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 190m
        exp_samples: []
  - interval: 1m
    input_series:
      - {series: 'maskvote_new_leaks{instance="a"}', values: 1x80 2x80}
      - {series: 'maskvote_active_sensors{instance="a"}', values: 200000x160}
      - {series: 'maskvote_silent_sensors{instance="a"}', values: 50x80 3000x80}
    promql_expr_test:
      - expr: count by (alertname, leak_count) (ALERTS{alertstate="firing", alertname=~".*(Leak|Silent).*"})
        eval_time: 70m
        exp_samples:
          - {labels: '{alertname="MaskvoteLeakAlarm", leak_count="1"}', value: 1}
      - expr: count by (alertname, leak_count) (ALERTS{alertstate="firing", alertname=~".*(Leak|Silent).*"})
        eval_time: 150m
        exp_samples:
          - {labels: '{alertname="MaskvoteLeakAlarm", leak_count="2"}', value: 1}
          - {labels: '{alertname="MaskvoteSilentSensors"}', value: 1}
