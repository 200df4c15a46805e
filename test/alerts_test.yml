# Run with: promtool test rules test/alerts_test.yml
rule_files: [../deploy/alerts.yml]
tests:
  - name: a gateway that is cut off is named, and healthy stations are not
    input_series:
      - {series: 'passvpn_healthy{instance="gateway-1"}', values: 1x5}
      - {series: 'passvpn_healthy{instance="gateway-2"}', values: 0x5}
      - {series: 'passvpn_station_reachable{instance="gateway-1", station="gs-01"}', values: 1x5}
      - {series: 'passvpn_station_reachable{instance="gateway-2", station="gs-01"}', values: 0x5}
      - {series: 'passvpn_station_reachable{instance="gateway-1", station="gs-02"}', values: 0x5}
      - {series: 'passvpn_station_reachable{instance="gateway-2", station="gs-02"}', values: 0x5}
    promql_expr_test:
      - expr: sum by (alertname, instance, station) (ALERTS{alertstate="firing"})
        eval_time: 4m
        exp_samples:
          - {labels: '{alertname="PassvpnGatewayUnhealthy", instance="gateway-2"}', value: 1}
          - {labels: '{alertname="PassvpnStationUnreachable", station="gs-02"}', value: 1}
  - name: only a recorder that is full, behind, or heard by no gateway is named
    interval: 1m
    input_series:
      - {series: 'passvpn_healthy{instance="gateway-1"}', values: 1x20}
      - {series: 'passvpn_recorder_reachable{instance="gateway-1", recorder="site-1"}', values: 0x20}
      - {series: 'passvpn_recorder_reachable{instance="gateway-2", recorder="site-1"}', values: 1x20}
      - {series: 'passvpn_recorder_reachable{instance="gateway-1", recorder="site-2"}', values: 0x20}
      - {series: 'passvpn_recorder_used_bytes{instance="gateway-2", recorder="site-1"}', values: 95x20}
      - {series: 'passvpn_recorder_limit_bytes{instance="gateway-2", recorder="site-1"}', values: 100x20}
      - {series: 'passvpn_recorder_handover_seconds{instance="gateway-2", recorder="site-1"}', values: 30000x20}
      - {series: 'passvpn_recorder_handover_seconds{instance="gateway-2", recorder="site-3"}', values: 600x20}
    promql_expr_test:
      - expr: sum by (alertname, recorder) (ALERTS{alertstate="firing"})
        eval_time: 18m
        exp_samples:
          - {labels: '{alertname="PassvpnRecorderUnreachable", recorder="site-2"}', value: 1}
          - {labels: '{alertname="PassvpnRecorderNearlyFull", recorder="site-1"}', value: 1}
          - {labels: '{alertname="PassvpnRecorderBehind", recorder="site-1"}', value: 1}
