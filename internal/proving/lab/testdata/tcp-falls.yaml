# A party with only TCP falls from 3 Mbit/s to 400 kbit/s with 12% loss, each way.
name: tcp-falls
duration: 14s
relays: [{id: a, region: eu, capacity: 10}]
parties:
  - {id: tech, region: eu, networks: [{name: guest, up: {trace: fall.csv, udp: blocked}, down: {trace: fall.csv, udp: blocked}}]}
  - {id: clinic, region: eu, networks: [{name: wire, up: {kbps: 25000, delay: 4ms}, down: {kbps: 80000, delay: 4ms}}]}
