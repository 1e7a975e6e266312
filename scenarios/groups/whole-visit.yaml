# All eight places are taken: the ward round, and an interpreter, a telephone, a supervisor and a recorder. The relay dies at 25 s.
name: whole-visit
duration: 40s
relays: [{id: paris, region: eu, capacity: 100}, {id: milan, region: eu, capacity: 100}]
parties:
  - id: nurse
    region: eu
    networks: [{name: cell, up: {kbps: 2200, loss_pct: 2, delay: 30ms}, down: {kbps: 9000, delay: 30ms}}]
  - id: doctor
    region: eu
    networks: &wire [{name: wire, up: {kbps: 25000, delay: 4ms}, down: {kbps: 80000, delay: 4ms}}]
  - {id: surgeon, region: eu, networks: *wire}
  - id: patient
    region: eu
    networks: [{name: dsl, up: {kbps: 800, delay: 18ms}, down: {kbps: 1800, delay: 18ms}}]
  - id: interpreter
    region: eu
    no_picture: true
    media: {voice_only: always}
    networks: [{name: cable, up: {kbps: 1000, delay: 15ms}, down: {kbps: 4000, delay: 15ms}}]
  - {id: telephone, region: eu, no_picture: true, media: {voice_only: always}, networks: *wire, join: 5s}
  - {id: supervisor, region: eu, no_picture: true, send: false, networks: *wire, join: 10s}
  - {id: recorder, region: eu, no_picture: true, send: false, networks: *wire}
events: [{at: 25s, do: kill, target: "relay-of:nurse"}]
