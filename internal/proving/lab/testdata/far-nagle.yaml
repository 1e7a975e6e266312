# A party on a clean, wide link sends through tinyproxy, which uses Nagle's algorithm. That holds a segment for up to a round trip, here 80 ms.
name: far-nagle
duration: 14s
relays: [{id: a, region: eu, capacity: 10, family: ipv4}]
parties:
  - {id: tech, region: eu, networks: [{name: ward, proxy: true, up: {kbps: 8000, delay: 40ms}, down: {kbps: 20000, delay: 40ms}}]}
  - {id: clinic, region: eu, networks: [{name: wire, up: {kbps: 25000, delay: 4ms}, down: {kbps: 80000, delay: 4ms}}]}
core: [{between: [tech, clinic], blocked: true}]
