package cluster

import (
	"fmt"
	"net/netip"

	"github.com/spf13/cobra"

	"github.com/harborline/harborline/cmd/internal/cli"
	"github.com/harborline/harborline/internal/auth"
	"github.com/harborline/harborline/internal/protocol/table"
	"github.com/harborline/harborline/internal/protocol/wire"
)

func keysCommand() *cobra.Command {
	keys := &cobra.Command{Use: "keys", Short: "Make and rotate a cluster's keys"}
	dir := cli.KeysFlag(keys.PersistentFlags(), new(string))
	var from string
	create := &cobra.Command{
		Use:   "new",
		Short: "Make the keys of a new cluster",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			generate := auth.Generate
			if from != "" {
				generate = func(dir string) error { return auth.GenerateFrom(from, dir) }
			}
			if err := generate(*dir); err != nil {
				return err
			}
			fmt.Fprintf(cmd.OutOrStdout(), "Give %[1]s/coordinator to the coordinators, %[1]s/backend to your application's server, and\n"+
				"%[1]s/operator to those who may read reports. Make each relay's folder with `harborline keys relay`.\n", *dir)
			return nil
		},
	}
	create.Flags().StringVar(&from, "from", "", "keep the CA of this key `folder` of release 008c406, so that its waiting reports can be filed")
	keys.AddCommand(create, enrolCommand(dir), &cobra.Command{
		Use:   "revoke RELAY",
		Short: "Bar a relay's id for good",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if err := auth.Revoke(*dir, args[0]); err != nil {
				return err
			}
			fmt.Fprintln(cmd.OutOrStdout(), "Give every coordinator the new revoked.txt. None needs a restart.")
			return nil
		},
	})
	keys.AddCommand(&cobra.Command{
		Use:   "inherit OLD-KEYS",
		Short: "Let devices that know only the replaced keys file their waiting reports",
		Long: "Let devices that know only the replaced keys file their waiting reports. Without this, each does so when it next dials with a new token.\n" +
			"It is safe after a theft: coordinators show the old certificate to those who ask, and trust nothing of the old keys.",
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if err := auth.Inherit(*dir, args[0]); err != nil {
				return err
			}
			fmt.Fprintln(cmd.OutOrStdout(), "Give every coordinator its folder and restart it.")
			return nil
		},
	})
	step := func(use, short string, edit func(string) (auth.Ring, error)) {
		keys.AddCommand(&cobra.Command{
			Use: use, Short: short, Args: cobra.NoArgs,
			RunE: func(cmd *cobra.Command, _ []string) error {
				ring, err := edit(*dir)
				if err != nil {
					return err
				}
				fmt.Fprintf(cmd.OutOrStdout(), "Generation %d signs, of %d accepted. Give every coordinator its folder and restart it. Then wait two minutes for the relays.\n",
					ring.CurrentID, len(ring.Generations))
				return nil
			},
		})
	}
	step("stage", "Rotation, step 1: add a fleet key that relays accept", auth.Stage)
	step("promote", "Rotation, step 2: issue tickets with the staged key", auth.Promote)
	step("retire", "Rotation, step 3: stop accepting the older keys", auth.Retire)
	return keys
}

func enrolCommand(dir *string) *cobra.Command {
	var g auth.Grant
	cmd := &cobra.Command{
		Use:   "relay ID",
		Short: "Make one relay's identity",
		Long:  "Make one relay's identity. It lasts a day, so start the relay within that. The relay then renews it by itself.",
		Args:  cobra.ExactArgs(1),
	}
	cmd.Flags().TextVar(&g.Addr, "advertise", netip.AddrPort{}, "the `ip:port` that parties use (required)")
	cmd.Flags().TextVar(&g.Addr6, "advertise6", netip.Addr{}, "an IPv6 `address` that they may use too, if --advertise is IPv4")
	cmd.Flags().StringVar(&g.Region, "region", "", "the region's `name`")
	cmd.Flags().IntVar(&g.Capacity, "capacity", defaultCapacity, "the most `calls` that it may declare")
	cmd.Flags().StringVar(&g.WebHost, "web-host", "", "the `name` that browsers may dial it by")
	cmd.MarkFlagRequired("advertise")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		g.ID = args[0]
		if g.ID == "" || max(len(g.ID), len(g.Region)) > wire.MaxName || !g.Addr.IsValid() {
			return fmt.Errorf("give an address, an id, and a region if any, of at most %d bytes", wire.MaxName)
		}
		if err := table.CheckAddr6(g.Addr, g.Addr6); err != nil {
			return fmt.Errorf("--advertise6: %w", err)
		}
		folder, err := auth.EnrolIn(*dir, g)
		if err == nil {
			fmt.Fprintf(cmd.OutOrStdout(), "Give %s to that relay alone, where it can write.\n", folder)
		}
		return err
	}
	return cmd
}
