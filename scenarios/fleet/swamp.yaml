# Thin calls on relays whose machines can take only so many packets: see `--relay-packets`.
# One site of six is cut off for five seconds. Long after, the fleet should be as calm as it was before.
name: swamp
duration: 60s
seed: 1
fleet:
  calls: 480
  call_length: {median: 200s, p99: 1350s}
  party_mix: {2: 0.75, 3: 0.17, 4: 0.08}
  regions:
    - {name: virginia, relays: 2, capacity: 80, share: 1}
    - {name: oregon, relays: 2, capacity: 80, share: 1}
    - {name: dublin, relays: 2, capacity: 80, share: 1}
    - {name: warsaw, relays: 2, capacity: 80, share: 1}
    - {name: mumbai, relays: 2, capacity: 80, share: 1}
    - {name: tokyo, relays: 2, capacity: 80, share: 1}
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
  - {at: 10s, do: cut, target: "region:virginia"}
  - {at: 15s, do: heal, target: "region:virginia"}
