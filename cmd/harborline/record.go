package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/harborline/harborline"
	"github.com/harborline/harborline/cmd/internal/cli"
	"github.com/harborline/harborline/internal/auth"
	"github.com/harborline/harborline/internal/recorder"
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
		Long: "Record takes one of a call's four places, with a token that tells the others so. It stops when everybody has left, at Ctrl-C, and when its party is removed or the call is ended.\n" +
			"The token may be in HARBORLINE_TOKEN instead, and an end-to-end secret in HARBORLINE_SECRET.",
		Example: "  harborline record --out c1.mkv $(harborline token --recorder c1 recorder)\n  harborline mix c1.mkv c1.mp4",
		Args:    cobra.MaximumNArgs(1),
	}
	var r recording
	cli.URLFlag(cmd.Flags(), &r.url)
	optionFlags(cmd.Flags(), &r.options)
	cmd.Flags().StringVar(&r.out, "out", "", "the Matroska `file` to write, which must not exist (required)")
	cmd.Flags().DurationVar(&r.idle, "idle", 10*time.Minute, "stop when nobody has come, or nobody can be reached, for this long")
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
		log := cli.NewLog(cmd.OutOrStdout())
		defer log.Close()
		r.options.Secret = []byte(os.Getenv("HARBORLINE_SECRET"))
		r.say = func(format string, args ...any) {
			fmt.Fprintln(log, time.Now().Format(time.TimeOnly), fmt.Sprintf(format, args...))
		}
		return r.run(cmd.Context())
	}
	root.AddCommand(cmd)
}

func (r recording) run(ctx context.Context) error {
	file, err := recorder.Create(r.out)
	if err != nil {
		return err
	}
	defer file.Close()
	call, err := r.join(ctx)
	if err != nil {
		file.Discard()
		return err
	}
	r.say("Recording call %s to %s. Ctrl-C stops.", call.ID(), r.out)
	parts := r.record(ctx, recorder.Begin(call, r.idle, r.say), file)
	parts[len(parts)-1].Complete(r.hangUp(call))
	var faults []error
	for i, p := range parts {
		if faults = append(faults, r.check(p)); i > 0 {
			faults = append(faults, fmt.Errorf("the recording went on in %s, since the next visit may have begun: give a visit's tokens one \"since\"", p.file.Name()))
		}
		p.file.Close()
	}
	if err := errors.Join(faults...); err != nil {
		return cli.Failure(err)
	}
	return nil
}

// A part is one file of a recording, and how it ended.
type part struct {
	recorder.Result
	file recorder.File
	err  error
}

// record fills a file, and another whenever the next visit may have begun.
func (r recording) record(ctx context.Context, recording recorder.Recording, file recorder.File) (parts []part) {
	for {
		p := part{file: file}
		if p.Result, p.err = recording.Record(ctx, file); p.err == nil && p.Continued {
			file, p.err = recorder.CreateAfter(r.out)
		}
		for _, lost := range p.Lost {
			r.say("%s.", lost)
		}
		if parts = append(parts, p); p.err != nil || !p.Continued {
			return parts
		}
		r.say("%s is finished. Going on in %s.", p.file.Name(), file.Name())
	}
}

// check says what is wrong with a finished file, if anything.
func (r recording) check(p part) error {
	omitted, name := strings.Join(p.Omitted, ", "), p.file.Name()
	if p.Length == 0 {
		if p.file.Discard(); p.err == nil && omitted != "" {
			p.err = errors.New("nothing could be had of " + omitted)
		}
		return fmt.Errorf("there is no recording: %w (%s)", cmp.Or(p.err, errors.New("nobody sent anything that can be recorded")), name)
	}
	where, astray := p.file.Find()
	length := p.Length.Round(100 * time.Millisecond)
	switch {
	case astray != nil:
		return astray
	case p.err != nil:
		return fmt.Errorf("the recording was cut short: %w. %s has its first %v, and can be played", p.err, where, length)
	case p.Early:
		return fmt.Errorf("%s has %v, but of a visit whose tokens have an earlier \"since\" than the recorder's", where, length)
	case omitted != "":
		return fmt.Errorf("%s has %v, but lacks some or all of %s", where, length, omitted)
	case len(p.Overran) > 0:
		return fmt.Errorf("%s has %v, but may have two visits: the \"since\" of %s is earlier than the recorder's or another party's", where, length, strings.Join(p.Overran, ", "))
	case p.Late:
		return fmt.Errorf("%s has %v, but of a visit whose tokens have a later \"since\" than the recorder's", where, length)
	case where != name:
		return fmt.Errorf("%s is no longer the recording: %s has its %v", name, where, length)
	}
	r.say("%s has %v. For one picture and one sound: harborline mix %[1]s FILM.mp4", name, length)
	return nil
}

// join waits to be let in, for as long as it would wait for company, and at least a minute.
func (r recording) join(ctx context.Context) (recorder.Call, error) {
	call, err := recorder.Join(ctx, r.url, r.token, r.options)
	if err != nil {
		return call, err
	}
	ctx, cancel := context.WithTimeout(ctx, max(r.idle, time.Minute))
	defer cancel()
	defer time.AfterFunc(lonelyAfter, func() { r.say("Still trying to join; is the cluster up, and is there a place in the call?") }).Stop()
	if err := call.Accepted(ctx); err != nil {
		call.Close()
		return call, fmt.Errorf("there is no recording: %w", err)
	}
	return call, nil
}

func (r recording) hangUp(call recorder.Call) harborline.Report {
	defer call.Close()
	ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
	defer cancel()
	go func() {
		for err := error(nil); err == nil; _, err = call.Read(ctx) {
		}
	}()
	report, err := call.Hangup(ctx)
	if err != nil {
		r.say("The recorder's report is not stored: %v", err)
	}
	return report
}
