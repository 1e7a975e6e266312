# A manual goes over 5 Mbit/s and 80 ms there and back, in a call with no picture.
name: idle
duration: 30s
relays: [{id: a, region: eu, capacity: 100}]
parties:
  - id: expert
    region: eu
    media: {voice_only: always}
    files: [{at: 3s, to: tech, bytes: 10000000}]
    networks: [{name: lte, up: {kbps: 5000, delay: 25ms}, down: {kbps: 5000, delay: 25ms}}]
  - id: tech
    region: eu
    media: {voice_only: always}
    networks: [{name: fibre, up: {kbps: 20000, delay: 5ms}, down: {kbps: 50000, delay: 5ms}}]
core: [{between: [expert, tech], blocked: true}, {between: [expert, a], link: {delay: 5ms}}, {between: [tech, a], link: {delay: 5ms}}]
