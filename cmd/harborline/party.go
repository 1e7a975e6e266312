package main

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/harborline/harborline/cmd/internal/cli"
	"github.com/harborline/harborline/internal/proving/browser"
	"github.com/harborline/harborline/internal/proving/demo"
	"github.com/harborline/harborline/internal/proving/party"
	"github.com/harborline/harborline/internal/proving/record"
)

// partyFlags are what the command reads into a party.Script.
type partyFlags struct {
	party.Script
	startMicros                  int64
	record, shape, peer, encoder string
	plain                        browser.Peer
	browser, browserIn           string
	withheld                     []time.Duration
}

func init() {
	var s partyFlags
	cmd := &cobra.Command{
		Use:    "party",
		Short:  "Play one scripted party; lab and demo start one of these for each",
		Hidden: true,
		Args:   cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			s.Start, s.Options.KeyFramesOnly = time.UnixMicro(s.startMicros), s.Encoder.KeyFramesOnly
			s.Vouch = !cmd.Flags().Changed("clock-offset") && !cmd.Flags().Changed("clock-drift-ppm")
			s.Rig.Inbound = party.WithholdNews(s.Start, s.withheld)
			s.Options.IgnoreSystemTime = true // the scenario says what is known of the clock
			return s.run(cmd.Context())
		},
	}
	f := cmd.Flags()
	f.StringVar(&s.URL, "url", "", "the coordinators, separated by commas")
	f.StringVar(&s.Token, "token", "", "the join token")
	f.StringVar(&s.Options.Region, "region", "", "where the party is")
	f.StringVar(&s.Options.Outbox, "state", "", "the `folder` for its outbox")
	// The lab sets these from its scenario. The SDK's Options say what each gains, and why it is off.
	f.BoolVar(&s.Options.ReceiveOnly, "receive-only", false, "capture nothing")
	f.BoolVar(&s.Encoder.KeyFramesOnly, "key-frames-only", false, "use an encoder that cannot choose its reference")
	f.DurationVar(&s.Encoder.Lag, "encoder-lag", 0, "how late the encoder follows its orders")
	f.Func("media", "when it is muted or has no moving picture: a scenario's media as `JSON`, timed from its start", func(text string) error {
		return json.Unmarshal([]byte(text), &s.Encoder.Media)
	})
	f.Func("extras", "its limits, tracks, wants and files, as `JSON`", func(text string) error { return json.Unmarshal([]byte(text), &s.Extras) })
	f.StringSliceVar(&s.Options.Metered, "metered", nil, "the interfaces that are metered")
	f.StringSliceVar(&s.Options.LongLinks, "long-link", nil, "the interfaces that are satellite links")
	f.DurationVar(&s.Options.LongDelay, "long-delay", 0, "the least that either direction of those takes")
	f.DurationVar(&s.Duration, "duration", time.Minute, "how long it captures")
	f.DurationVar(&s.Linger, "linger", 30*time.Second, "how long it then tries to report")
	f.Uint64Var(&s.Seed, "seed", 1, "the scenario's seed")
	f.DurationVar(&s.Rig.Skew.Offset, "clock-offset", 0, "how wrong its clock is")
	f.Float64Var(&s.Rig.Skew.DriftPPM, "clock-drift-ppm", 0, "how fast its clock drifts")
	f.Int64Var(&s.startMicros, "start-us", 0, "when it dials, in microseconds since the Unix epoch")
	f.DurationSliceVar(&s.withheld, "withhold-news", nil, "pairs of `times` after its start, between which feedback is held")
	controllerFlag(f, &s.Rig.Controller)
	featuresFlag(f, &s.Rig.Features)
	f.StringVar(&s.record, "record", "", "the PARTY.jsonl `file` to append to")
	f.StringVar(&s.shape, "shape", "", "a scenario `file` whose access link to model in this process, as the demo does")
	f.StringVar(&s.peer, "peer-in", "", "be Chromium on its own WebRTC, and meet the other end in this `folder`")
	f.StringVar(&s.plain.Name, "peer", "", "that end's `name`")
	f.BoolVar(&s.plain.Offers, "peer-offers", false, "that end makes the offer")
	f.DurationVar(&s.plain.Delay, "peer-delay", 0, "the age that it holds frames to")
	f.StringVar(&s.encoder, "encoder-in", "", "send Chromium's encoding of the film in this `folder`")
	f.StringVar(&s.browser, "browser", "", "run in chromium or firefox, and call the coordinators' ports for browsers")
	f.StringVar(&s.browserIn, "browser-in", "", "the `folder` with that browser's page and film")
	for _, name := range []string{"url", "token", "state", "start-us", "record"} {
		cmd.MarkFlagRequired(name)
	}
	root.AddCommand(cmd)
}

func (s *partyFlags) run(ctx context.Context) (err error) {
	if s.peer != "" {
		s.plain.Sends = !s.Options.ReceiveOnly
		return s.plain.Play(ctx, s.peer, s.Start, s.Duration)
	}
	if s.browser != "" {
		return browser.Party{
			Browser: s.browser, URL: s.URL, Token: s.Token, Region: s.Options.Region,
			LongLink: len(s.Options.LongLinks) > 0, LongDelayMs: s.Options.LongDelay.Milliseconds(),
			Vouch: s.Vouch, ReceiveOnly: s.Options.ReceiveOnly, Start: s.Start, Duration: s.Duration, Linger: s.Linger,
		}.Play(ctx, s.browserIn, s.record)
	}
	if s.Log, s.Past, err = resumeRecord(s.record); err != nil {
		return err
	}
	switch {
	case s.encoder != "":
		if err = browser.PlayEncoder(ctx, s.encoder, s.Script); errors.Is(err, browser.ErrUnfair) {
			return err
		}
	case s.shape != "":
		err = demo.PlayShaped(ctx, s.Script, s.shape, filepath.Dir(s.record))
	default:
		err = party.Play(ctx, s.Script)
	}
	if err = errors.Join(err, s.Log.Close()); err != nil {
		return cli.Failure(err)
	}
	return nil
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
