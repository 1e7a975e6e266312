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
		Short: "Join a call, and write every party's pictures and sounds to a file",
		Long: "Record joins a call with a token that tells the others so. If that was made with --no-picture too, it leaves the four main places free. It stops when everybody has left, at Ctrl-C, and when its party is removed or the call is ended.\n" +
			"Unless all their tokens have the same \"since\", it goes on in FILE.2.mkv and so on when people come or go, and in the end exits with 3.\n" +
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
		if r.out == "-" {
			return errors.New("--out must name a file: a recording cannot go to standard output, since its start is rewritten as it grows")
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
	unused := true
	create := func() (recorder.Disk, error) {
		if unused {
			unused = false
			return file, nil
		}
		next, err := recorder.CreateAfter(r.out)
		if err == nil {
			r.say("Somebody came or went, and no token says that it is the same visit. Going on in %s.", next.Name())
		}
		return next, err
	}
	parts := recorder.Record(ctx, call, r.idle, create, r.say)
	parts[len(parts)-1].Complete(r.hangUp(call))
	if unused {
		file.Discard()
	}
	return r.conclude(parts)
}

// notOneVisit is the exit status when nothing is missing, but --out is not simply the visit that was to be recorded.
const notOneVisit = 3

// conclude says what the files lack, and closes them.
func (r recording) conclude(parts []recorder.Result) error {
	var faults, doubts []error
	var names []string
	for _, p := range parts {
		file, made := p.Disk.(recorder.File)
		for _, lost := range p.Lost {
			if made && len(parts) > 1 {
				lost = file.Name() + ": " + lost
			}
			r.say("%s.", lost)
		}
		if p.Length > 0 {
			names, faults, doubts = append(names, file.Name()), append(faults, r.check(p, file)), append(doubts, doubt(p, file.Name()))
			file.Close()
			continue
		}
		if made {
			file.Discard()
		}
		if faults = append(faults, p.Err); p.Err == nil && len(p.Omitted) > 0 {
			faults = append(faults, errors.New("nothing could be had of "+strings.Join(p.Omitted, ", ")))
		}
	}
	if len(names) > 1 {
		doubts = append(doubts, fmt.Errorf("the recording went on in %s, since another visit may have begun: to keep a visit in one file, give all its tokens the same \"since\"", strings.Join(names[1:], ", ")))
	}
	switch fault, unsure := errors.Join(faults...), errors.Join(doubts...); {
	case len(names) == 0:
		return cli.Failure(fmt.Errorf("there is no recording: %w (%s)", cmp.Or(fault, errors.New("nobody sent anything that can be recorded")), r.out))
	case fault != nil:
		return cli.Failure(errors.Join(fault, unsure))
	case unsure != nil:
		return cli.Exit(notOneVisit, unsure)
	}
	return nil
}

// check says what a finished file lacks, or that it is not where it should be.
func (r recording) check(p recorder.Result, file recorder.File) error {
	where, astray := file.Find()
	name, length := file.Name(), p.Length.Round(100*time.Millisecond)
	switch {
	case astray != nil:
		return astray
	case p.Err != nil:
		return fmt.Errorf("the recording was cut short: %w. %s has its first %v, and can be played", p.Err, where, length)
	case len(p.Omitted) > 0:
		return fmt.Errorf("%s has %v, but lacks some or all of %s", where, length, strings.Join(p.Omitted, ", "))
	case where != name:
		return fmt.Errorf("%s is no longer the recording: %s has its %v", name, where, length)
	}
	r.say("%s has %v. For one picture and one sound: harborline mix %[1]s FILM.mp4", name, length)
	return nil
}

// doubt says if a file has people whose tokens name another visit than the recorder's, or than each other's.
func doubt(p recorder.Result, name string) error {
	switch {
	case p.Early:
		return fmt.Errorf("%s is of a visit whose tokens have an earlier \"since\" than the recorder's", name)
	case len(p.Overran) > 0:
		return fmt.Errorf("%s may have two visits: the \"since\" of %s is earlier than the recorder's or another party's", name, strings.Join(p.Overran, ", "))
	case p.Late:
		return fmt.Errorf("%s is of a visit whose tokens have a later \"since\" than the recorder's", name)
	}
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
