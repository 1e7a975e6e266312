# A manual goes over 5 Mbit/s and 80 ms there and back, in a call with no picture.
name: idle
duration: 36s
relays: [{id: a, region: eu, capacity: 100}]
parties:
  - id: tech
    region: eu
    networks: [{name: lte, up: {kbps: 5000, delay: 25ms}, down: {kbps: 5000, delay: 25ms}}]
  - id: clinic
    region: eu
    networks: [{name: fibre, up: {kbps: 20000, delay: 5ms}, down: {kbps: 50000, delay: 5ms}}]
core: [{between: [tech, clinic], blocked: true}, {between: [tech, a], link: {delay: 5ms}}, {between: [clinic, a], link: {delay: 5ms}}]
