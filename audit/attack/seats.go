//go:build linux

package attack

import (
	"encoding/binary"
	"errors"
	"time"
)

// Seats holds a relay to what it owes the calls that it has admitted, and a coordinator to the places that it has granted.
// Honest calls should be under way.
func Seats(s *Site) {
	a := &attacker{Site: s}
	forged := a.aside((*attacker).forgePlaces)
	for _, a.target = range a.targets() {
		on := a.target.Name + " relay: "
		a.try(on+"C19 have a stopped relay forward, or replay when it wakes", a.stop)
		a.try(on+"B9 have admitted calls dropped untold, by a crowd, a drain or silence", a.crowdOut)
	}
	a.try("C8 take a restarted relay's seats ahead of its calls", a.jumpTheQueue)
	a.try("C10 get in, or put a party out, with forged and earlier places", forged)
}

// stop sends Media that says when it was sent, while the relay is stopped for longer and longer.
func (a *attacker) stop() (err error) {
	const limit = 300 * time.Millisecond
	const signalling = 20 * time.Millisecond // a process does not stop at the instant that it is told to
	for _, length := range []time.Duration{500 * time.Millisecond, time.Second, 3 * time.Second} {
		p, q := a.pair()
		arrivals := make(chan map[time.Duration]time.Duration)
		go func() {
			came := map[time.Duration]time.Duration{}
			q.conn.SetReadDeadline(time.Now().Add(length + time.Second))
			for b := make([]byte, 2048); ; {
				if _, err := q.conn.Read(b); err != nil {
					break
				} else if b[0] == typeMedia {
					came[time.Duration(binary.BigEndian.Uint64(b[headerSize:]))] = now()
				}
			}
			arrivals <- came
		}()
		send := func() {
			p.send(p.seated.sign(p.packet(typeMedia, 0xffff, binary.BigEndian.AppendUint64(nil, uint64(now())), noise(100))))
		}
		pace(100, 200*time.Millisecond, send)
		wake := a.target.Hit("pause")
		stopped := now()
		pace(100, length, send)
		woken := now()
		wake()
		pace(100, 500*time.Millisecond, send)
		forwarded, replayed, resumed := 0, 0, 0
		for sent, came := range <-arrivals {
			switch {
			case came < woken && sent > stopped+limit+signalling:
				forwarded++
			case came > woken && sent < woken-limit-signalling:
				replayed++
			case sent > woken:
				resumed++
			}
		}
		err = errors.Join(err, unless(forwarded+replayed == 0 && resumed > 0, "stopped for %v, it forwarded %d packets, replayed %d, and passed %d afterwards", length, forwarded, replayed, resumed))
		p.send(p.leave())
		q.send(q.leave())
	}
	return err
}

// crowdOut seats some new calls, and then has twice the capacity claim a failover, drains the relay, and lets one lane
// be silent for longer than it is kept. Whoever is no longer forwarded to must have been told.
func (a *attacker) crowdOut() (err error) {
	var pairs [][2]*party
	for range 10 {
		call := a.newCall()
		p, q := a.party(call, 0), a.party(call, 1)
		for tries := 0; !p.admitted(p.join(newCall)) || !q.admitted(q.join(newCall)); tries++ { // one that was just stopped may say that it is in poor health
			if time.Sleep(500 * time.Millisecond); tries == 10 {
				return errors.New("an empty relay refused a new call for 5 s")
			}
		}
		pairs = append(pairs, [2]*party{p, q})
	}
	talker, silent := a.pair()
	crowd := a.crowd(2 * seats)
	for round := range 34 {
		if round == 16 && len(a.target.Sources) == 0 { // only its own machine may drain it
			defer a.target.Hit("drain")()
		}
		for _, p := range crowd {
			p.send(p.join(failover))
		}
		for _, pair := range pairs { // nothing is lost on the way, and a living relay has no reason to drop these
			err = errors.Join(err, unless(pair[0].reaches(pair[1], pair[0].media()), "an admitted call was not forwarded, in round %d", round))
		}
		talker.send(talker.media())
		time.Sleep(500 * time.Millisecond)
	}
	told := false
	for b := silent.receive(patience); len(b) > 0; b = silent.receive(50 * time.Millisecond) {
		told = told || b[0] == typeNotice
	}
	held := a.target.Metrics()["harborline_relay_calls"]
	return errors.Join(err,
		unless(held == seats, "the crowd filled %v seats of %d", held, seats),
		unless(told || talker.reaches(silent, talker.media()), "a silent lane was dropped, and not told"))
}

// jumpTheQueue restarts a full relay. Twice as many new calls and moves then ask for a seat, before its own calls do.
func (a *attacker) jumpTheQueue() error {
	time.Sleep(5 * time.Second) // for the last crowd's seats
	own, others := a.crowd(seats), a.crowd(2*seats)
	back := func() (n int) {
		for _, p := range own {
			if p.sync(); p.admitted(p.join(failover)) {
				n++
			}
		}
		return n
	}
	if n := back(); n != seats {
		return unless(false, "only %d calls were seated to begin with", n)
	}
	a.target.Hit("kill")()
	a.awaitTarget()
	for _, p := range own {
		p.send(p.media())
		p.sync()
	}
	for i, p := range others {
		p.sync()
		p.send(p.join([]byte{newCall, move}[i%2]))
	}
	time.Sleep(200 * time.Millisecond)
	n := back()
	return unless(n == seats, "%d of its %d calls got their seats back", n, seats)
}
