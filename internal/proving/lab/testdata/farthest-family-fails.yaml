# The round trip to the relay is 600 ms, and IPv4 fails outward.
name: farthest-family-fails
duration: 10s
relays: [{id: a, capacity: 10, family: both}]
parties:
  - {id: tech, networks: [{name: cell, family: both, up: {kbps: 1500, delay: 290ms}, down: {kbps: 2000, delay: 290ms}}]}
  - {id: clinic, send: false, networks: [{name: dsl}]}
core: [{between: [tech, clinic], blocked: true}]
events: [{at: 4s, do: cut-family, family: ipv4, one_way: true, target: tech}]
