# A student's file comes down the same thin link as the doctor's picture.
name: shared-downlink
duration: 20s
relays: [{id: a, region: eu, capacity: 100}]
parties:
  - id: nurse
    region: eu
    networks: [{name: lte, up: {kbps: 10000, delay: 25ms}, down: {kbps: 2000, delay: 25ms}}]
  - id: doctor
    region: eu
    networks: [{name: fibre, up: {kbps: 20000, delay: 5ms}, down: {kbps: 50000, delay: 5ms}}]
  - id: student
    region: eu
    send: false
    files: [{at: 3s, to: nurse, bytes: 100000000}]
    networks: [{name: dsl, up: {kbps: 10000, delay: 15ms}, down: {kbps: 12000, delay: 15ms}}]
core: [{between: [nurse, doctor], blocked: true}, {between: [nurse, student], blocked: true}, {between: [doctor, student], blocked: true}]
