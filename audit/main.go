// Command audit checks Harborline's promises from outside. It uses only the public SDK,
// the binary, the HTTP API and docs/protocol.md, and has its own record and checker.
// scripts/audit runs it, and docs/promises.md says what it holds to what.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"runtime"
	"runtime/pprof"
	"strings"
	"time"

	"github.com/harborline/harborline/audit/api"
	"github.com/harborline/harborline/audit/attack"
	"github.com/harborline/harborline/audit/caller"
	"github.com/harborline/harborline/audit/clerk"
	"github.com/harborline/harborline/audit/diary"
	"github.com/harborline/harborline/audit/outside"
	"github.com/harborline/harborline/audit/stage"
	"github.com/harborline/harborline/audit/verdict"
)

const usage = `usage: audit COMMAND [flags]

On one machine, by way of scripts/audit:  faults, walled, peak, attack, seats, rough, removals, soak
On separate machines:                     time, callers, clerk, note, conclude
Afterwards, on the gathered records:      check, or check-lab on those of browsers in the lab
`

var (
	binary     = flag.String("binary", "harborline", "the program to audit")
	out        = flag.String("out", "out/audit", "the folder of the record")
	keys       = flag.String("keys", ".harborline/keys", "the cluster's key folder")
	url        = flag.String("url", "", "the coordinators, separated by commas")
	timeAt     = flag.String("time", "", "the host:port at which the time command serves true time")
	name       = flag.String("name", "call", "callers: how the calls' names begin")
	slot       = flag.Int("slot", 0, "callers: which party of each call to play, from 0 to 3")
	lines      = flag.Int("lines", 6, "callers: how many calls at once")
	from       = flag.Duration("from", 0, "callers, clerk: when to begin, by the reference machine's uptime")
	length     = flag.Duration("length", 30*time.Minute, "callers, clerk, soak: for how long")
	callLength = flag.Duration("call-length", 30*time.Second, "callers: how long each call is")
	// The switches below are off so that a play keeps its workload. The plays that need -people give it. Give -sham to see whether a late stream
	// is the fault's doing (journal/bugs/audit-blamed-the-product.md), and -one-link for less room but no reordering
	// (journal/bugs/checkers-excuses.md). No gain was measured for any.
	people   = flag.Bool("people", false, "callers: mute, leave out video and send messages")
	seed     = flag.Uint64("seed", 1, "rough: draws the links and the parties' faults")
	sham     = flag.Bool("sham", false, "rough: write the relays' faults down, and never apply them")
	oneLink  = flag.Bool("one-link", false, "rough: give the party that has only TCP one link, and not one for each of its connections")
	services = flag.String("outside", "", "clerk: serve a bucket and take webhooks on this host:port, and conclude at the end")
	rate     = flag.Int("rate", 100, "clerk: reports a second")
)

func main() {
	log.SetFlags(0)
	if len(os.Args) < 2 {
		log.Fatal(usage)
	}
	flag.CommandLine.Parse(os.Args[2:])
	if err := run(os.Args[1]); err != nil {
		log.Fatal(err)
	}
}

func run(command string) error {
	if command == "time" {
		return diary.ServeTime(*timeAt)
	}
	if *timeAt != "" {
		diary.FollowTime(*timeAt, diary.Open(*out, "stage"))
	}
	clean, bad := stage.Options{Capacity: peakSeats}, stage.Options{Capacity: roughSeats, Rough: true, Sham: *sham, Seed: *seed}
	switch command {
	case "rough":
		return onStage(bad, rough)
	case "removals":
		return onStage(bad, removals)
	case "faults":
		return onStage(clean, faults)
	case "walled":
		return onStage(clean, walled)
	case "peak":
		return onStage(clean, peak)
	case "soak":
		return onStage(clean, func(s *stage.Stage, c *clerk.Clerk) { soak(s, c, *length) })
	case "attack":
		return onStage(clean, func(s *stage.Stage, c *clerk.Clerk) { attacks(s, c, attack.Run) })
	case "seats":
		return onStage(clean, func(s *stage.Stage, c *clerk.Clerk) { attacks(s, c, attack.Seats) })
	case "callers", "clerk", "conclude", "removed":
		return asClient(command)
	case "note": // such as `note fault kill east-0`, just before doing it
		diary.Open(*out, "stage").Add(diary.Line{Ev: flag.Arg(0), Began: diary.Now(), What: flag.Arg(1), Who: flag.Arg(2)})
		return nil
	case "check":
		return check(verdict.Check)
	case "check-lab":
		return check(verdict.CheckLab)
	}
	return fmt.Errorf("no command %q\n%s", command, usage)
}

func check(read func(dir string) (*verdict.Verdict, error)) error {
	v, err := read(*out)
	if err != nil {
		return err
	}
	if v.Print(os.Stdout); len(v.Broken) > 0 {
		return errors.New("the audit failed")
	}
	return nil
}

func onStage(o stage.Options, play func(*stage.Stage, *clerk.Clerk)) error {
	s, err := stage.Start(*binary, *out, o)
	if err != nil {
		return err
	}
	go diary.WatchStalls(s.Diary, "audit")
	c := clerk.New(s.Cluster, *out)
	play(s, c)
	c.Conclude()
	if s.Outside != nil {
		s.Outside.Conclude()
	}
	s.Stop()
	return check(verdict.Check)
}

func asClient(command string) error {
	cluster, err := api.Open(*binary, *keys, strings.Split(strings.ReplaceAll(*url, "https://", ""), ","))
	if err != nil {
		return err
	}
	switch command {
	case "callers":
		d, who := diary.Open(*out, "stage"), caller.Name(*slot)
		go diary.WatchStalls(d, who)
		gaugeSelf(d, "before", who)
		caller.Plan{Name: *name, Lines: *lines, From: *from, Until: *from + *length, Length: *callLength, People: *people}.Play(cluster, *out, *slot)
		time.Sleep(2 * time.Second) // for connections that are closing
		gaugeSelf(d, "after", who)
		pprof.Lookup("goroutine").WriteTo(os.Stdout, 1) // so that the log names any that are left
	case "clerk":
		c := clerk.New(cluster, *out)
		if *services != "" {
			defer outside.Start(*services, *out, *keys).Conclude()
			defer c.Conclude()
			defer time.Sleep(45 * time.Second) // for the last hang-ups, webhooks and files
		}
		diary.SleepUntil(context.Background(), *from)
		ctx, cancel := context.WithTimeout(context.Background(), *length)
		defer cancel()
		c.Work(ctx, *rate)
	case "removed":
		caller.Removals(cluster, *out, 12, *from)
	case "conclude":
		clerk.New(cluster, *out).Conclude()
	}
	return nil
}

// gaugeSelf records what the SDK holds in this process.
func gaugeSelf(d diary.Diary, label, who string) {
	var m runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&m)
	files, _ := os.ReadDir("/proc/self/fd")
	d.Add(diary.Line{Ev: "gauges", What: label, Who: fmt.Sprintf("sdk %s %s", *name, who), Gauges: map[string]float64{
		"goroutines": float64(runtime.NumGoroutine()), "heap goal": float64(m.NextGC), "files": float64(len(files)),
	}})
}
