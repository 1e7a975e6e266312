# After two seconds with no link, a link of 400 kbit/s. Both queues fill, and nothing plays for 15 s, or ever again.
name: outage-then-thin
duration: 45s
parties:
  - {id: a, region: eu, networks: [{name: net, up: {trace: outage-then-thin.csv, queue_bytes: 200000, delay: 1ms}, down: {trace: outage-then-thin.csv, queue_bytes: 200000, delay: 1ms}}]}
  - {id: b, region: eu, networks: [{name: net, up: {delay: 20ms}, down: {delay: 20ms}}]}
core: [{between: [b, a], blocked: true}]
relays: [{id: r, region: eu, capacity: 9}, {id: s, region: eu, capacity: 9}]
