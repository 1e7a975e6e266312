# "page" is for what callers feel now. "ticket" is for what the cluster rides out, but not twice.
groups:
  - name: harborline-coordinators
    rules:
      - alert: NoCoordinator
        expr: max by (cell) (up{job="harborline-coordinator"}) == 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: "No coordinator is up. Calls under way go on, but none can start."}
      - alert: CoordinatorDown
        expr: up{job="harborline-coordinator"} == 0
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} is down. Replace it before you restart another (docs/coordinators.md)."}
      - alert: CallsNotSetUp
        expr: max by (cell) (harborline_coordinator_roster_ready) == 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: "No majority of the coordinators can talk. Calls under way go on, but none can start."}
      - alert: RosterNotReady
        expr: harborline_coordinator_roster_ready == 0
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} cannot set up calls. Mend it before you restart another. `harborlined status` says why."}
      - alert: CoordinatorInTrouble
        expr: harborline_coordinator_troubles > 0
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} has something to be mended, such as stuck webhooks or a bad trust file. `harborlined status` names it."}
      - alert: CertificateRunningOut
        expr: harborline_coordinator_certificate_left_seconds < 12 * 3600 or harborline_relay_certificate_left_seconds < 12 * 3600
        for: 2m
        labels: {severity: page}
        annotations: {summary: "Browsers refuse the public certificate of {{ $labels.instance }}, or will within 12 hours. `harborlined status` says why."}
      - alert: NoRelayListed
        expr: harborline_coordinator_relays == 0
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} hears no relay, and so can offer calls none. Look at the relays' --url and logs."}
      - alert: CallersTurnedAway
        expr: |
          sum by (instance, result) (rate(harborline_coordinator_requests_total{result=~"busy|too_many|certificate_refused|too_old|too_large|malformed"}[5m])) > 0.05
            > on (instance) group_left 0.05 * sum by (instance) (rate(harborline_coordinator_requests_total{route="handshake"}[5m]))
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} refuses one request for every twenty connections, as {{ $labels.result }} (docs/monitoring.md)."}
      - alert: ReportsNotStored
        expr: max by (cell) (harborline_coordinator_store_ready) == 0
        for: 2m
        labels: {severity: page}
        annotations: {summary: "No coordinator can store reports, so they wait on their senders' devices."}
      - alert: StoreNotReady
        expr: harborline_coordinator_store_ready == 0
        for: 15m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} has left the report store. `harborlined status` says why."}
      - alert: ReportsNotSealed
        expr: harborline_coordinator_store_storage_failing == 1
        for: 15m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} cannot use the object storage, so sealed reports cannot be read, or old ones fill the disks. `harborlined reports status` says why."}
      - alert: SealedReportsUnreadable
        expr: increase(harborline_coordinator_store_unreadable_total[15m]) > 0
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} could not read sealed reports. The storage is failing, or a file is missing or corrupt."}
      - alert: LeaderKeepsChanging
        expr: max(delta(harborline_coordinator_store_term[15m])) > 5
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "Coordinators keep holding elections. Look at their disks and the links between them."}
      - alert: TokensRefused
        expr: |
          sum(rate(harborline_coordinator_requests_total{route="POST /v1/hello", result=~"token_.*"}[5m]))
            > 0.2 * sum(rate(harborline_coordinator_requests_total{route="POST /v1/hello"}[5m]))
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "Over a fifth of Hellos are refused. Look for a wrong clock, or a key rotation left half done."}
  # Reports come as calls end, so these lag by about a call's length. Under an hour of streams, one bad call could decide them.
  - name: harborline-calls
    rules:
      - alert: RelaysSpoilCalls
        expr: |
          sum by (region) (increase(harborline_coordinator_reported_bad_seconds_total{cause="relay"}[15m]))
            > 0.01 * (sum by (region) (increase(harborline_coordinator_reported_seconds_total[15m])) > 3600)
        for: 5m
        labels: {severity: page}
        annotations: {summary: "Relays spoil over 1% of the seconds of calls in {{ $labels.region }}. `harborline reports explain CALL` names them."}
      - alert: CallsAreBad
        expr: |
          sum by (region, cause) (increase(harborline_coordinator_reported_bad_seconds_total[15m]))
            > on (region) group_left 0.2 * (sum by (region) (increase(harborline_coordinator_reported_seconds_total[15m])) > 3600)
        for: 15m
        labels: {severity: ticket}
        annotations: {summary: "Over a fifth of the seconds of calls in {{ $labels.region }} are bad for one cause: {{ $labels.cause }}."}
  - name: harborline-relays
    rules:
      - alert: RegionDown
        expr: max by (region) (up{job="harborline-relay"}) == 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: "Every relay in {{ $labels.region }} is down. Its calls cross to other regions."}
      - alert: RelayDown
        expr: up{job="harborline-relay"} == 0
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} is down."}
      - alert: RelayUnhealthy
        expr: avg_over_time(harborline_relay_health[2m]) < 0.5
        for: 2m
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} drops or delays packets itself. Drain it, and declare less capacity."}
      - alert: RegionNearlyFull
        expr: |
          sum by (region) (harborline_relay_calls) > 0.85 * sum by (region) (harborline_relay_capacity * (1 - harborline_relay_draining))
            or sum by (region) (harborline_relay_budget_used) > 0.85 * sum by (region) (1 - harborline_relay_draining)
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "Over 85% of the seats in {{ $labels.region }} are in use, or of what its relays carry. Add relays."}
      - alert: RegionNearlyFullOfBrowsers
        expr: sum by (region) (harborline_relay_browsers) > 0.85 * sum by (region) (harborline_relay_browser_capacity * (1 - harborline_relay_draining))
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "Over 85% of the seats for browsers in {{ $labels.region }} are in use. Add relays, or raise --browsers."}
      - alert: FleetFull
        expr: |
          sum(harborline_relay_calls) > 0.93 * sum(harborline_relay_capacity * (1 - harborline_relay_draining))
            or sum(harborline_relay_budget_used) > 0.93 * sum(1 - harborline_relay_draining)
            or sum(harborline_relay_browsers) > 0.93 * sum(harborline_relay_browser_capacity * (1 - harborline_relay_draining))
        for: 2m
        labels: {severity: page}
        annotations: {summary: "Little but the failover reserve is free, so new calls will be refused. `harborlined status` says what has run out."}
      - alert: RegionCouldNotFailOver
        expr: |
          (sum by (region) (harborline_relay_calls + harborline_relay_spare_seats) > scalar(sum(harborline_relay_spare_seats))
            or sum by (region) (harborline_relay_browsers + harborline_relay_spare_browsers) > scalar(sum(harborline_relay_spare_browsers)))
            and on () count(count by (region) (up{job="harborline-relay"})) > 1
            unless on () count(harborline_relay_spare_seats) < count(harborline_relay_calls)
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "If {{ $labels.region }} failed, the healthy relays elsewhere could not take all its calls. Add relays."}
      - alert: RelayTurnsPartiesAway
        expr: rate(harborline_relay_refused_total{cause=~"address|connections|expired|hidden_limit|listeners|protocol"}[5m]) > 0
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} keeps refusing parties, though it may have seats: {{ $labels.cause }}. `harborlined status` says what to do."}
      - alert: RelayLeftDraining
        expr: harborline_relay_draining == 1
        for: 1h
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} has drained for an hour. Restart it, or run `harborlined drain --undo`."}
      - alert: RelayCannotRenew
        expr: harborline_relay_identity_left_seconds < 23 * 3600
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} has not renewed its identity for an hour, and will be dropped when that expires."}
