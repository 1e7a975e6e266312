# A party loses IPv4, and later IPv6 one way. Then its relay loses IPv4.
name: family-fails
duration: 24s
relays:
  - {id: paris, region: eu, capacity: 100, family: both}
  - {id: milan, region: eu, capacity: 100, family: both}
parties:
  - id: nurse
    region: eu
    clock: {offset: -90s, drift_ppm: 150}
    networks:
      - {name: cell, family: both, up: {kbps: 2500, loss_pct: 1, delay: 25ms}, down: {kbps: 8000, delay: 25ms}}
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
  - {at: 16s, do: heal-family, family: ipv6, target: nurse}
  - {at: 19s, do: cut-family, family: ipv4, target: "relay-of:nurse"}
