# The link is declared long, and rightly, but a queue has stood on it since before the call. Until a declaration gave the length too, that passed for more distance, and frames played up to 80 ms late.
name: declared-jam
duration: 32s
seed: 2
relays: [{id: a, region: eu, capacity: 10}, {id: b, region: eu, capacity: 10}]
parties:
  - {id: tech, region: eu, clock: {offset: 3s, drift_ppm: 80}, join: 14s, networks: [{name: sat, up: {kbps: 10000, delay: 168ms, queue_bytes: 283083, cross_kbps: 10300}, down: {kbps: 10000, delay: 169ms}}]}
  - {id: clinic, region: eu, networks: [{name: dsl, up: {kbps: 5000, delay: 10ms}, down: {kbps: 5000, delay: 10ms}}]}
