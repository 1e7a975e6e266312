# The round trip to the relay is 320 ms, and IPv4 fails outward.
name: far-family-fails
duration: 8s
relays: [{id: a, capacity: 10, family: both}]
parties:
  - {id: tech, networks: [{name: cell, family: both, up: {kbps: 1500, delay: 150ms}, down: {kbps: 2000, delay: 150ms}}]}
  - {id: clinic, send: false, networks: [{name: dsl}]}
core: [{between: [tech, clinic], blocked: true}]
events: [{at: 4s, do: cut-family, family: ipv4, one_way: true, target: tech}]
