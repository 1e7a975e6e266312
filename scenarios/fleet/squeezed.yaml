# worldwide.yaml, with relays that hold 1.5 times as many calls by giving them a ceiling.
name: squeezed
duration: 100s
seed: 1
fleet:
  calls: 300000
  call_length: {median: 200s, p99: 1350s}
  party_mix: {2: 0.75, 3: 0.17, 4: 0.08}
  direct_share: 0.0
  cross_region_share: 0.1
  regions:
    - {name: virginia, relays: 16, capacity: 5000, squeezed: 7500, share: 0.21}
    - {name: oregon, relays: 12, capacity: 5000, squeezed: 7500, share: 0.15}
    - {name: dublin, relays: 16, capacity: 5000, squeezed: 7500, share: 0.20}
    - {name: warsaw, relays: 12, capacity: 5000, squeezed: 7500, share: 0.14}
    - {name: mumbai, relays: 12, capacity: 5000, squeezed: 7500, share: 0.16}
    - {name: tokyo, relays: 12, capacity: 5000, squeezed: 7500, share: 0.14}
  rtt_ms:
    virginia: {virginia: 10, oregon: 70, dublin: 75, warsaw: 105, mumbai: 190, tokyo: 150}
    oregon: {oregon: 10, dublin: 130, warsaw: 160, mumbai: 215, tokyo: 100}
    dublin: {dublin: 10, warsaw: 40, mumbai: 125, tokyo: 205}
    warsaw: {warsaw: 10, mumbai: 115, tokyo: 230}
    mumbai: {mumbai: 10, tokyo: 120}
    tokyo: {tokyo: 10}
  access:
    - {share: 1, up: {kbps: 20000, delay: 5ms}, down: {kbps: 50000, delay: 5ms}}
events:
  - {at: 15s, do: cut, target: "region:virginia"}
  - {at: 15s, do: cut, target: "coordinator:0"}
  - {at: 40s, do: heal, target: "region:virginia"}
  - {at: 40s, do: heal, target: "coordinator:0"}
  - {at: 75s, do: degrade, target: "region:warsaw", delay: 600ms}
