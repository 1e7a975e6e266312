//go:build linux

// Command audit plays calls and faults with every node and party in a network namespace of its own, and records them for check/check.py.
// It uses only the public SDK, the binary, the HTTP API and docs/protocol.md. scripts/audit runs it: see README.md.
package main

import (
	"fmt"
	"log"
	"maps"
	"os"
	"slices"
	"strings"
)

// parts are what the rig, or the script for separate machines, runs in a process of its own.
var parts = map[string]func(args []string){
	"party":   func(args []string) { party(args[0]) },
	"tool":    func(args []string) { tool(args[0], args[1]) },
	"flood":   func(args []string) { flood(args[0]) },
	"rota":    func(args []string) { decode[Rota](args[0]).play() },
	"machine": machine,
	"list": func([]string) {
		longest := []string{"soak", "rolling"} // so they go first
		rest := slices.DeleteFunc(slices.Sorted(maps.Keys(plays)), func(name string) bool { return slices.Contains(longest, name) })
		fmt.Println(strings.Join(append(longest, rest...), " "))
	},
}

func main() {
	if len(os.Args) > 1 && parts[os.Args[1]] != nil {
		parts[os.Args[1]](os.Args[2:])
		return
	}
	if len(os.Args) != 5 || plays[os.Args[1]] == nil {
		log.Fatal("usage: audit PLAY SEED HARBORLINE OUT; use scripts/audit")
	}
	if links := run("ip", "-o", "link"); strings.Contains(links, "state UP") {
		log.Fatal("this changes the firewall, so it needs a network namespace of its own; use scripts/audit")
	}
	r := &Rig{Binary: os.Args[3], Dir: os.Args[4]}
	must(fmt.Sscan(os.Args[2], &r.seed))
	plays[os.Args[1]](r)
	r.Conclude()
}
