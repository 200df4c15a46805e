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
