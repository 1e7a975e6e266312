# A nurse hurries a photo to two others, and a student who only listens sends a form. The relay dies at 8 s.
name: group
duration: 30s
relays: [{id: a, region: eu, capacity: 100}, {id: b, region: eu, capacity: 100}, {id: c, region: eu, capacity: 100}]
parties:
  - id: nurse
    region: eu
    files: [{at: 4s, to: doctor, bytes: 1500000, hurry: true}, {at: 4s, to: student, bytes: 1500000, hurry: true}]
    networks: [{name: lte, up: {kbps: 3000, delay: 25ms}, down: {kbps: 20000, delay: 25ms}}]
  - id: doctor
    region: eu
    files: [{at: 5s, to: nurse, bytes: 100000000, cancel: 12s}]
    networks: [{name: fibre, up: {kbps: 20000, delay: 5ms}, down: {kbps: 50000, delay: 5ms}}]
  - id: student
    region: eu
    send: false
    files: [{at: 6s, to: doctor, bytes: 1000000}, {at: 20s, to: nurse, bytes: 0}]
    networks: [{name: dsl, up: {kbps: 1000, delay: 15ms}, down: {kbps: 12000, delay: 15ms}}]
core: [{between: [nurse, doctor], blocked: true}, {between: [nurse, student], blocked: true}, {between: [doctor, student], blocked: true}]
events: [{at: 8s, do: kill, target: "relay-of:nurse"}]
