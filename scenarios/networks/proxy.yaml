# A clinic's network lets out nothing but through its proxy, and answers for no outside name.
name: proxy
duration: 24s
relays:
  - {id: paris, region: eu, capacity: 100, family: ipv4}
  - {id: milan, region: eu, capacity: 100, family: ipv4}
  - {id: ghent, region: eu, capacity: 100, family: ipv4}
parties:
  - id: nurse
    region: eu
    clock: {offset: -90s, drift_ppm: 150}
    networks:
      - {name: ward, proxy: true, dns: {dead: true}, up: {kbps: 8000, delay: 8ms}, down: {kbps: 20000, delay: 8ms}}
  - id: doctor
    region: eu
    networks:
      - {name: wire, family: ipv4, up: {kbps: 25000, delay: 4ms}, down: {kbps: 80000, delay: 4ms}}
core:
  - {between: [nurse, doctor], blocked: true}
events:
  - {at: 6s, do: kill, target: "relay-of:nurse"}
  - {at: 9s, do: restart, target: "relay-of:nurse"}
  - {at: 12s, do: kill, target: "coordinator:leader"}
  - {at: 18s, do: cut, target: "relay-of:nurse"}
