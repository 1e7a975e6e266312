# For `harborline lab --browsers chromium,firefox`: each party's NAT gives it a new address.
name: browser-moves
duration: 16s
relays:
  - {id: a, region: eu, capacity: 10}
parties:
  - {id: tech, region: eu, networks: [{name: line, nat: cone, up: {kbps: 1500, delay: 10ms}, down: {kbps: 8000, delay: 10ms}}]}
  - {id: clinic, region: eu, networks: [{name: line, nat: cone, up: {kbps: 1500, delay: 10ms}, down: {kbps: 8000, delay: 10ms}}]}
core:
  - {between: [tech, clinic], blocked: true}
events:
  - {at: 6s, do: rebind, target: tech}
  - {at: 10s, do: rebind, target: clinic}
