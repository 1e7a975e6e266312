# Two of the technician's three routes have a policer.
name: routes-policed
duration: 32s
relays:
  - {id: a, region: eu, capacity: 10}
  - {id: b, region: eu, capacity: 10}
  - {id: c, region: eu, capacity: 10}
parties:
  - id: tech
    region: eu
    networks: [{name: lte, up: {kbps: 5000, delay: 20ms}, down: {kbps: 10000, delay: 20ms}}]
  - id: clinic
    region: eu
    networks: [{name: dsl, up: {kbps: 20000, delay: 5ms}, down: {kbps: 20000, delay: 5ms}}]
core:
  - {between: [tech, clinic], blocked: true}
  - {between: [tech, a], link: {delay: 5ms, policer: {kbps: 600, burst_bytes: 10000}}}
  - {between: [tech, c], link: {delay: 5ms, policer: {kbps: 600, burst_bytes: 10000}}}
