# For `harborline lab --browsers chromium,firefox`: the one relay that the parties can reach restarts at once.
name: browser-relay-restarts
duration: 20s
seed: 1
relays:
  - {id: a, region: eu, capacity: 100}
parties:
  - {id: tech, region: eu, networks: [{name: line, up: {kbps: 1500, delay: 10ms}, down: {kbps: 8000, delay: 10ms}}]}
  - {id: clinic, region: eu, networks: [{name: line, up: {kbps: 1500, delay: 10ms}, down: {kbps: 8000, delay: 10ms}}]}
core:
  - {between: [tech, clinic], blocked: true}
events:
  - {at: 10s, do: restart, target: a}
