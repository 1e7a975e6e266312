package main

import (
	"time"

	"github.com/spf13/cobra"

	"github.com/harborline/harborline/internal/proving/record"
	"github.com/harborline/harborline/internal/relay"
	"github.com/harborline/harborline/internal/relay/server"
)

// forTests gives the relay the flags that are not in harborlined.
func forTests(cmd *cobra.Command, config *server.Config) {
	recordSeats(cmd, config)
	inScenario(cmd, config)
}

// recordSeats gives the relay --records, which is for the checker.
func recordSeats(cmd *cobra.Command, config *server.Config) {
	dir := cmd.Flags().String("records", "", "append admissions to relay-ID.jsonl in this `folder`")
	run := cmd.RunE
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if *dir != "" && config.Relay.ID != "" {
			log, err := record.Append(*dir, record.RelayFile(config.Relay.ID))
			if err != nil {
				return err
			}
			defer log.Close()
			config.Relay.Events = func(_ time.Duration, e relay.Event) { log.Seat(record.TrueTime(time.Now()), e) }
		}
		return run(cmd, args)
	}
}
