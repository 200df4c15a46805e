# Prometheus alert rules for the scrape job "passvpn". docs/internals/reports.md describes the metrics.
groups:
  - name: passvpn
    rules:
      - alert: PassvpnGatewayDown
        expr: up{job="passvpn"} == 0
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} does not answer. Stop no other gateway."}
      - alert: PassvpnGatewayUnhealthy
        expr: passvpn_healthy == 0
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} answers, but cannot save traffic. Stop no other gateway."}
      - alert: PassvpnNoHealthyGateway
        expr: absent(passvpn_healthy == 1)
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "No gateway can save traffic. Run passvpn status."}
      - alert: PassvpnGroupHasNoLeader
        expr: max by (group) (passvpn_group_has_leader) == 0
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "Raft group {{ $labels.group }} has no leader. Run passvpn status."}
      - alert: PassvpnStationUnreachable
        expr: max by (station) (passvpn_station_reachable) == 0
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "The gateways that need {{ $labels.station }} have no session with it, so they cannot use its passes."}
      - alert: PassvpnRecorderUnreachable
        expr: max by (recorder) (passvpn_recorder_reachable) == 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "No gateway hears {{ $labels.recorder }}. What it holds waits, or is sent again."}
      - alert: PassvpnRecorderNearlyFull
        expr: max by (recorder) (passvpn_recorder_used_bytes / passvpn_recorder_limit_bytes) > 0.9
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.recorder }} is {{ $value | humanizePercentage }} full. When it is full, its passes carry only what the backhaul does."}
      - alert: PassvpnRecorderBehind
        expr: min by (recorder) (passvpn_recorder_handover_seconds) > 6 * 3600
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.recorder }} needs {{ $value | humanizeDuration }} to hand over what it holds."}
      - alert: PassvpnPlanEndsSoon
        expr: max(passvpn_plan_remaining_seconds) < 6 * 3600
        labels: {severity: warning}
        annotations: {summary: "The plan ends in {{ $value | humanizeDuration }}. Run passvpn plan apply --merge."}
      - alert: PassvpnPassesMissed
        expr: max by (station) (passvpn_recent_passes{result="missed"}) >= 2
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.station }} missed {{ $value }} passes in an hour. Run passvpn report passes."}
      - alert: PassvpnQueueNearlyFull
        expr: max by (spacecraft) (passvpn_queue_uplink_bytes / passvpn_queue_limit_bytes) > 0.9
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "The uplink queue of {{ $labels.spacecraft }} is {{ $value | humanizePercentage }} full."}
      - alert: PassvpnTrafficRefused
        expr: sum(rate(passvpn_shard_refusals_total[5m])) > 0
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "Traffic has been refused for 15 minutes. Run passvpn events."}
      - alert: PassvpnGatewayOverloaded
        expr: passvpn_overload_refused_customers > 0
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} lacks CPU time, and refuses traffic of {{ $value }} customers. Run passvpn status."}
      - alert: PassvpnDiskNearlyFull
        expr: passvpn_disk_free_bytes < 10 * 2^30
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} has {{ $value | humanize1024 }}B of disk space for new traffic."}
      - alert: PassvpnStreamLimitNearlyReached
        expr: passvpn_replicated_streams > 0.8 * passvpn_stream_limit
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} replicates {{ $value }} streams. Run passvpn queue list."}
      - alert: PassvpnBucketLag
        expr: passvpn_bucket_lag_seconds > 900
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Files of {{ $labels.customer }} do not reach its bucket. See its store_failed events."}
      - alert: PassvpnGatewayProblem
        expr: passvpn_problems{code=~"clock_.*|certificate_expired|recovery_blocked|recorder_disk_failed|recorder_not_connected"} > 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} reports {{ $labels.code }}. Run passvpn status."}
