# A party with only TCP falls from 3 Mbit/s to 400 kbit/s with 12% loss, each way, three times.
name: tcp-falls-thrice
duration: 42s
relays: [{id: a, region: eu, capacity: 10}]
parties:
  - {id: tech, region: eu, networks: [{name: guest, up: {trace: falls.csv, udp: blocked}, down: {trace: falls.csv, udp: blocked}}]}
  - {id: clinic, region: eu, networks: [{name: wire, up: {kbps: 25000, delay: 4ms}, down: {kbps: 80000, delay: 4ms}}]}
