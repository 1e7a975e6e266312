# A party with only IPv6 calls one with only IPv4, while relays and a coordinator fail.
name: ipv6-only
duration: 24s
relays:
  - {id: paris, region: eu, capacity: 100, family: both}
  - {id: milan, region: eu, capacity: 100, family: both}
  - {id: ghent, region: eu, capacity: 100, family: both}
parties:
  - id: nurse
    region: eu
    clock: {offset: -90s, drift_ppm: 150}
    networks:
      - {name: cell, family: ipv6, up: {kbps: 2500, loss_pct: 1, delay: 25ms}, down: {kbps: 8000, delay: 25ms}}
  - id: doctor
    region: eu
    networks:
      - {name: wire, family: ipv4, up: {kbps: 25000, delay: 4ms}, down: {kbps: 80000, delay: 4ms}}
core:
  - {between: [nurse, doctor], blocked: true}
events:
  - {at: 6s, do: kill, target: "relay-of:nurse"}
  - {at: 9s, do: restart, target: "relay-of:nurse"}
  - {at: 12s, do: kill, target: "coordinator:leader"}
  - {at: 18s, do: cut, target: "relay-of:nurse"}
