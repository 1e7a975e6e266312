//go:build linux

package main

import (
	"bufio"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborline/harborline"
)

// An App is how one party's application behaves.
type App struct {
	URL, Token, Region, Outbox, Out string
	Run                             uint32  // names this stay in every payload
	Kbps                            float64 // the encoder's ceiling
	ReadEvery                       time.Duration
	KeysOnly, Voice, ReceiveOnly    bool
	Phone                           bool // it goes by the phones' facade
	Publishes, Wants                bool // tracks
	Files                           bool
	People                          bool // it sends no sound while it says that it is muted, and messages of up to two packets
	Limits                          harborline.Limits
}

func (a App) payload(size int) []byte {
	b := make([]byte, max(size, 16))
	for i := 0; i+8 <= len(b); i += 8 {
		binary.LittleEndian.PutUint64(b[i:], rand.Uint64())
	}
	binary.BigEndian.PutUint32(b, a.Run)
	return b
}

// frameHead reads both as 20 ms of Opus and as a VP8 picture of 320 by 240, so a recorder keeps what begins with it.
const frameHead = "\xf8\x00\x00\x9d\x01\x2a\x40\x01\xf0\x00"

func (a App) frame(size int) []byte {
	b := a.payload(size)
	return append([]byte(frameHead), b...)[:len(b)]
}

// party is one stay of one party. It obeys lines on standard input: "hangup MS", "close", "nap MS" and "send".
func party(spec string) {
	var a App
	check(json.Unmarshal([]byte(spec), &a))
	r, orders := open(a.Out), make(chan string, 8)
	go r.watchStalls()
	go func() {
		for in := bufio.NewScanner(os.Stdin); in.Scan(); {
			orders <- in.Text()
		}
	}()
	a.stay(r, orders)
}

func (a App) stay(r record, orders chan string) {
	r.put("join")
	bg := context.Background()
	call := a.join(harborline.Options{
		Region: a.Region, Outbox: a.Outbox, KeyFramesOnly: a.KeysOnly, ReceiveOnly: a.ReceiveOnly, IgnoreSystemTime: true,
	})
	var listeners, sources sync.WaitGroup
	var nap atomic.Int64
	var stopped, silent atomic.Bool
	go func() {
		soon, cancel := context.WithTimeout(bg, 5*time.Second)
		defer cancel()
		if err := call.Accepted(soon); err != nil && soon.Err() != nil {
			r.put("waiting", word(err))
		}
		if err := call.Accepted(bg); err != nil {
			r.put("unaccepted", word(err))
			orders <- "hangup 90000"
		} else {
			r.put("accepted")
		}
	}()
	listeners.Go(func() {
		for {
			time.Sleep(a.ReadEvery + time.Duration(nap.Swap(0)))
			asked := now()
			f, err := call.Read(bg)
			if err != nil {
				r.put("readend", word(err))
				return
			}
			back, run, ref := now(), uint32(0), int(f.Ref)
			if len(f.Data) >= len(frameHead)+4 {
				run = binary.BigEndian.Uint32(f.Data[len(frameHead):])
			}
			if f.Key || f.Kind == harborline.Audio {
				ref = -1
			}
			r.at(micros(f.At), "play", f.From, run, f.Stay, streamOf(f.Kind, f.Track), f.Number, f.Layer, ref, crc32.ChecksumIEEE(f.Data), bit(f.DecodeOnly), f.Path, back, f.Age.Microseconds(), len(f.Data), asked)
		}
	})
	listeners.Go(func() {
		for at, e := range call.Events() {
			t := micros(at)
			switch e := e.(type) {
			case harborline.Lost:
				r.at(t, "lost", e.From, e.Stay, streamOf(e.Kind, e.Track), e.Frame, e.Why)
			case harborline.Message:
				r.at(t, "message", e.From, binary.BigEndian.Uint32(e.Data), binary.BigEndian.Uint32(e.Data[4:]), crc32.ChecksumIEEE(e.Data))
			case harborline.Refused:
				r.at(t, "refused", e.Relay, e.RetryAfter.Milliseconds())
			case harborline.PathChange:
				r.at(t, "path", e.State, e.Path)
			case harborline.Peer:
				r.at(t, "peer", e.Party, bit(e.Left))
				if e.Recorder {
					r.at(t, "recorder", e.Party)
				}
			case harborline.FileOffer:
				listeners.Go(func() { takeFile(r, call.(*harborline.Call), e) })
			case harborline.Reach:
				r.at(t, "reach", e.Party, bit(e.Reachable))
			case harborline.StateChange:
				r.at(t, "state", e.Party, bit(e.Muted))
			case harborline.TrackChange:
				r.at(t, "track", e.Party, slices.Index(published, e.Track), bit(!e.Closed))
			case harborline.Settled:
				r.at(t, "settled", compact(e.Ledger))
			case harborline.Ended:
				r.at(t, "ended", e.Why)
				orders <- "hangup 90000"
			case harborline.Decision:
				r.at(t, "decision", e.To, e.Path, int(e.VideoKbps), int(100*e.RepairRatio), word(e.Why))
			case harborline.Forecast:
			default:
				r.at(t, "event", word(fmt.Sprintf("%T%+v", e, e)))
			}
		}
	})
	every := func(rate time.Duration, tick func(n int, t time.Time) error) {
		sources.Go(func() {
			ticks := time.Tick(time.Second / rate)
			for n := 0; ; n++ {
				if <-ticks; stopped.Load() {
					return
				}
				if tick(n, time.Now()) != nil {
					return
				}
			}
		})
	}
	if !a.ReceiveOnly {
		every(50, func(n int, t time.Time) error {
			if silent.Load() {
				r.at(micros(t), "cap", 0, n)
				return call.WriteAudio(t, nil)
			}
			return a.capture(r, call, 0, 0, n, t)
		})
	}
	if !a.ReceiveOnly && !a.Voice {
		every(30, func(n int, t time.Time) error { return a.capture(r, call, 1, 0, n, t) })
	}
	direct, hasTracks := call.(*harborline.Call)
	if a.Publishes && hasTracks && !a.ReceiveOnly {
		for stream := chest; stream <= wound; stream++ {
			every([]time.Duration{50, 30}[stream%2], a.publisher(r, direct, stream))
		}
	}
	if a.Limits != (harborline.Limits{}) {
		check(direct.SetLimits(a.Limits))
		defer func() { r.put("used", direct.Stats().SentBytes, direct.Stats().ReceivedBytes) }()
	}
	if a.Wants && hasTracks {
		every(5, a.chooser(r, direct))
	}
	if a.Files {
		every(2, a.offerer(r, direct))
		defer sources.Wait()
	}
	sent := uint32(0)
	every(2, func(n int, _ time.Time) error {
		if n%8 == 7 {
			muted := n%16 == 7
			r.put("setstate", bit(muted))
			silent.Store(muted && a.People)
			call.SetState(harborline.State{Muted: muted})
		}
		b, to := a.payload(20+n%4*(100+300*bit(a.People))), []string{"-"}
		copy(b[8:], frameHead)
		binary.BigEndian.PutUint32(b[4:], sent)
		for _, m := range call.Roster() {
			to = append(to, m.Party)
		}
		r.put("sending", sent, crc32.ChecksumIEEE(b), strings.Join(to, ","))
		if call.Send(b) == nil {
			r.put("sent", sent)
			sent++
		}
		return nil
	})

	var verb string
	var ms int64
	for verb != "hangup" && verb != "close" {
		if fmt.Sscan(<-orders, &verb, &ms); verb == "nap" {
			r.put("nap", ms)
			nap.Store(ms * 1e6)
		}
	}
	stopped.Store(true)
	r.put("stopping")
	if verb == "close" {
		call.Close()
		listeners.Wait()
		r.put("closed")
		return
	}
	time.Sleep(40 * time.Millisecond) // for the last ticks
	r.put("hangup", ms)
	ctx, cancel := context.WithTimeout(bg, time.Duration(ms)*time.Millisecond)
	defer cancel()
	report, err := call.Hangup(ctx)
	r.put("report", compact(report), word(err), bit(errors.Is(err, harborline.ErrUnacknowledged)))
	listeners.Wait()
	r.put("drops", compact(call.Drops()))
	r.put("done")
}
