package main

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/harborline/harborline/internal/proving/browser"
	"github.com/harborline/harborline/internal/proving/demo"
	"github.com/harborline/harborline/internal/proving/party"
	"github.com/harborline/harborline/internal/proving/record"
)

func init() {
	cmd := &cobra.Command{
		Use:    "party",
		Short:  "Play one scripted party; lab and demo start one of these for each",
		Hidden: true,
		Args:   cobra.NoArgs,
	}
	var s party.Script
	f := cmd.Flags()
	f.StringVar(&s.URL, "url", "", "the coordinators, separated by commas")
	f.StringVar(&s.Token, "token", "", "the join token")
	f.StringVar(&s.Options.Region, "region", "", "where the party is")
	f.StringVar(&s.Options.Outbox, "state", "", "the `folder` for its outbox")
	f.BoolVar(&s.Options.ReceiveOnly, "receive-only", false, "capture nothing")
	f.BoolVar(&s.Encoder.KeyFramesOnly, "key-frames-only", false, "use an encoder that cannot choose its reference")
	f.DurationVar(&s.Encoder.Lag, "encoder-lag", 0, "how late the encoder follows its orders")
	f.StringSliceVar(&s.Options.Metered, "metered", nil, "the interfaces that are metered")
	f.DurationVar(&s.Duration, "duration", time.Minute, "how long it captures")
	f.DurationVar(&s.Linger, "linger", 30*time.Second, "how long it then tries to report")
	f.Uint64Var(&s.Seed, "seed", 1, "the scenario's seed")
	f.DurationVar(&s.Rig.Skew.Offset, "clock-offset", 0, "how wrong its clock is")
	f.Float64Var(&s.Rig.Skew.DriftPPM, "clock-drift-ppm", 0, "how fast its clock drifts")
	start := f.Int64("start-us", 0, "when it dials, in microseconds since the Unix epoch")
	controllerFlag(f, &s.Rig.Reactive)
	path := f.String("record", "", "the PARTY.jsonl `file` to append to")
	shape := f.String("shape", "", "a scenario `file` whose access link to model in this process, as the demo does")
	peer := f.String("peer-in", "", "be Chromium on its own WebRTC, and meet the other end in this `folder`")
	encoder := f.String("encoder-in", "", "send Chromium's encoding of the film in this `folder`")
	for _, name := range []string{"url", "token", "state", "start-us", "record"} {
		cmd.MarkFlagRequired(name)
	}
	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		s.Start = time.UnixMicro(*start)
		if *peer != "" {
			return browser.PlayPeer(cmd.Context(), *peer, !s.Options.ReceiveOnly, s.Start, s.Duration)
		}
		s.Vouch = !f.Changed("clock-offset") && !f.Changed("clock-drift-ppm")
		s.Options.KeyFramesOnly = s.Encoder.KeyFramesOnly
		if s.Log, s.Past, err = resumeRecord(*path); err != nil {
			return err
		}
		if *encoder != "" {
			if err = browser.PlayEncoder(cmd.Context(), *encoder, s); errors.Is(err, browser.ErrUnfair) {
				return err
			}
		} else if *shape == "" {
			err = party.Play(cmd.Context(), s)
		} else {
			err = demo.PlayShaped(cmd.Context(), s, *shape, filepath.Dir(*path))
		}
		if err = errors.Join(err, s.Log.Close()); err != nil {
			return failure{err}
		}
		return nil
	}
	root.AddCommand(cmd)
}

// resumeRecord opens a party's record, and returns what is in it already.
func resumeRecord(path string) (*record.Log, []record.Entry, error) {
	text, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, nil, err
	}
	past, err := record.Parse(path, text)
	if err != nil {
		return nil, nil, err
	}
	log, err := record.Append(filepath.Dir(path), strings.TrimSuffix(filepath.Base(path), ".jsonl"))
	return log, past, err
}
