# For `promtool test rules`, as deploy_test.go runs it. Each cluster is well for 30 minutes, and then is not.
rule_files: [alerts.yml]
tests:
  - name: nodes that are down
    interval: 1m
    input_series:
      - {series: 'up{job="harborline-coordinator", instance="c0"}', values: "1x30 0x70"}
      - {series: 'up{job="harborline-relay", instance="r", region="eu"}', values: "1x30 0x70"}
    alert_rule_test:
      - {alertname: NoCoordinator, eval_time: 30m}
      - {alertname: NoCoordinator, eval_time: 33m, exp_alerts: [exp_labels: {severity: page}]}
      - {alertname: RegionDown, eval_time: 30m}
      - {alertname: RegionDown, eval_time: 33m, exp_alerts: [exp_labels: {severity: page, region: eu}]}
      - {alertname: CoordinatorDown, eval_time: 30m}
      - {alertname: CoordinatorDown, eval_time: 37m, exp_alerts: [exp_labels: {severity: ticket, job: harborline-coordinator, instance: c0}]}
      - {alertname: RelayDown, eval_time: 30m}
      - {alertname: RelayDown, eval_time: 37m, exp_alerts: [exp_labels: {severity: ticket, job: harborline-relay, instance: r, region: eu}]}
  - name: one cell of two that is down
    interval: 1m
    input_series:
      - {series: 'up{job="harborline-coordinator", instance="c0", cell="0"}', values: "1x100"}
      - {series: 'up{job="harborline-coordinator", instance="e0", cell="eu"}', values: "1x30 0x70"}
      - {series: 'harborline_coordinator_roster_ready{instance="c0", cell="0"}', values: "1x100"}
      - {series: 'harborline_coordinator_roster_ready{instance="e0", cell="eu"}', values: "1x30 0x70"}
      - {series: 'harborline_coordinator_store_ready{instance="c0", cell="0"}', values: "1x100"}
      - {series: 'harborline_coordinator_store_ready{instance="e0", cell="eu"}', values: "1x30 0x70"}
    alert_rule_test:
      - {alertname: NoCoordinator, eval_time: 50m, exp_alerts: [exp_labels: {severity: page, cell: eu}]}
      - {alertname: CallsNotSetUp, eval_time: 50m, exp_alerts: [exp_labels: {severity: page, cell: eu}]}
      - {alertname: ReportsNotStored, eval_time: 50m, exp_alerts: [exp_labels: {severity: page, cell: eu}]}
  - name: a coordinator in trouble
    interval: 1m
    input_series:
      - {series: 'harborline_coordinator_store_ready{instance="c0"}', values: "1x30 0x70"}
      - {series: 'harborline_coordinator_roster_ready{instance="c0"}', values: "1x30 0x70"}
      - {series: 'harborline_coordinator_troubles{instance="c0"}', values: "0x30 1x70"}
      - {series: 'harborline_coordinator_store_storage_failing{instance="c0"}', values: "0x30 1x70"}
      - {series: 'harborline_coordinator_store_unreadable_total{instance="c0"}', values: "0x30 1+1x70"}
      - {series: 'harborline_coordinator_store_term{instance="c0"}', values: "3x30 4+1x70"}
      - {series: 'harborline_coordinator_requests_total{route="POST /v1/hello", result="ok"}', values: "0+100x30 3100+100x70"}
      - {series: 'harborline_coordinator_requests_total{route="POST /v1/hello", result="token_expired"}', values: "0+10x30 350+50x70"}
    alert_rule_test:
      - {alertname: RosterNotReady, eval_time: 30m}
      - {alertname: RosterNotReady, eval_time: 50m, exp_alerts: [exp_labels: {severity: ticket, instance: c0}]}
      - {alertname: CoordinatorInTrouble, eval_time: 30m}
      - {alertname: CoordinatorInTrouble, eval_time: 50m, exp_alerts: [exp_labels: {severity: ticket, instance: c0}]}
      - {alertname: CallsNotSetUp, eval_time: 30m}
      - {alertname: CallsNotSetUp, eval_time: 50m, exp_alerts: [exp_labels: {severity: page}]}
      - {alertname: ReportsNotStored, eval_time: 30m}
      - {alertname: ReportsNotStored, eval_time: 50m, exp_alerts: [exp_labels: {severity: page}]}
      - {alertname: StoreNotReady, eval_time: 30m}
      - {alertname: StoreNotReady, eval_time: 50m, exp_alerts: [exp_labels: {severity: ticket, instance: c0}]}
      - {alertname: ReportsNotSealed, eval_time: 30m}
      - {alertname: ReportsNotSealed, eval_time: 50m, exp_alerts: [exp_labels: {severity: ticket, instance: c0}]}
      - {alertname: SealedReportsUnreadable, eval_time: 30m}
      - {alertname: SealedReportsUnreadable, eval_time: 50m, exp_alerts: [exp_labels: {severity: ticket, instance: c0}]}
      - {alertname: LeaderKeepsChanging, eval_time: 30m}
      - {alertname: LeaderKeepsChanging, eval_time: 50m, exp_alerts: [exp_labels: {severity: ticket}]}
      - {alertname: TokensRefused, eval_time: 30m}
      - {alertname: TokensRefused, eval_time: 50m, exp_alerts: [exp_labels: {severity: ticket}]}
  - name: nodes that are up, and turn callers away
    interval: 1m
    input_series:
      - {series: 'harborline_coordinator_certificate_left_seconds{instance="c0"}', values: "45600-60x100"}
      - {series: 'harborline_relay_certificate_left_seconds{instance="r"}', values: "90000x30 0x70"}
      - {series: 'harborline_coordinator_relays{instance="c0"}', values: "2x30 0x70"}
      - {series: 'harborline_coordinator_requests_total{instance="c0", route="handshake", result="ok"}', values: "0+600x100"}
      - {series: 'harborline_coordinator_requests_total{instance="c0", route="POST /v1/hello", result="too_many"}', values: "0+10x30 400+100x70"}
    alert_rule_test:
      - {alertname: CertificateRunningOut, eval_time: 30m}
      - {alertname: CertificateRunningOut, eval_time: 50m, exp_alerts: [exp_labels: {severity: page, instance: c0}, exp_labels: {severity: page, instance: r}]}
      - {alertname: NoRelayListed, eval_time: 30m}
      - {alertname: NoRelayListed, eval_time: 50m, exp_alerts: [exp_labels: {severity: ticket, instance: c0}]}
      - {alertname: CallersTurnedAway, eval_time: 30m}
      - {alertname: CallersTurnedAway, eval_time: 50m, exp_alerts: [exp_labels: {severity: ticket, instance: c0, result: too_many}]}
  - name: a relay in trouble
    interval: 1m
    input_series:
      - {series: 'harborline_relay_health{instance="r", region="eu"}', values: "1x30 0.2x70"}
      - {series: 'harborline_relay_calls{instance="r", region="eu"}', values: "80x30 95x70"}
      - {series: 'harborline_relay_capacity{instance="r", region="eu"}', values: "100x30 100x70"}
      - {series: 'harborline_relay_draining{instance="r", region="eu"}', values: "0x30 0x70"}
      - {series: 'harborline_relay_draining{instance="s", region="asia"}', values: "0x30 1x70"}
      - {series: 'harborline_relay_identity_left_seconds{instance="r", region="eu"}', values: "86000x30 80000x70"}
    alert_rule_test:
      - {alertname: RelayUnhealthy, eval_time: 30m}
      - {alertname: RelayUnhealthy, eval_time: 95m, exp_alerts: [exp_labels: {severity: page, instance: r, region: eu}]}
      - {alertname: RegionNearlyFull, eval_time: 30m}
      - {alertname: RegionNearlyFull, eval_time: 95m, exp_alerts: [exp_labels: {severity: ticket, region: eu}]}
      - {alertname: FleetFull, eval_time: 30m}
      - {alertname: FleetFull, eval_time: 95m, exp_alerts: [exp_labels: {severity: page}]}
      - {alertname: RelayLeftDraining, eval_time: 30m}
      - {alertname: RelayLeftDraining, eval_time: 95m, exp_alerts: [exp_labels: {severity: ticket, instance: s, region: asia}]}
      - {alertname: RelayCannotRenew, eval_time: 30m}
      - {alertname: RelayCannotRenew, eval_time: 95m, exp_alerts: [exp_labels: {severity: page, instance: r, region: eu}]}
  - name: relays with seats for calls, that have run out of something else
    interval: 1m
    input_series:
      - {series: 'harborline_relay_calls{instance="r", region="eu"}', values: "200x100"}
      - {series: 'harborline_relay_capacity{instance="r", region="eu"}', values: "500x100"}
      - {series: 'harborline_relay_draining{instance="r", region="eu"}', values: "0x100"}
      - {series: 'harborline_relay_browser_capacity{instance="r", region="eu"}', values: "400x100"}
      - {series: 'harborline_relay_browsers{instance="r", region="eu"}', values: "300x30 380x29 300x40"}
      - {series: 'harborline_relay_budget_used{instance="r", region="eu"}', values: "0.8x70 0.94x29"}
      - {series: 'harborline_relay_refused_total{instance="r", region="eu", cause="address"}', values: "0x10 3x20 4+5x70"}
      - {series: 'harborline_relay_refused_total{instance="r", region="eu", cause="seats"}', values: "0+5x100"}
    alert_rule_test:
      - {alertname: RegionNearlyFullOfBrowsers, eval_time: 30m}
      - {alertname: RegionNearlyFullOfBrowsers, eval_time: 50m, exp_alerts: [exp_labels: {severity: ticket, region: eu}]}
      - {alertname: FleetFull, eval_time: 50m, exp_alerts: [exp_labels: {severity: page}]}
      - {alertname: FleetFull, eval_time: 70m}
      - {alertname: FleetFull, eval_time: 95m, exp_alerts: [exp_labels: {severity: page}]}
      - {alertname: RegionNearlyFull, eval_time: 70m}
      - {alertname: RegionNearlyFull, eval_time: 95m, exp_alerts: [exp_labels: {severity: ticket, region: eu}]}
      - {alertname: RelayTurnsPartiesAway, eval_time: 22m}
      - {alertname: RelayTurnsPartiesAway, eval_time: 50m, exp_alerts: [exp_labels: {severity: ticket, instance: r, region: eu, cause: address}]}
  - name: a relay falls ill, and the rest could not take the other region. Later, one region is left
    interval: 1m
    input_series:
      - {series: 'up{job="harborline-relay", instance="r", region="eu"}', values: "1x100"}
      - {series: 'up{job="harborline-relay", instance="s", region="us"}', values: "1x60"}
      - {series: 'harborline_relay_calls{instance="r", region="eu"}', values: "60x100"}
      - {series: 'harborline_relay_calls{instance="s", region="us"}', values: "30x60"}
      - {series: 'harborline_relay_spare_seats{instance="r", region="eu"}', values: "40x100"}
      - {series: 'harborline_relay_spare_seats{instance="s", region="us"}', values: "70x30 0x29"}
    alert_rule_test:
      - {alertname: RegionCouldNotFailOver, eval_time: 30m}
      - {alertname: RegionCouldNotFailOver, eval_time: 50m, exp_alerts: [exp_labels: {severity: ticket, region: eu}]}
      - {alertname: RegionCouldNotFailOver, eval_time: 95m}
  - name: bad calls, in a busy region and in one with a single call
    interval: 1m
    input_series:
      - {series: 'harborline_coordinator_reported_seconds_total{instance="c0", region="eu"}', values: "0+3000x100"}
      - {series: 'harborline_coordinator_reported_seconds_total{instance="c1", region="eu"}', values: "0+3000x100"}
      - {series: 'harborline_coordinator_reported_bad_seconds_total{instance="c0", region="eu", cause="relay"}', values: "0+40x30 1300+100x70"}
      - {series: 'harborline_coordinator_reported_bad_seconds_total{instance="c0", region="eu", cause="uplink"}', values: "0+900x30 28500+1500x70"}
      - {series: 'harborline_coordinator_reported_seconds_total{instance="c0", region="us"}', values: "0+120x100"}
      - {series: 'harborline_coordinator_reported_bad_seconds_total{instance="c0", region="us", cause="relay"}', values: "0+120x100"}
    alert_rule_test:
      - {alertname: RelaysSpoilCalls, eval_time: 30m}
      - {alertname: RelaysSpoilCalls, eval_time: 45m, exp_alerts: [exp_labels: {severity: page, region: eu}]}
      - {alertname: CallsAreBad, eval_time: 30m}
      - {alertname: CallsAreBad, eval_time: 60m, exp_alerts: [exp_labels: {severity: ticket, region: eu, cause: uplink}]}
