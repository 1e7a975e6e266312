# A nurse adds an exam camera, a stethoscope and a screen to her camera and voice. The relay dies at 20 s.
name: visit
duration: 30s
relays: [{id: a, region: eu, capacity: 100}, {id: b, region: eu, capacity: 100}, {id: c, region: eu, capacity: 100}]
parties:
  - id: nurse
    region: eu
    tracks:
      - {name: exam, content: motion, priority: 1, during: [[3s, 10s], [12s, 30s]]}
      - {name: stethoscope, content: music, idle: [[8s, 11s]]}
      - {name: screen, content: detail, slides: {bytes: 100000, every: 5s}}
    networks: [{name: lte, up: {kbps: 3000, delay: 25ms}, down: {kbps: 20000, delay: 25ms}}]
  - id: doctor
    region: eu
    wants: [{from: nurse, track: screen, during: [[0s, 6s], [9s, 30s]]}]
    networks: [{name: fibre, up: {kbps: 20000, delay: 5ms}, down: {kbps: 50000, delay: 5ms}}]
core: [{between: [nurse, doctor], blocked: true}]
events: [{at: 20s, do: kill, target: "relay-of:nurse"}]
