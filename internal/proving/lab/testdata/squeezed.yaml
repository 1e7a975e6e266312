# Nine calls of two on wide links, some of which lose packets, through one relay. With these flags its budget is that of six, so it is squeezed to 1.5 times:
#   harborline lab squeezed.yaml --out out/squeezed --relay-flag=--squeezed=150 --relay-flag=--capacity-mbps=23.1 --relay-flag=--capacity-pps=3586
# Leave out the relay's flags for the control. It needs four idle cores, and eight more with --browsers chromium,chromium,native.
name: squeezed
duration: 70s
relays: [{id: a, region: eu, capacity: 100}]
parties:
  - {id: tech0, call: c0, region: eu, join: 0s, networks: [{name: net, up: {kbps: 6000, delay: 25ms, loss_pct: 0}, down: {kbps: 6000, delay: 25ms, loss_pct: 0}}]}
  - {id: clinic0, call: c0, region: eu, join: 0s, networks: [{name: net, up: {kbps: 20000, delay: 10ms}, down: {kbps: 20000, delay: 10ms}}]}
  - {id: tech1, call: c1, region: eu, join: 0s, networks: [{name: net, up: {kbps: 6000, delay: 25ms, loss_pct: 0}, down: {kbps: 6000, delay: 25ms, loss_pct: 0}}]}
  - {id: clinic1, call: c1, region: eu, join: 0s, networks: [{name: net, up: {kbps: 20000, delay: 10ms}, down: {kbps: 20000, delay: 10ms}}]}
  - {id: tech2, call: c2, region: eu, join: 0s, networks: [{name: net, up: {kbps: 6000, delay: 25ms, loss_pct: 0.5}, down: {kbps: 6000, delay: 25ms, loss_pct: 0.5}}]}
  - {id: clinic2, call: c2, region: eu, join: 0s, networks: [{name: net, up: {kbps: 20000, delay: 10ms}, down: {kbps: 20000, delay: 10ms}}]}
  - {id: tech3, call: c3, region: eu, join: 0s, networks: [{name: net, up: {kbps: 6000, delay: 25ms, loss_pct: 2}, down: {kbps: 6000, delay: 25ms, loss_pct: 2}}]}
  - {id: clinic3, call: c3, region: eu, join: 0s, networks: [{name: net, up: {kbps: 20000, delay: 10ms}, down: {kbps: 20000, delay: 10ms}}]}
  - {id: tech4, call: c4, region: eu, join: 0s, networks: [{name: net, up: {kbps: 6000, delay: 25ms, loss_pct: 0}, down: {kbps: 6000, delay: 25ms, loss_pct: 0}}]}
  - {id: clinic4, call: c4, region: eu, join: 0s, networks: [{name: net, up: {kbps: 20000, delay: 10ms}, down: {kbps: 20000, delay: 10ms}}]}
  - {id: tech5, call: c5, region: eu, join: 4s, networks: [{name: net, up: {kbps: 6000, delay: 25ms, loss_pct: 0}, down: {kbps: 6000, delay: 25ms, loss_pct: 0}}]}
  - {id: clinic5, call: c5, region: eu, join: 4s, networks: [{name: net, up: {kbps: 20000, delay: 10ms}, down: {kbps: 20000, delay: 10ms}}]}
  - {id: tech6, call: c6, region: eu, join: 8s, networks: [{name: net, up: {kbps: 6000, delay: 25ms, loss_pct: 0.5}, down: {kbps: 6000, delay: 25ms, loss_pct: 0.5}}]}
  - {id: clinic6, call: c6, region: eu, join: 8s, networks: [{name: net, up: {kbps: 20000, delay: 10ms}, down: {kbps: 20000, delay: 10ms}}]}
  - {id: tech7, call: c7, region: eu, join: 12s, networks: [{name: net, up: {kbps: 6000, delay: 25ms, loss_pct: 2}, down: {kbps: 6000, delay: 25ms, loss_pct: 2}}]}
  - {id: clinic7, call: c7, region: eu, join: 12s, networks: [{name: net, up: {kbps: 20000, delay: 10ms}, down: {kbps: 20000, delay: 10ms}}]}
  - {id: tech8, call: c8, region: eu, join: 16s, networks: [{name: net, up: {kbps: 6000, delay: 25ms, loss_pct: 0}, down: {kbps: 6000, delay: 25ms, loss_pct: 0}}]}
  - {id: clinic8, call: c8, region: eu, join: 16s, networks: [{name: net, up: {kbps: 20000, delay: 10ms}, down: {kbps: 20000, delay: 10ms}}]}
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
