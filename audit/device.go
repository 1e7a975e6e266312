//go:build linux

package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"github.com/harborline/harborline/backend"
)

// A Device is a host with an outbox, from which stays are dialled.
type Device struct {
	*Host
	App
	Kind string        // a word for the checker to sort its streams by
	Life time.Duration // of its tokens
	// Since, unless zero, is the tokens' claim of that name.
	Since time.Time
	rig   *Rig
}

// Device makes one behind a link.
func (r *Rig) Device(kind string, w Weather) *Device {
	d := &Device{Host: r.host(2, w), Kind: kind, Life: time.Hour, rig: r}
	d.App = App{URL: r.URL(), Region: "east", Kbps: 600, Outbox: filepath.Join(r.Dir, "outboxes", d.Addr)}
	if os.Getenv("TRACKS") != "" {
		d.Publishes, d.Wants = r.made.Add(1)%3 == 1, true
	}
	return d
}

// AllowDirect lets it reach other parties without a relay.
func (d *Device) AllowDirect() *Device {
	run("nft", "add element ip outside direct { "+d.Addr+" }")
	return d
}

// A Party is one stay.
type Party struct {
	*Node
	Device    *Device
	Call, Who string
}

// Dial starts a stay, with a new token unless the device has one.
func (d *Device) Dial(call, who string) *Party {
	r := d.rig
	name, a := d.enrol(call, who, r.runs.Add(1))
	p := &Party{r.launch(d.Host, name, os.Args[0]+strings.Repeat("-dated", bit(r.Dated)), "party", compact(a)), d, call, who}
	r.parties.Go(p.Wait)
	return p
}

// enrol puts a stay in the record, and returns its name and its application.
func (d *Device) enrol(call, who string, run uint32) (string, App) {
	r, a := d.rig, d.App
	a.Run = run
	if claims := (backend.Claims{Call: call}); a.Token == "" {
		if claims.Subject = who; !d.Since.IsZero() {
			claims.Since = jwt.NewNumericDate(d.Since)
		}
		a.Token = must(r.signer.Sign(claims, time.Now(), d.Life))
	}
	name := fmt.Sprintf("%s.%s.%d", call, who, a.Run)
	a.Out = filepath.Join(r.Dir, "parties", name)
	r.calls.Store(call, true)
	r.log.put("dial", name, d.Kind, d.Addr, a.ReadEvery.Microseconds())
	return name, a
}

// Tell gives the application an order.
func (p *Party) Tell(words ...any) { fmt.Fprintln(p.in, words...) }

// Hangup gives Hangup 90 s, and does not wait.
func (p *Party) Hangup() { p.Tell("hangup", 90000) }

// Wait returns when the process has ended.
func (p *Party) Wait() { <-p.done }

// Kill is a crash.
func (p *Party) Kill() {
	p.rig.Hit("kill", p.Node)
	p.Wait()
}

// Expect tells the checker that this stay may rightly be ended for one of these reasons.
func (p *Party) Expect(why ...string) *Party {
	p.rig.log.put("expect", p.Name, strings.Join(why, ","))
	return p
}

// Spoil gives a party's link too little room for a picture, and returns what restores it.
func (p *Party) Spoil(up, down Weather) (undo func()) {
	wasUp, wasDown := *p.up.Load(), *p.down.Load()
	p.Set(up, down)
	p.rig.log.put("fault", p.Name, "link", now())
	return func() {
		p.Set(wasUp, wasDown)
		p.rig.log.put("mended", p.Name, "link")
	}
}
