# Both directions fall to 500 kbit/s with 30% loss. The floor breaks now and then.
name: severe-both-ways
duration: 60s
parties:
  - {id: a, region: eu, networks: [{name: net, up: {trace: severe.csv}, down: {trace: severe.csv}}]}
  - {id: b, region: eu, networks: [{name: net, up: {}, down: {}}]}
core: [{between: [a, b], link: {}}]
