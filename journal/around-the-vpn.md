# A call stays inside its VPN

**Problem.** A party ties a socket to each interface, so that a phone can use Wi-Fi and 4G at once. A tied socket ignores the routes that a VPN adds.
With everything routed into a tunnel, `2af154d0` sent 3,119 packets from its real address to the other party in 20 s, and 112 to the servers, and told the other party that address.

**The rule.** Each destination is held against the route that an untied socket would take. Another network may stand in only if the system's is no tunnel, and its own route is as specific.
The rule is applied wherever bytes leave: each datagram, each dial, each write to an open connection, and each question to a name server. Verdicts are kept for 250 ms, or until Linux announces a change.

| Option | Why not |
|---|---|
| Only the system's own choice | It ends Wi-Fi with 4G, which is worth 1.7 points of bad seconds ([second-network.md](second-network.md)) and every failover between them. |
| Go by the routes' shape alone | A VPN that adds a default route of a lower metric looks exactly like Wi-Fi ahead of 4G. The device's kind has to decide. |
| Go by the device's kind alone | IPsec by policy has no device, and a container's way into a VPN is a plain veth. Halves and policy rules show those. |
| Decide once for each network | A split tunnel may hold the other party and no server, or the reverse. |
| Find the system's interface from its source address | `::/0` into a tunnel with no IPv6 address takes the bare network's source. So Linux is asked by netlink. Other systems do go by the source. |

These were reasoned, not built.

**Three things that the routes do not say.**

- A VPN for IPv4 alone leaves IPv6's default route where it was. The routes allow that leak, and we refuse it, unless the coordinators have nothing else. A tunnel for IPv6 alone does not rule IPv4 out: that is how some networks get IPv6.
- A server that is left outside the tunnel needs the bare network. Its mirror would then find the real address, and the party would pass it on. `route.Network.RelayedOnly` keeps that lane's addresses out of the whereabouts, and lays no direct path on it. The simulator never sets it.
- A relay or a proxy may be behind a network that no coordinator is. Such a server is noted when it is refused, and the next scan takes up the network that leads there.

**A surprise.** Linux sends a tied socket's packet even with no route by that interface, as if the address were next door. So an office's split tunnel was also being tried for every server.

**Cost.** One lock and one map look-up for each packet, and 0.2 ms of netlink for each destination four times a second (`BenchmarkAVerdict`, on a busy machine). Loopback pays nothing.
A phone under a VPN has one network. So has a Linux host that steers all its traffic by policy rules, or whose first network is PPP.

**Tests.** `internal/proving/networks/vpn_linux_test.go` watches the wire in 13 scenes that failed before, and one that must go on working. The tunnel there is a veth. Apple's systems, Android and Windows are only compiled.
