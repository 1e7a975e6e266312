# The uplink is far and clear, and the downlink short behind a standing queue. At the cliff, frames play some 20 ms late.
name: lopsided-jam
duration: 25s
seed: 568553
relays: [{id: a, region: eu, capacity: 10}, {id: b, region: eu, capacity: 10}]
parties:
  - {id: tech, region: eu, clock: {offset: 3s, drift_ppm: -450}, join: 5s, networks: [{name: lte, up: {trace: far-cliff.csv, queue_bytes: 150000}, down: {kbps: 5000, delay: 10ms, queue_bytes: 75625, cross_kbps: 5200}}]}
  - {id: clinic, region: eu, networks: [{name: dsl, up: {kbps: 5000, delay: 5ms}, down: {kbps: 5000, delay: 5ms}}]}
