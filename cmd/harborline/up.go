package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/harborline/harborline/cmd/internal/cli"
	"github.com/harborline/harborline/internal/coordinator/cellmap"
	"github.com/harborline/harborline/internal/ops/local"
)

func init() {
	cmd := &cobra.Command{
		Use:   "up",
		Short: "Run a cluster on this machine, and print two links that make a call",
		Long: "Run a cluster on loopback until interrupted, each node as its own process.\n" +
			"It makes its own keys. Run again in the same folder, it keeps them and its reports.",
		Example: "  harborline up --relays 5",
		Args:    cobra.NoArgs,
	}
	config := local.Config{Browsers: 100}
	cmd.Flags().StringVar(&config.Dir, "dir", ".harborline", "the `folder` for keys, data and logs")
	cmd.Flags().IntVar(&config.Port, "port", cli.DefaultPort, "the first node's port; the others follow it")
	cmd.Flags().StringVar(&config.Webhook, "webhook", "", "the `URL` to tell of joins, leaves and stored reports")
	cmd.Flags().IntVar(&config.Cells, "cells", 1, "how many cells of coordinators; a call such as c1@@2 is in cell 2, and one with no label in cell 0")
	relays := cmd.Flags().Int("relays", 3, "how many relays")
	capacity := cmd.Flags().Int("capacity", 100, "how many calls each relay takes")
	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		if *relays < 0 || *relays > 'z'-'a'+1 || *capacity < 0 {
			return errors.New("--relays must be from 0 to 26, and --capacity 0 or more")
		}
		if config.Cells < 1 || config.Cells > cellmap.MostCells {
			return fmt.Errorf("--cells must be from 1 to %d", cellmap.MostCells)
		}
		for i := range *relays {
			config.Relays = append(config.Relays, local.Relay{ID: string(rune('a' + i)), Region: "local", Capacity: *capacity})
		}
		if config.Binary, err = os.Executable(); err != nil {
			return err
		}
		cluster, err := local.Start(cmd.Context(), config)
		if err != nil {
			return err
		}
		out := cli.NewLog(cmd.OutOrStdout())
		defer out.Close()
		if err := errors.Join(servePage(cmd.Context(), cluster, cmd.ErrOrStderr()), describeCluster(out, cluster)); err != nil {
			return errors.Join(err, cluster.Stop())
		}
		for _, node := range cluster.Nodes() {
			go func() {
				// The others carry on, so that a node can be killed to see what happens.
				if err := node.Wait(); err != nil && cmd.Context().Err() == nil {
					fmt.Fprintln(cmd.ErrOrStderr(), err)
				}
			}()
		}
		<-cmd.Context().Done()
		if err := cluster.Stop(); err != nil {
			return cli.Failure(err)
		}
		fmt.Fprintln(out, "\nStopped.")
		return nil
	}
	root.AddCommand(cmd)
}

func describeCluster(w io.Writer, c *local.Cluster) error {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "NODE\tADDRESS\tPID\tLOG")
	for _, p := range c.Nodes() {
		fmt.Fprintf(table, "%s\t%s\t%d\t%s\n", p.Name, p.Addr, p.Pid(), p.Log)
	}
	table.Flush()
	if err := printLinks(w, c); err != nil {
		return err
	}
	var url, keys string
	if c.URL() != cli.LocalURL {
		url = " --url " + c.URL()
	}
	if c.KeysDir() != cli.DefaultKeys {
		keys = " --keys " + c.KeysDir()
	}
	fmt.Fprintf(w, `
For a call with no browser, run each of these in its own terminal:

  harborline call%[1]s $(harborline token%[2]s c1 tech)
  harborline call%[1]s $(harborline token%[2]s c1 clinic)

The fleet is at http://%[3]s/fleet, with a token from: harborline token%[2]s --operator
Ctrl-C stops the cluster.
`, url, keys, c.MetricsAddr)
	return nil
}
