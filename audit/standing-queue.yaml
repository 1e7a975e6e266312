# Others only just overfill a fast link, so its queue holds still and drops few of our small packets.
#   harborline sim audit/standing-queue.yaml --out out/run
name: standing-queue
duration: 28s
seed: 110
relays: [{id: a, region: eu, capacity: 10}, {id: b, region: eu, capacity: 10}]
parties:
  - id: tech
    region: eu
    clock: {offset: 3s, drift_ppm: 80}
    join: 12s
    networks: [{name: lte, up: {kbps: 3000, delay: 20ms}, down: {kbps: 10000, delay: 20ms, queue_bytes: 499406, cross_kbps: 10285}}]
  - id: clinic
    region: eu
    networks: [{name: dsl, up: {kbps: 5000, delay: 10ms}, down: {kbps: 5000, delay: 10ms}}]
