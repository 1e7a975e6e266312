# A region's relays stay up but turn 150 ms slower, with feedback late. Calls on long links then hear all their media, and none in time.
name: slow-relay
duration: 10s
seed: 1
fleet:
  calls: 30
  call_length: {median: 10h, p99: 11h}
  party_mix: {2: 1}
  regions:
    - {name: lisbon, relays: 2, capacity: 100, share: 1}
    - {name: madrid, relays: 2, capacity: 100, share: 0.0001}
  rtt_ms:
    lisbon: {lisbon: 10, madrid: 25}
    madrid: {madrid: 10}
  access:
    - {share: 1, up: {kbps: 15000, delay: 125ms}, down: {kbps: 15000, delay: 125ms}}
feedback_delay:
  - {during: [1s, 10s], min: 1s, max: 2s}
events:
  - {at: 3s, do: degrade, target: "region:lisbon", delay: 150ms}
