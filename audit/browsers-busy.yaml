# For `scripts/audit-browsers busy`: the relay in use is paused, then drained, then killed.
name: browsers-on-busy-relays
duration: 36s
seed: 1
relays:
  - {id: a, region: eu, capacity: 1000}
  - {id: b, region: eu, capacity: 1000}
parties:
  - {id: tech, region: eu, networks: [{name: line, up: {kbps: 1500, delay: 10ms}, down: {kbps: 8000, delay: 10ms}}]}
  - {id: clinic, region: eu, networks: [{name: line, up: {kbps: 1500, delay: 10ms}, down: {kbps: 8000, delay: 10ms}}]}
core:
  - {between: [tech, clinic], blocked: true}
events:
  - {at: 7s, do: pause, target: "relay-of:tech"}
  - {at: 10s, do: resume, target: "relay-of:tech"}
  - {at: 16s, do: drain, target: "relay-of:tech"}
  - {at: 24s, do: restart, target: "relay-of:tech"}
  - {at: 31s, do: kill, target: "relay-of:tech"}
