package server

import (
	"bytes"
	"io"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/protocol/wire"
	"github.com/harborline/harborline/internal/proving/need"
	"github.com/harborline/harborline/internal/relay"
	"github.com/harborline/harborline/internal/relay/datapath"
	"github.com/harborline/harborline/internal/sys/poll"
)

// stalePump returns one that does not run, for a relay's plane but with a clock of its own, and that has been behind for too long.
func stalePump(r *rig) *pump {
	plane := &datapath.Plane{Relay: r.server.relay, Clock: r.server.clock.at, Natives: r.server.plane.Natives, Streams: r.server.toStream}
	p := &pump{server: r.server, intake: datapath.NewStreamIntake(plane)}
	for _, ahead := range []time.Duration{0, 2 * datapath.OverloadAfter} {
		p.now = p.intake.Begin(time.Now().Add(ahead), 2*datapath.Late, true)
	}
	return p
}

func TestAPumpThatStaysBehindShedsThePicturesThatItReads(t *testing.T) {
	r := loopbackRig(t)
	a, b := r.caller(1, 0, 1).dial("tcp", r.addr).join(), r.seated(1, 1)
	p, from := stalePump(r), relay.Peer{Addr: a.conn.LocalAddr().(*net.TCPAddr).AddrPort(), TLS: true}
	for _, test := range []struct {
		kind wire.Type
		size int
		kept bool
	}{{wire.Media, 1000, false}, {wire.Media, 120, true}, {wire.Feedback, 1000, true}} {
		if kept := p.intake.Take(from, a.packet(test.kind, test.size, b.lane.Mask())); kept != test.kept {
			t.Errorf("%+v: kept is %v", test, kept)
		}
	}
}

func TestAPumpThatStaysBehindWritesSoundButNoLatePictures(t *testing.T) {
	p := stalePump(loopbackRig(t))
	var written bytes.Buffer
	l := &lane{first: new(poll.Socket), queue: newBacklog(func() {})}
	l.strands = []*strand{{lane: l, socket: l.first, out: &written}}
	media := func(size int) []byte { return append([]byte{byte(wire.Media)}, make([]byte, size-1)...) }
	p.now += time.Hour // so that none is too old for any lane, however slowly this runs
	l.queue.push(p.now-2*datapath.Late, media(1000))
	l.queue.push(p.now-2*datapath.Late, media(120))
	l.queue.push(p.now, media(900))
	p.write(l)
	var sizes []int
	in := wire.NewStream(&written)
	for packet, err := in.Next(); err != io.EOF; packet, err = in.Next() {
		sizes = append(sizes, len(packet))
	}
	if !slices.Equal(sizes, []int{120, 900}) {
		t.Errorf("it wrote packets of %v", sizes)
	}
}

func TestAPumpThatStaysBehindWritesMarkedSoundOfAnySize(t *testing.T) {
	need.Fix(t, "PU1")
	r := loopbackRig(t)
	a, b := r.seated(1, 0), r.caller(1, wire.NewLane(1, 0), 1).dial("tcp", r.addr).join()
	p := stalePump(r)
	var written bytes.Buffer
	l := &lane{first: new(poll.Socket), queue: newBacklog(func() {})}
	l.strands = []*strand{{lane: l, socket: l.first, out: &written}}
	p.now += time.Hour
	music := a.packet(wire.Media, relay.MostSmall+100, b.lane.Mask())
	wire.MarkSound(music)
	a.bearer.Sign(music)
	from := relay.Peer{Addr: a.conn.LocalAddr().(*net.UDPAddr).AddrPort()}
	if why := r.server.relay.Receive(r.server.clock.now(), from, music, func(_ relay.Peer, stamped []byte) { l.queue.push(p.now-2*datapath.Late, stamped) }); why != relay.Kept {
		t.Skip("the relay dropped it as", why)
	}
	if p.write(l); written.Len() == 0 {
		t.Error("it was dropped as a picture")
	}
}

func TestAPumpKnowsHowFarBehindItIs(t *testing.T) {
	const ms = time.Millisecond
	batch := func(n int, turned time.Duration) []poll.Event[*strand] {
		return slices.Repeat([]poll.Event[*strand]{{Of: &strand{turned: turned}}}, n)
	}
	var p pump
	for _, step := range []struct {
		now    time.Duration
		events []poll.Event[*strand]
		due    []dueLane
		want   time.Duration
	}{
		{100 * ms, batch(1, 0), nil, 0},
		{101 * ms, batch(pumpBatch, 0), nil, ms}, // these were quiet until it last caught up
		{200 * ms, batch(pumpBatch, 180*ms), nil, 20 * ms},
		{300 * ms, nil, []dueLane{{since: 270 * ms}}, 30 * ms},
	} {
		if p.now = step.now; p.waited(step.events, step.due) != step.want {
			t.Errorf("at %v it had waited %v, want %v", step.now, p.waited(step.events, step.due), step.want)
		}
	}
}

func TestALaneGoesToItsCoresPumpUnlessThatHasTooMany(t *testing.T) {
	ps := pumps{all: []*pump{{}, {}}, cores: []int{4, 6}}
	for range 1000 {
		ps.choose(6).load.Add(1)
	}
	if other, home := ps.all[0].load.Load(), ps.all[1].load.Load(); other < 400 || home <= other+50 {
		t.Errorf("the core's own has %d lanes, and the other %d", home, other)
	}
}
