# For `harborline lab --browsers chromium`: a party walks out of its Wi-Fi's range, with 4G up beforehand.
name: browser-handover
duration: 14s
relays:
  - {id: a, region: eu, capacity: 10}
parties:
  - id: tech
    region: eu
    networks:
      - {name: wifi, nat: cone, available: [[0s, 8s]], up: {kbps: 4000, delay: 10ms}, down: {kbps: 8000, delay: 10ms}}
      - {name: cell, nat: cone, available: [[5s, 14s]], up: {kbps: 3000, delay: 25ms}, down: {kbps: 8000, delay: 25ms}}
  - {id: clinic, region: eu, networks: [{name: line, nat: cone, up: {kbps: 4000, delay: 10ms}, down: {kbps: 8000, delay: 10ms}}]}
core:
  - {between: [tech, clinic], blocked: true}
