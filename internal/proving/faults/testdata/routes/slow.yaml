# The technician's route to one relay is slow, and then that to the other. The call must move at least once.
name: routes-slow
duration: 32s
relays:
  - {id: a, region: eu, capacity: 10}
  - {id: b, region: eu, capacity: 10}
parties:
  - id: tech
    region: eu
    networks: [{name: lte, up: {kbps: 5000, delay: 20ms}, down: {kbps: 10000, delay: 20ms}}]
  - id: clinic
    region: eu
    networks: [{name: dsl, up: {kbps: 20000, delay: 5ms}, down: {kbps: 20000, delay: 5ms}}]
core:
  - {between: [tech, clinic], blocked: true}
  - {between: [tech, a], link: {trace: slow-first.csv, queue_bytes: 1000000}}
  - {between: [tech, b], link: {trace: slow-second.csv, queue_bytes: 1000000}}
