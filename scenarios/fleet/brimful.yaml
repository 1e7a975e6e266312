# A region is lost, and the rest have just enough seats. Calls are short, so every new one waits for a seat that another gives back.
name: brimful
duration: 14s
seed: 1
fleet:
  calls: 900
  call_length: {median: 20s, p99: 135s}
  party_mix: {2: 0.75, 3: 0.17, 4: 0.08}
  regions:
    - {name: virginia, relays: 4, capacity: 80, share: 0.25}
    - {name: oregon, relays: 4, capacity: 80, share: 0.25}
    - {name: dublin, relays: 4, capacity: 80, share: 0.25}
    - {name: warsaw, relays: 4, capacity: 80, share: 0.25}
  rtt_ms:
    virginia: {virginia: 10, oregon: 70, dublin: 75, warsaw: 105}
    oregon: {oregon: 10, dublin: 130, warsaw: 160}
    dublin: {dublin: 10, warsaw: 40}
    warsaw: {warsaw: 10}
  access:
    - {share: 1, up: {kbps: 20000, delay: 5ms}, down: {kbps: 50000, delay: 5ms}}
events:
  - {at: 2s, do: kill, target: "region:virginia"}
