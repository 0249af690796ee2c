# Assumes one cluster per Prometheus, scraped as the jobs maskvote-cloud and maskvote-gateway.
groups:
  - name: maskvote
    rules:
      - alert: MaskvoteStalled
        # The best-placed node decides: one node that is cut off does not stall the cluster.
        expr: min(maskvote_is_stalled) == 1 or absent(maskvote_is_stalled)
        for: 2m
        labels: {severity: page}
        annotations: {summary: "Nothing commits. `maskvote status` says why."}
      - alert: MaskvoteCloudNodeUnavailable
        expr: up{job="maskvote-cloud"} == 0 or maskvote_is_caught_up == 0 or maskvote_reachable_clouds < 2
        for: 5m
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} is unavailable. One more failure stops the cluster."}
      - alert: MaskvoteGatewayQuorumAtRisk
        expr: >-
          max(maskvote_ready_gateways) < max(maskvote_required_gateways + maskvote_enrolled_gateways) / 2
        for: 10m
        labels: {severity: page}
        annotations: {summary: "More than half of the gateways that a round can spare are unavailable."}
      - alert: MaskvoteGatewayUnavailable
        expr: up{job="maskvote-gateway"} == 0 or maskvote_healthy{job="maskvote-gateway"} == 0
        for: 30m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} serves no sensors."}
      - alert: MaskvotePaused
        expr: max(maskvote_is_paused) == 1
        for: 24h
        labels: {severity: ticket}
        annotations: {summary: "Training has been paused for a day. `maskvote audit` says by whom."}
      - alert: MaskvoteReleaseWithheld
        expr: max(maskvote_is_released) == 0
        for: 2h
        labels: {severity: ticket}
        annotations: {summary: "A release is withheld or awaits approval. `maskvote status` says which."}
      - alert: MaskvoteSuspects
        expr: max(maskvote_suspect_sensors) > 0.01 * max(maskvote_active_sensors)
        for: 1h
        labels: {severity: ticket}
        annotations: {summary: "Over 1% of the sensors are suspects. See `maskvote suspects`."}
      - alert: MaskvoteRadioBudget
        expr: max(maskvote_radio_hourly_max_seconds / maskvote_radio_hourly_budget_seconds) > 0.8
        for: 2h
        labels: {severity: ticket}
        annotations: {summary: "A sensor uses over 80% of its radio budget, and may skip rounds."}
      - alert: MaskvoteChannelCongested
        expr: maskvote_channel_occupancy > 0.8
        for: 1h
        labels: {severity: ticket}
        annotations: {summary: "The radio channel of {{ $labels.instance }} is over 80% occupied."}
      - alert: MaskvoteRefusedCredentials
        expr: >-
          increase(maskvote_rejected_total{reason=~"unauthorized_peer|api_forbidden|foreign_district"}[15m]) > 0
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} refused a peer: {{ $labels.reason }}."}
      - alert: MaskvoteCertificateExpires
        expr: maskvote_certificate_expiry_timestamp_seconds - time() < 90 * 86400
        labels: {severity: ticket}
        annotations: {summary: "The certificate of {{ $labels.instance }} expires within 90 days. Run `maskvote renew`."}
      - alert: MaskvoteDamagedData
        # Damage that is found at the start precedes the first scrape.
        expr: >-
          increase(maskvote_damaged_rows_total[1h]) > 0
          or (maskvote_damaged_rows_total > 0 and time() - process_start_time_seconds < 3600)
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} found damaged rows. It repairs them; check its disk."}
      - alert: MaskvoteComputationFailed
        expr: >-
          increase(maskvote_release_failures_total[1h]) > 0
          or increase(maskvote_aggregation_failures_total[1h]) > 0
          or increase(maskvote_alarm_rule_failures_total[1h]) > 0
          or increase(maskvote_row_errors_total[1h]) > 0
        labels: {severity: ticket}
        annotations: {summary: "A round, a release or a sensor's update failed on {{ $labels.instance }}. Its log has the error."}
      - alert: MaskvoteIncompatibleRelease
        expr: increase(maskvote_rejected_total{reason=~"incompatible_release|specification"}[15m]) > 0
        for: 1h
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} refuses a node or sensor that runs another release."}
      - alert: MaskvoteSensorKeysMissing
        expr: min(maskvote_gateways_without_keys) > 0
        for: 30m
        labels: {severity: ticket}
        annotations: {summary: "A gateway lacks its sensors' keys. `maskvote status` names it."}
      - alert: MaskvoteLeakAlarm
        # The count is a label, so that a further leak opens another alert while the first still fires.
        expr: count_values("leak_count", max(maskvote_new_leaks) > 0)
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.leak_count }} new leaks or failed repairs await a dispatcher; run `maskvote alarms`."}
      - alert: MaskvoteDrift
        expr: max(maskvote_drift_alerts) > 0
        for: 1h
        labels: {severity: ticket}
        annotations: {summary: "The release no longer fits what the sensors hear; run `maskvote evaluate`."}
      - alert: MaskvoteSilentSensors
        # A large fleet always has some.
        expr: min(maskvote_silent_sensors) > 0.01 * max(maskvote_active_sensors)
        for: 1h
        labels: {severity: ticket}
        annotations: {summary: "{{ $value }} sensors are silent; run `maskvote alarms`."}
