# A fall to 400 kbit/s both ways. Run it in the lab, or with --bucket-bytes 1500: the picture freezes again and again.
name: thin-shaper
duration: 45s
parties:
  - {id: a, region: eu, networks: [{name: net, up: {trace: thin-shaper.csv, queue_bytes: 200000, delay: 1ms}, down: {trace: thin-shaper.csv, queue_bytes: 200000, delay: 1ms}}]}
  - {id: b, region: eu, networks: [{name: net, up: {delay: 20ms}, down: {delay: 20ms}}]}
core: [{between: [b, a], blocked: true}]
relays: [{id: r, region: eu, capacity: 9}, {id: s, region: eu, capacity: 9}]
