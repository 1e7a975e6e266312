// Package isp runs, in a router's namespace, what a network offers besides packets: a name server,
// NAT64 by tayga, and an HTTP proxy by tinyproxy. It needs Linux, root, ip, ss and unshare.
package isp
