//go:build linux

package main

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/harborline/harborline"
)

// outcome is the record's word for how a file ended.
func outcome(err error) string {
	for name, known := range map[string]error{
		"whole": nil, "refused": harborline.ErrFileRefused, "cancelled": harborline.ErrFileCancelled, "left": harborline.ErrFilePartyLeft,
	} {
		if errors.Is(err, known) {
			return name
		}
	}
	return word(err)
}

// offerer returns a tick that sends one file to someone, and waits for its end. A file's type says what is to be done to it.
func (a App) offerer(r record, call *harborline.Call) func(int, time.Time) error {
	draw := rand.New(rand.NewPCG(uint64(a.Run), 99))
	return func(n int, _ time.Time) error {
		roster := call.Roster()
		if len(roster) == 0 {
			return nil
		}
		to, size := pick(draw, roster...).Party, pick(draw, 0, 1, 64, 65, 1500, 30_000, 30_001, 100_000, 250_000, 1<<20+draw.IntN(3)*999)
		data, fate := a.payload(size)[:size], pick(draw, "plain", "plain", "hurry", "hurry", "dawdle", "refuse", "drop", "withdraw")
		name := fmt.Sprintf("%d-%d", a.Run, n)
		r.put("offer", name, to, size, fmt.Sprintf("%x", sha256.Sum256(data)), fate)
		out, err := call.OfferFile(to, harborline.FileInfo{Name: name, Type: fate, Size: int64(size)})
		if err == nil {
			if out.Hurry(fate == "hurry"); fate == "withdraw" {
				time.AfterFunc(time.Duration(draw.IntN(600))*time.Millisecond, out.Cancel)
			}
			err = out.Send(context.Background(), bytes.NewReader(data))
		}
		r.put("offered", name, outcome(err))
		return nil
	}
}

// takeFile does what the offer's type says, and records all that it read.
func takeFile(r record, call *harborline.Call, offer harborline.FileOffer) {
	r.put("take", offer.Name, offer.From, offer.Size)
	sum, size := sha256.New(), int64(0)
	err := func() error {
		if offer.Type == "refuse" {
			call.RefuseFile(offer.ID)
			return harborline.ErrFileRefused
		}
		in, err := call.AcceptFile(offer.ID)
		if err != nil {
			return errors.New("withdrawn")
		}
		defer in.Close()
		switch offer.Type {
		case "dawdle":
			sleep(3)
		case "drop":
			time.AfterFunc(200*time.Millisecond, func() { in.Close() })
		}
		size, err = io.Copy(sum, in)
		return err
	}()
	r.put("taken", offer.Name, outcome(err), size, fmt.Sprintf("%x", sum.Sum(nil)))
}

// files has parties send files to each other, and recorders record them, while relays and coordinators fail, links go dark, and all of them sleep and crash.
func files(r *Rig) {
	r.Start(4, 50)
	r.Work(5)
	var calls [][]*Party
	began := time.Now() // which keeps a party that restarts in the same recording
	for i, kinds := range [][]string{of("clean", "lossy"), of("lossy", "clean", "tcp"), of("clean", "lossy"), of("direct", "direct")} {
		devices := r.devices(kinds...)
		for _, d := range devices {
			d.Files, d.Kbps, d.Since = true, 250, began
		}
		calls = append(calls, dial(fmt.Sprint("call", i), devices))
	}
	steady, group, restarting, sleeping := calls[0], calls[1], calls[2], calls[3]
	sleep(5)
	unlucky, spared := r.Record(steady[0].Call, began), r.Record(restarting[0].Call, began)
	sleep(6)
	r.harmRelays(1)
	for i, seconds := range []float64{4, 22} {
		leader, _, _ := r.Leader()
		mendLeader, old := r.Hit("kill", leader), restarting[i]
		old.Kill()
		restarting[i] = old.Device.Dial(old.Call, old.Who)
		mendDark := group[i].Spoil(dark, dark)
		r.HitFor(seconds, "pause", sleeping[i].Node, unlucky)
		mendDark()
		mendLeader()
		sleep(12)
	}
	r.Hit("kill", unlucky)
	next := r.Record(steady[0].Call, began)
	group[1].Hangup()
	sleep(20)
	r.Hit("term", next)
	hangUp(slices.Concat(calls...)...)
	wait(restarting...)
	r.Hit("term", spared)
	r.ReadRecordings(unlucky, spared, next)
}
