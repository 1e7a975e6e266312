package lab

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/harborline/harborline/backend"
	"github.com/harborline/harborline/internal/proving/extras"
	"github.com/harborline/harborline/internal/proving/record"
	"github.com/harborline/harborline/internal/proving/scenario"
)

func (l *lab) describeParties() error {
	for _, p := range l.scenario.Parties {
		token, err := l.keys.Sign(backend.Claims{Call: p.Call, NoPicture: p.NoPicture}, p.ID, time.Now(), l.scenario.Duration+time.Hour)
		if err != nil {
			return err
		}
		n := l.nodes[p.ID]
		n.mayGiveUp, n.args = true, func() []string { return l.partyArgs(p, token, n.disk) }
	}
	return nil
}

func (l *lab) partyArgs(p scenario.Party, token, disk string) []string {
	stay := l.scenario.Stay(&p)
	args := []string{"party", "--url", l.partyURL(), "--token", token, "--region", p.Region,
		flag("start-us", l.start.Add(stay[0]).UnixMicro()), flag("duration", stay[1]-stay[0]),
		flag("linger", l.scenario.Duration+linger-stay[1]), flag("seed", l.scenario.Seed),
		flag("controller", l.Controller), "--record", l.recordPath(p.ID), "--state", disk}
	if l.Features != 0 {
		args = append(args, flag("features", l.Features))
	}
	if !p.Send {
		args = append(args, "--receive-only")
	}
	if p.Clock != nil {
		args = append(args, flag("clock-offset", p.Clock.Offset), flag("clock-drift-ppm", p.Clock.DriftPPM))
	}
	if !p.Media.IsZero() {
		windows, _ := json.Marshal(p.Media.Since(stay[0])) // lists of numbers cannot fail
		args = append(args, flag("media", string(windows)))
	}
	if l.scenario.HasExtras() {
		script, _ := json.Marshal(extras.ScriptOf(l.scenario, &p))
		args = append(args, flag("extras", string(script)))
	}
	if p.Encoder != (scenario.Encoder{}) {
		args = append(args, flag("encoder-lag", p.Encoder.Lag), flag("key-frames-only", p.Encoder.KeyFramesOnly))
	}
	for _, d := range l.scenario.FeedbackDelay {
		args = append(args, flag("withhold-news", d.During[0]-stay[0]), flag("withhold-news", d.During[1]+d.Max-stay[0]))
	}
	for i, network := range p.Networks {
		if network.Long() {
			args = append(args, flag("long-link", interfaceName(network.Name, i)), flag("long-delay", p.LongDelay()))
		}
		if network.Metered {
			args = append(args, flag("metered", interfaceName(network.Name, i)))
		}
	}
	return append(args, l.browserArgs(p)...)
}

func flag(name string, value any) string { return fmt.Sprintf("--%s=%v", name, value) }

// partySteps starts each party a little before it dials.
func (l *lab) partySteps() (steps []step) {
	for _, n := range l.parties {
		at := -l.warmUp()
		if p := l.scenario.Party(n.ID); p != nil {
			at += p.Join
		}
		steps = append(steps, step{at, n.start})
	}
	return steps
}

// relaysOf returns the relays that carry a party's video: those that it last
// chose, and those that its frames have just been played from.
func (l *lab) relaysOf(party string) (relays []*node) {
	const just = 100 * time.Millisecond
	since := time.Now().Add(-just).UnixMicro()
	var paths []string
	for _, d := range l.decisions(party) {
		paths = append(paths, d.Path)
	}
	sends := l.scenario.Party(party).SendsAt(time.Since(l.start))
	for _, receiver := range l.scenario.Parties {
		for at, play := range record.All[record.Play](l.recent(receiver.ID)) {
			// The video of a party that sends none is what it is shown.
			if its := play.From == party || !sends && receiver.ID == party; its && at >= since &&
				(play.Kind == "video" || !l.scenario.Party(play.From).Media.PictureAt(time.Since(l.start))) {
				paths = append(paths, play.Path)
			}
		}
	}
	for _, n := range l.relays {
		if slices.ContainsFunc(paths, func(path string) bool { return through(path, n.ID) }) {
			relays = append(relays, n)
		}
	}
	return relays
}

func through(path, relay string) bool {
	ids, relayed := strings.CutPrefix(path, "relay:")
	return relayed && slices.Contains(strings.Split(ids, "+"), relay)
}

// decisions returns a party's latest choice for each receiver.
func (l *lab) decisions(party string) map[string]record.Decision {
	latest := map[string]record.Decision{}
	for _, d := range record.All[record.Decision](l.recent(party)) {
		latest[d.To] = d
	}
	return latest
}

// recent returns the end of a party's record, or nothing if it has none yet.
func (l *lab) recent(party string) []record.Entry {
	const tail = 64 << 10 // over a second of a four-party call
	file, err := os.Open(l.recordPath(party))
	if err != nil {
		return nil
	}
	defer file.Close()
	_, _ = file.Seek(-tail, io.SeekEnd) // a shorter file is read whole
	text, _ := io.ReadAll(file)
	_, text, _ = bytes.Cut(text, []byte("\n"))
	entries, _ := record.Parse(file.Name(), text)
	return entries
}

// rebind moves the networks that a party sends on, or all of them if it has chosen none.
func (l *lab) rebind(n *node) error {
	active := map[string]bool{}
	for _, d := range l.decisions(n.ID) {
		if n.ports[d.Network] != nil {
			active[d.Network] = true
		}
	}
	for name, port := range n.ports {
		if active[name] || len(active) == 0 {
			if err := port.Rebind(); err != nil {
				return err
			}
		}
	}
	return nil
}
