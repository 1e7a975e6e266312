# One party on each kind of network. The one with only IPv6 has none of it at first.
name: networks
duration: 14s
relays: [{id: a, capacity: 10, family: both}]
parties:
  - {id: translated, media: {voice_only: always}, networks: [{name: cell, family: nat64}]}
  - {id: walled, media: {voice_only: always}, networks: [{name: ward, proxy: true, dns: {dead: true}}]}
  - {id: dual, media: {voice_only: always}, networks: [{name: home, family: both, dns: {delay: 300ms}}]}
  - {id: six, media: {voice_only: always}, join: 2s, networks: [{name: cell, family: ipv6}]}
events:
  - {at: 0s, do: cut-family, family: ipv6, target: six}
  - {at: 3s, do: cut-family, family: ipv4, target: dual}
  - {at: 4s, do: heal-family, family: ipv6, target: six}
