//go:build linux

package main

import (
	"context"
	"encoding/json"
	"fmt"
	"iter"
	"time"

	"github.com/harborline/harborline"
	"github.com/harborline/harborline/clients/phone"
)

// An sdk is what a party uses of a call.
type sdk interface {
	Accepted(context.Context) error
	Read(context.Context) (harborline.Frame, error)
	Events() iter.Seq2[time.Time, harborline.Event]
	Orders() []harborline.Order
	WriteAudio(time.Time, []byte) error
	WriteVideo(time.Time, ...harborline.Encoding) error
	SetState(harborline.State)
	Roster() []harborline.Member
	Send([]byte) error
	Hangup(context.Context) (harborline.Report, error)
	Close()
	Drops() map[string]int
}

func (a App) join(o harborline.Options) sdk {
	if a.Phone {
		return facade{must(phone.Join(a.URL, a.Token, compact(o), nil))}
	}
	return must(harborline.Join(context.Background(), a.URL, a.Token, o))
}

// A facade does all of that by way of the phones' types, so that the same record is kept of them.
type facade struct{ *phone.Call }

// phoneZero is when the phones' clock read 0.
var phoneZero = func() (zero time.Time) {
	for took := time.Hour; took > 20*time.Microsecond; {
		t := time.Now()
		zero, took = t.Add(-time.Duration(phone.Now())*time.Microsecond), time.Since(t)
	}
	return zero
}()

func fromPhone(micros int64) time.Time {
	return phoneZero.Add(time.Duration(micros) * time.Microsecond)
}
func toPhone(t time.Time) int64 { return t.Sub(phoneZero).Microseconds() }

func decode[T any](text string) (v T) {
	check(json.Unmarshal([]byte(text), &v))
	return v
}

func (f facade) Accepted(context.Context) error { return f.Call.Accepted(-1) }
func (f facade) SetState(s harborline.State)    { f.Call.SetState(s.Muted, s.CameraOff, s.Screen) }
func (f facade) Roster() []harborline.Member    { return decode[[]harborline.Member](f.Call.Roster()) }
func (f facade) Drops() map[string]int          { return decode[map[string]int](f.Call.Drops()) }

func (f facade) Read(context.Context) (harborline.Frame, error) {
	p, err := f.Call.Read(-1)
	if err != nil {
		return harborline.Frame{}, err
	}
	kind := harborline.Audio
	if p.Video {
		kind = harborline.Video
	}
	return harborline.Frame{
		From: p.From, Kind: kind, Stay: int(p.Stay), Number: uint32(p.Number), Path: p.Path, DecodeOnly: p.DecodeOnly,
		Encoding: harborline.Encoding{Layer: int(p.Layer), Key: p.Key, Ref: uint32(p.Ref), Data: p.Data},
		At:       fromPhone(p.At), Age: time.Duration(p.Age) * time.Microsecond,
	}, nil
}

func eventOf[T harborline.Event](text string) harborline.Event { return decode[T](text) }

// recorded are the events that check.py reads.
var recorded = map[string]func(string) harborline.Event{
	"Lost": eventOf[harborline.Lost], "Message": eventOf[harborline.Message], "Refused": eventOf[harborline.Refused], "Peer": eventOf[harborline.Peer],
	"StateChange": eventOf[harborline.StateChange], "Settled": eventOf[harborline.Settled], "Ended": eventOf[harborline.Ended], "Reported": eventOf[harborline.Reported],
}

func (f facade) Events() iter.Seq2[time.Time, harborline.Event] {
	return func(yield func(time.Time, harborline.Event) bool) {
		for text, err := f.NextEvent(-1); err == nil; text, err = f.NextEvent(-1) {
			e := decode[struct {
				Type  string
				At    int64
				Event json.RawMessage
			}](text)
			if read := recorded[e.Type]; read != nil && !yield(fromPhone(e.At), read(string(e.Event))) {
				return
			}
		}
	}
}

func (f facade) Orders() (all []harborline.Order) {
	orders := f.Call.Orders()
	for i := range orders.Count() {
		o := orders.Get(i)
		all = append(all, harborline.Order{Layer: int(o.Layer), Kbps: o.Kbps, Key: o.Key, Ref: uint32(o.Ref)})
	}
	return all
}

func (f facade) WriteAudio(t time.Time, data []byte) error {
	return f.Call.WriteAudio(toPhone(t), data)
}

func (f facade) WriteVideo(t time.Time, layers ...harborline.Encoding) error {
	p := phone.NewPicture()
	for _, l := range layers {
		p.Add(int32(l.Layer), l.Key, int64(l.Ref), l.Data)
	}
	return f.Call.WriteVideo(toPhone(t), p)
}

func (f facade) Hangup(ctx context.Context) (r harborline.Report, err error) {
	limit, _ := ctx.Deadline()
	if _, err = f.Call.Hangup(int32(max(time.Until(limit).Milliseconds(), 1))); phone.CodeOf(err) == phone.CodeUnacknowledged {
		err = fmt.Errorf("%w: %w", harborline.ErrUnacknowledged, err)
	}
	json.Unmarshal([]byte(f.Report()), &r)
	return r, err
}

// phones has applications that use the phones' facade sleep, crash, lose their link and read slowly, while relays fail.
func phones(r *Rig) {
	r.Start(4, 50)
	r.Work(10)
	var all, first []*Party
	for i, kinds := range [][]string{of("clean", "clean"), of("lossy", "tcp"), of("direct", "direct"), of("keys", "slow", "lossy")} {
		devices := r.devices(kinds...)
		devices[0].Phone, devices[1].Phone = true, i%2 == 1
		parties := dial(fmt.Sprint("call", i), devices)
		all, first = append(all, parties...), append(first, parties[0])
	}
	sleep(6)
	r.harmRelays(1)
	for _, seconds := range []float64{0.5, 12} {
		r.HitFor(seconds, "pause", first[0].Node, first[1].Node, first[2].Node, first[3].Node)
		sleep(7)
	}
	undo := first[0].Spoil(dark, dark)
	first[1].Tell("nap", 3000)
	first[2].Kill()
	all = append(all, first[2].Device.Dial(first[2].Call, first[2].Who))
	sleep(4)
	undo()
	sleep(9)
	hangUp(all...)
}
