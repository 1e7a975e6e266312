package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/harborline/harborline"
	"github.com/harborline/harborline/cmd/internal/cli"
	"github.com/harborline/harborline/internal/auth"
	"github.com/harborline/harborline/internal/recorder"
	"github.com/harborline/harborline/internal/sys/durable"
)

// A recording is what the record command was asked for.
type recording struct {
	url, token, out string
	options         harborline.Options
	idle            time.Duration
	say             func(format string, args ...any)
}

func init() {
	cmd := &cobra.Command{
		Use:   "record --out FILE.mkv [TOKEN]",
		Short: "Join a call, and write every party's pictures and sounds to one file",
		Long: "Record takes one of a call's four places, with a token that tells the others so. Ctrl-C stops it, as does removing its party or ending the call.\n" +
			"The token may be in HARBORLINE_TOKEN instead, and an end-to-end secret in HARBORLINE_SECRET.",
		Example: "  harborline record --out c1.mkv $(harborline token --recorder c1 recorder)\n  harborline mix c1.mkv c1.mp4",
		Args:    cobra.MaximumNArgs(1),
	}
	r := recording{options: harborline.Options{ReceiveOnly: true}}
	cli.URLFlag(cmd.Flags(), &r.url)
	optionFlags(cmd.Flags(), &r.options)
	cmd.Flags().StringVar(&r.out, "out", "", "the Matroska `file` to write, which must not exist (required)")
	cmd.Flags().DurationVar(&r.idle, "idle", 10*time.Minute, "stop when nobody else has been in the call for this long")
	cmd.MarkFlagRequired("out")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		const advice = "`harborline token --recorder CALL PARTY` makes one"
		if r.token = append(args, os.Getenv("HARBORLINE_TOKEN"))[0]; r.token == "" {
			return errors.New("give a token; " + advice)
		}
		if claims, err := auth.Peek(r.token); err != nil {
			return err
		} else if !claims.Profile.Recorder {
			return errors.New("the token must be a recorder's, so that the others are told; " + advice)
		}
		if r.idle <= 0 {
			return errors.New("--idle must be positive")
		}
		r.options.Secret, r.say = []byte(os.Getenv("HARBORLINE_SECRET")), log.New(cmd.OutOrStdout(), "", log.Ltime).Printf
		return r.run(cmd.Context())
	}
	root.AddCommand(cmd)
}

func (r recording) run(ctx context.Context) error {
	file, err := os.OpenFile(r.out, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if errors.Is(err, os.ErrExist) {
		return fmt.Errorf("%s exists, and a recording is never overwritten", r.out)
	} else if err != nil {
		return err
	}
	var result recorder.Result
	defer func() {
		if file.Close(); result.Length == 0 {
			os.Remove(r.out)
		}
	}()
	if err := durable.SyncDir(filepath.Dir(r.out)); err != nil {
		return err
	}
	call, err := r.join(ctx)
	if err != nil {
		return err
	}
	defer r.hangUp(call)
	r.say("Recording call %s to %s. Ctrl-C stops.", call.ID(), r.out)
	result, err = recorder.Record(ctx, call, file, r.idle, r.say)
	for _, lost := range result.Lost {
		r.say("%s.", lost)
	}
	length := result.Length.Round(100 * time.Millisecond)
	switch {
	case result.Length == 0:
		return cli.Failure(fmt.Errorf("there is no recording: %w", cmp.Or(err, errors.New("nobody sent anything that can be recorded"))))
	case err != nil:
		return cli.Failure(fmt.Errorf("the recording was cut short: %w. %s has its first %v, and can be played", err, r.out, length))
	case len(result.Omitted) > 0:
		return cli.Failure(fmt.Errorf("%s has %v, but lacks some or all of %s", r.out, length, strings.Join(result.Omitted, ", ")))
	}
	r.say("%s has %v. For one picture and one sound: harborline mix %[1]s FILM.mp4", r.out, length)
	return nil
}

// join waits to be let in, for as long as it would wait for company, and at least a minute.
func (r recording) join(ctx context.Context) (*harborline.Call, error) {
	call, err := harborline.Join(ctx, r.url, r.token, r.options)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, max(r.idle, time.Minute))
	defer cancel()
	defer time.AfterFunc(lonelyAfter, func() { r.say("Still trying to join; is the cluster up, and is there a place in the call?") }).Stop()
	if err := call.Accepted(ctx); err != nil {
		call.Close()
		return nil, fmt.Errorf("there is no recording: %w", err)
	}
	return call, nil
}

func (r recording) hangUp(call *harborline.Call) {
	defer call.Close()
	ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
	defer cancel()
	go func() {
		for err := error(nil); err == nil; _, err = call.Read(ctx) {
		}
	}()
	if _, err := call.Hangup(ctx); err != nil {
		r.say("The recorder's report is not stored: %v", err)
	}
}
