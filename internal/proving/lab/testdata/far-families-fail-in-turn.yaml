# The round trip to the relay is 320 ms, with loss. A party loses IPv4, and later IPv6 one way.
name: far-families-fail-in-turn
duration: 16s
relays:
  - {id: paris, region: eu, capacity: 100, family: both}
  - {id: milan, region: eu, capacity: 100, family: both}
parties:
  - id: nurse
    region: eu
    clock: {offset: -90s, drift_ppm: 150}
    networks:
      - {name: cell, family: both, up: {kbps: 2500, loss_pct: 1, delay: 150ms}, down: {kbps: 8000, delay: 150ms}}
  - id: doctor
    region: eu
    networks:
      - {name: wire, family: both, up: {kbps: 25000, delay: 4ms}, down: {kbps: 80000, delay: 4ms}}
core:
  - {between: [nurse, doctor], blocked: true}
events:
  - {at: 5s, do: cut-family, family: ipv4, target: nurse}
  - {at: 9s, do: heal-family, family: ipv4, target: nurse}
  - {at: 12s, do: cut-family, family: ipv6, one_way: true, target: nurse}
