// Package networks has only tests. They make real calls on the networks that people have: with IPv6 and
// NAT64, dead name servers and proxies. Each builds a small internet out of network namespaces.
package networks
