// Command harborline runs, joins and tests Harborline calls. Each command has its own file.
package main

import (
	"github.com/spf13/cobra"

	"github.com/harborline/harborline/cmd/internal/cli"
	"github.com/harborline/harborline/cmd/internal/cluster"
)

// root and bench collect the commands, each of which adds itself in its own file.
var (
	root  = &cobra.Command{Use: "harborline", Long: "Video calls for bad networks. To see one, run: harborline demo"}
	bench = &cobra.Command{Use: "bench", Short: "Measure a part of the system on this machine"}
)

func main() {
	root.AddCommand(bench)
	root.AddCommand(cluster.Commands(forTests)...)
	cli.Main(root,
		cli.Chapter{Title: "Try it on this machine:", Commands: []string{"demo", "up"}},
		cli.Chapter{Title: "Make calls:", Commands: []string{"call", "doctor", "gateway", "mix", "record", "token", "web"}},
		cli.Chapter{Title: "Run a cluster, as harborlined does:", Commands: []string{"coordinator", "drain", "keys", "relay", "reports", "status"}},
		cli.Chapter{Title: "Test and measure:", Commands: []string{"bench", "check", "lab", "load", "sim", "sweep", "trace", "view"}},
	)
}
