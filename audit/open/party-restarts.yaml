# A party is restarted in mid-call. Frames that it played just before get a second verdict, and no ledger is confirmed.
name: party-restarts
duration: 20s
relays: [{id: a, region: eu, capacity: 10}]
parties:
  - {id: tech, region: eu, networks: [{name: dsl, up: &clean {kbps: 5000, delay: 20ms}, down: *clean}]}
  - {id: clinic, region: eu, networks: [{name: dsl, up: *clean, down: *clean}]}
events: [{at: 10s, do: restart, target: clinic}]
