package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/harborline/harborline/cmd/internal/cli"
	"github.com/harborline/harborline/internal/auth"
	"github.com/harborline/harborline/internal/client"
	"github.com/harborline/harborline/internal/ops/doctor"
)

func init() {
	cmd := &cobra.Command{
		Use:   "doctor",
		Short: "Test this machine's network against a cluster",
		Long: "Test the coordinators, UDP and TLS to the relays, NAT, round trip, loss and bandwidth, and say what they mean for a call.\n" +
			"It exits with 1 if no call could be made.\n" +
			"Give a user a token for a call that nobody will make: harborline token doctor anna",
		Example: "  harborline doctor\n  harborline doctor --url c0:7400,c1:7400,c2:7400 --region eu --token TOKEN",
		Args:    cobra.NoArgs,
	}
	url := cli.URLFlag(cmd.Flags(), new(string))
	token := cmd.Flags().String("token", "", "a join token (default: one made from --keys)")
	keys := cli.KeysFlag(cmd.Flags(), new(string))
	region := cmd.Flags().String("region", "", "where this machine is")
	asJSON := cmd.Flags().Bool("json", false, "print JSON")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		addrs, err := client.ParseURL(*url)
		if err == nil && *token == "" {
			*token, err = doctorToken(*keys)
		}
		if err != nil {
			return err
		}
		fmt.Fprint(cmd.ErrOrStderr(), "Testing, for 5 to 20 seconds.\n\n")
		findings, err := doctor.Examine(cmd.Context(), addrs, *token, *region)
		if err != nil {
			return err
		}
		return diagnose(cmd.OutOrStdout(), findings, *asJSON)
	}
	root.AddCommand(cmd)
}

func doctorToken(dir string) (string, error) {
	keys, err := auth.Load(dir, auth.Backend)
	if err != nil {
		return "", fmt.Errorf("%w, or give --token", err)
	}
	now := time.Now()
	return keys.JoinToken(fmt.Sprint("doctor-", now.UnixMilli()), "doctor", now, time.Hour)
}

func diagnose(w io.Writer, findings doctor.Findings, asJSON bool) error {
	verdict := findings.Explain()
	if asJSON {
		json.NewEncoder(w).Encode(struct {
			doctor.Findings
			doctor.Verdict
		}{findings, verdict})
	} else {
		findings.Print(w)
		fmt.Fprintln(w)
		for _, line := range verdict.Advice {
			fmt.Fprintln(w, "-", line)
		}
		if verdict.CanCall {
			fmt.Fprintln(w, "\nCalls can be made from here.")
		}
	}
	if !verdict.CanCall {
		return cli.Failure(errors.New("calls from here would not work"))
	}
	return nil
}
