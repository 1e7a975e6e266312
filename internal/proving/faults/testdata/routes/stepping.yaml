# Both of the technician's routes change their length together. There is nothing to move for.
name: routes-stepping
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
  - {between: [tech, a], link: {trace: stepping.csv, queue_bytes: 1000000}}
  - {between: [tech, b], link: {trace: stepping.csv, queue_bytes: 1000000}}
