# Twelve calls of two on wide links, some of which lose packets, through one relay. With these flags its budget is that of eight, so it is squeezed to 1.5 times:
#   harborline lab squeezed.yaml --out out/squeezed --browsers chromium,chromium,native \
#     --relay-flag=--squeezed=150 --relay-flag=--capacity-mbps=30.8 --relay-flag=--capacity-pps=4782
# Leave out the relay's flags for the control. The first two parties, who may be pages, join last.
name: squeezed
duration: 45s
relays: [{id: a, region: eu, capacity: 100}]
parties:
  - {id: tech0, call: c0, region: eu, join: 6s, networks: [{name: net, up: {kbps: 6000, delay: 25ms, loss_pct: 0}, down: {kbps: 6000, delay: 25ms, loss_pct: 0}}]}
  - {id: clinic0, call: c0, region: eu, join: 6s, networks: [{name: net, up: {kbps: 20000, delay: 10ms}, down: {kbps: 20000, delay: 10ms}}]}
  - {id: tech1, call: c1, region: eu, join: 0ms, networks: [{name: net, up: {kbps: 6000, delay: 25ms, loss_pct: 0}, down: {kbps: 6000, delay: 25ms, loss_pct: 0}}]}
  - {id: clinic1, call: c1, region: eu, join: 0ms, networks: [{name: net, up: {kbps: 20000, delay: 10ms}, down: {kbps: 20000, delay: 10ms}}]}
  - {id: tech2, call: c2, region: eu, join: 300ms, networks: [{name: net, up: {kbps: 6000, delay: 25ms, loss_pct: 0.5}, down: {kbps: 6000, delay: 25ms, loss_pct: 0.5}}]}
  - {id: clinic2, call: c2, region: eu, join: 300ms, networks: [{name: net, up: {kbps: 20000, delay: 10ms}, down: {kbps: 20000, delay: 10ms}}]}
  - {id: tech3, call: c3, region: eu, join: 600ms, networks: [{name: net, up: {kbps: 6000, delay: 25ms, loss_pct: 2}, down: {kbps: 6000, delay: 25ms, loss_pct: 2}}]}
  - {id: clinic3, call: c3, region: eu, join: 600ms, networks: [{name: net, up: {kbps: 20000, delay: 10ms}, down: {kbps: 20000, delay: 10ms}}]}
  - {id: tech4, call: c4, region: eu, join: 900ms, networks: [{name: net, up: {kbps: 6000, delay: 25ms, loss_pct: 0}, down: {kbps: 6000, delay: 25ms, loss_pct: 0}}]}
  - {id: clinic4, call: c4, region: eu, join: 900ms, networks: [{name: net, up: {kbps: 20000, delay: 10ms}, down: {kbps: 20000, delay: 10ms}}]}
  - {id: tech5, call: c5, region: eu, join: 1200ms, networks: [{name: net, up: {kbps: 6000, delay: 25ms, loss_pct: 0}, down: {kbps: 6000, delay: 25ms, loss_pct: 0}}]}
  - {id: clinic5, call: c5, region: eu, join: 1200ms, networks: [{name: net, up: {kbps: 20000, delay: 10ms}, down: {kbps: 20000, delay: 10ms}}]}
  - {id: tech6, call: c6, region: eu, join: 1500ms, networks: [{name: net, up: {kbps: 6000, delay: 25ms, loss_pct: 0.5}, down: {kbps: 6000, delay: 25ms, loss_pct: 0.5}}]}
  - {id: clinic6, call: c6, region: eu, join: 1500ms, networks: [{name: net, up: {kbps: 20000, delay: 10ms}, down: {kbps: 20000, delay: 10ms}}]}
  - {id: tech7, call: c7, region: eu, join: 1800ms, networks: [{name: net, up: {kbps: 6000, delay: 25ms, loss_pct: 2}, down: {kbps: 6000, delay: 25ms, loss_pct: 2}}]}
  - {id: clinic7, call: c7, region: eu, join: 1800ms, networks: [{name: net, up: {kbps: 20000, delay: 10ms}, down: {kbps: 20000, delay: 10ms}}]}
  - {id: tech8, call: c8, region: eu, join: 2100ms, networks: [{name: net, up: {kbps: 6000, delay: 25ms, loss_pct: 0}, down: {kbps: 6000, delay: 25ms, loss_pct: 0}}]}
  - {id: clinic8, call: c8, region: eu, join: 2100ms, networks: [{name: net, up: {kbps: 20000, delay: 10ms}, down: {kbps: 20000, delay: 10ms}}]}
  - {id: tech9, call: c9, region: eu, join: 2400ms, networks: [{name: net, up: {kbps: 6000, delay: 25ms, loss_pct: 0}, down: {kbps: 6000, delay: 25ms, loss_pct: 0}}]}
  - {id: clinic9, call: c9, region: eu, join: 2400ms, networks: [{name: net, up: {kbps: 20000, delay: 10ms}, down: {kbps: 20000, delay: 10ms}}]}
  - {id: tech10, call: c10, region: eu, join: 2700ms, networks: [{name: net, up: {kbps: 6000, delay: 25ms, loss_pct: 0.5}, down: {kbps: 6000, delay: 25ms, loss_pct: 0.5}}]}
  - {id: clinic10, call: c10, region: eu, join: 2700ms, networks: [{name: net, up: {kbps: 20000, delay: 10ms}, down: {kbps: 20000, delay: 10ms}}]}
  - {id: tech11, call: c11, region: eu, join: 3000ms, networks: [{name: net, up: {kbps: 6000, delay: 25ms, loss_pct: 2}, down: {kbps: 6000, delay: 25ms, loss_pct: 2}}]}
  - {id: clinic11, call: c11, region: eu, join: 3000ms, networks: [{name: net, up: {kbps: 20000, delay: 10ms}, down: {kbps: 20000, delay: 10ms}}]}
core:
  - {between: [tech0, clinic0], blocked: true}
  - {between: [tech1, clinic1], blocked: true}
  - {between: [tech2, clinic2], blocked: true}
  - {between: [tech3, clinic3], blocked: true}
  - {between: [tech4, clinic4], blocked: true}
  - {between: [tech5, clinic5], blocked: true}
  - {between: [tech6, clinic6], blocked: true}
  - {between: [tech7, clinic7], blocked: true}
  - {between: [tech8, clinic8], blocked: true}
  - {between: [tech9, clinic9], blocked: true}
  - {between: [tech10, clinic10], blocked: true}
  - {between: [tech11, clinic11], blocked: true}
