# The same as severe-both-ways, through a relay. The floor breaks in about one call in twenty.
name: severe-both-ways-relayed
duration: 60s
parties:
  - {id: a, region: eu, networks: [{name: net, up: {trace: severe.csv}, down: {trace: severe.csv}}]}
  - {id: b, region: eu, networks: [{name: net, up: {}, down: {}}]}
core: [{between: [a, b], blocked: true}]
relays: [{id: r, region: eu, capacity: 9}, {id: s, region: eu, capacity: 9}]
