// Package sdk holds only tests. They use the SDK and the commands as an application would, against real processes on loopback.
package sdk
