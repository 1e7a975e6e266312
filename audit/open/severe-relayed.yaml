# Only the uplink falls, and the call is relayed. The floor used to break now and then.
name: severe-relayed
duration: 60s
parties:
  - {id: a, region: eu, networks: [{name: net, up: {trace: severe.csv}, down: {delay: 25ms}}]}
  - {id: b, region: eu, networks: [{name: net, up: {}, down: {}}]}
core: [{between: [a, b], blocked: true}]
relays: [{id: r, region: eu, capacity: 9}, {id: s, region: eu, capacity: 9}]
