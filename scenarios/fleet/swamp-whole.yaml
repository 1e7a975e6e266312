# As swamp.yaml, with whole calls: SCENARIO=scenarios/fleet/swamp-whole.yaml WHOLE=12 scripts/swamp 4000
name: swamp-whole
duration: 60s
seed: 1
fleet:
  calls: 12
  call_length: {median: 10h, p99: 11h}
  party_mix: {2: 1}
  regions:
    - {name: virginia, relays: 1, capacity: 80, share: 1}
    - {name: oregon, relays: 1, capacity: 80, share: 1}
    - {name: dublin, relays: 1, capacity: 80, share: 1}
  rtt_ms:
    virginia: {virginia: 10, oregon: 70, dublin: 75}
    oregon: {oregon: 10, dublin: 130}
    dublin: {dublin: 10}
  access:
    - {share: 1, up: {kbps: 20000, delay: 5ms}, down: {kbps: 50000, delay: 5ms}}
events:
  - {at: 10s, do: cut, target: "region:virginia"}
  - {at: 15s, do: heal, target: "region:virginia"}
