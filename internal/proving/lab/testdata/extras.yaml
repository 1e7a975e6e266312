name: extras
duration: 8s
relays: [{id: a, region: eu, capacity: 100}]
parties:
  - id: tech
    region: eu
    limits: {send_kbps: 1000}
    tracks: [{name: exam, content: motion}]
    files: [{at: 1s, to: clinic, bytes: 20000, hurry: true}]
    networks: [{name: line, up: {kbps: 8000, delay: 10ms}, down: {kbps: 8000, delay: 10ms}}]
  - {id: clinic, region: eu, networks: [{name: line, up: {kbps: 8000, delay: 10ms}, down: {kbps: 8000, delay: 10ms}}]}
