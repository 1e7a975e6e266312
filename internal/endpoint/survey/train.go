package survey

import (
	"math/bits"
	"slices"
	"time"

	"github.com/harborline/harborline/internal/protocol/wire"
)

// A policer delays nothing, and its bucket passes any pair. So a party whose media has met one sends another relay a train of Gauges,
// faster than the policer's rate and for longer than a usual bucket lasts. If that gets through, the policer is not on the access link.

const (
	// trainGauges are about twice a usual bucket, and within what a relay answers at once.
	trainGauges = 28
	trainBytes  = wire.BaseDatagram + wire.IPOverhead
	// A train is at least leastFaster times the policer's rate, and otherwise leaves the access link a part of trainShare unused.
	leastFaster, trainShare = 2.2, 0.8
	// It has passed once it has got passShare as far ahead of the policer as it was sent.
	passShare = 0.7
	// What it showed stands for trainStands, and the relay gets no other in that time.
	trainStands = 6 * time.Second
	// A party runs at most trainBurst ahead of one in each trainEvery.
	trainEvery, trainBurst = 20 * time.Second, 6
	// The next waits for trainGap, in which the media shows whether it lost sharedLoss more for the last. The policer may then be the
	// access link's, as it is if the media meets it again at a relay that passed. Each such sign doubles what a train costs, up to mostDoubts.
	trainGap   = 400 * time.Millisecond
	sharedLoss = 0.06
	mostDoubts = 6
	// Only a policer that costs a frame leastPoliced is worth a train.
	leastPoliced = 0.5
)

type train struct {
	relay wire.Topic
	// It is sent at rate, from began to ended, against a policer of the given rate, when the media had the given loss.
	rate, policed, loss float64
	began, ended        time.Duration
	// echo says that the way back is in question too.
	// doubted says that it has given such a sign.
	echo, doubted bool
	counters      []uint32
	// answered has a bit for each, and first and last are when those came to the relay, by its clock.
	answered    uint32
	first, last time.Duration
}

// shown is the rate that it has shown the leg to have, or 0 unless it has passed.
func (t *train) shown() float64 {
	passed := float64(bits.OnesCount32(t.answered) * trainBytes)
	took := max((t.last - t.first).Seconds(), passed/t.rate)
	if passed-t.policed*took < passShare*trainGauges*trainBytes*(1-t.policed/t.rate) {
		return 0
	}
	return passed / took
}

// Trains are a party's last few. The zero value is ready.
type Trains struct {
	list []train
	// spent is until when the budget is.
	spent  time.Duration
	doubts uint8
}

func (s *Trains) to(relay wire.Topic) *train {
	for i := range slices.Backward(s.list) {
		if s.list[i].relay == relay {
			return &s.list[i]
		}
	}
	return nil
}

// Follow takes how the media fares by the home.
func (s *Trains) Follow(now time.Duration, home wire.Topic, f Fare) {
	if len(s.list) == 0 {
		return
	}
	last, here := &s.list[len(s.list)-1], s.to(home)
	if hurt := now < last.ended+trainGap && f.Loss > last.loss+sharedLoss; hurt && last.shown() == 0 {
		s.doubt(last, 1)
	}
	if settled := here != nil && f.Trip == 0 && now > here.ended+trainStands/2; settled {
		if policed := f.policed(); policed > 0 && policed < min(leastFaster*here.policed, here.shown()/leastFaster) {
			s.doubt(here, 3)
		}
	}
	s.list = slices.DeleteFunc(s.list, func(t train) bool { return now > t.ended+trainEvery })
}

func (s *Trains) doubt(t *train, times uint8) {
	if !t.doubted {
		t.doubted, s.doubts = true, min(s.doubts+times, mostDoubts)
		s.spent += trainEvery << s.doubts
	}
}

// Wanted reports that a train is worth its bytes, and that all is known of the last, given when the newest Probe that was answered was sent.
func (s *Trains) Wanted(now, reached time.Duration, f Fare) bool {
	policed := f.policed()
	burst := (trainBurst - 1) * trainEvery
	if f.Metered {
		burst = 0
	}
	if policed == 0 || f.scarce() || now < s.spent-burst {
		return false
	}
	if n := len(s.list); n > 0 && (now < s.list[n-1].ended+trainGap || reached < s.list[n-1].ended) {
		return false
	}
	return thinness(policed, min(f.width(), f.wanted(Up))) >= leastPoliced
}

// Tried returns when a relay lately had one, or 0, and whether that still stands.
func (s *Trains) Tried(now time.Duration, relay wire.Topic) (at time.Duration, stands bool) {
	if t := s.to(relay); t != nil {
		return t.ended, now < t.ended+trainStands
	}
	return 0, false
}

// Begin starts one.
func (s *Trains) Begin(now time.Duration, relay wire.Topic, f Fare) {
	policed := f.policed()
	room := trainShare*f.width() - policed
	rate := max(min(room, max(1.5*ample, 2*policed)), leastFaster*policed)
	s.list = append(s.list, train{relay: relay, rate: rate, policed: policed, loss: f.Loss, began: now, ended: now, echo: f.Policed[Down] > 0})
	s.spent = max(s.spent, now) + trainEvery
}

// Next returns the relay whose train has Gauges left, when the next is due, and whether it asks for an echo.
func (s *Trains) Next() (relay wire.Topic, at time.Duration, echo, ok bool) {
	if len(s.list) == 0 {
		return 0, 0, false, false
	}
	t := &s.list[len(s.list)-1]
	return t.relay, t.began + time.Duration(float64(len(t.counters)*trainBytes)/t.rate*float64(time.Second)), t.echo, len(t.counters) < trainGauges
}

// Sent notes that Gauge.
func (s *Trains) Sent(now time.Duration, counter uint32) {
	t := &s.list[len(s.list)-1]
	t.counters, t.ended = append(t.counters, counter), now
}

// Drop gives up the rest of the train.
func (s *Trains) Drop() { s.list, s.spent = s.list[:len(s.list)-1], s.spent-trainEvery/2 }

// Gauged takes a reply, and reports whether it was to a train.
func (s *Trains) Gauged(relay wire.Topic, counter uint32, clock time.Duration, echo bool) bool {
	t := s.to(relay)
	if t == nil {
		return false
	}
	i := slices.Index(t.counters, counter)
	if i >= 0 && echo == t.echo {
		if t.answered == 0 {
			t.first, t.last = clock, clock
		}
		t.answered, t.first, t.last = t.answered|1<<i, min(t.first, clock), max(t.last, clock)
	}
	return i >= 0
}

// Passed reports that a relay's train has, lately.
func (s *Trains) Passed(now time.Duration, relay wire.Topic) bool {
	t := s.to(relay)
	return t != nil && now < t.ended+trainStands && t.shown() > 0
}

// Credit adds to a finding what the relay's train has shown, for as long as the media is held to a policer's rate.
func (s *Trains) Credit(now time.Duration, relay wire.Topic, fare Fare, f *Finding) {
	if policed := fare.policed(); policed > 0 && s.Passed(now, relay) {
		shown := s.to(relay).shown()
		f.Thinner, f.Known = min(f.Thinner, -thinness(policed, min(shown, fare.wanted(Up)))), true
		f.Rate = [...]float64{shown, shown}
	}
}
