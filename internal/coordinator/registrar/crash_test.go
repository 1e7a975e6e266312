package registrar_test

import (
	"testing"
	"time"

	"github.com/harborline/harborline/internal/protocol/meet"
)

// Nobody speaks of its call again, and the coordinators have no majority for longer than any note is kept.
func TestTheCrashOfAPartyThatWaitedAloneIsToldOfAfterADaysOutage(t *testing.T) {
	c := newCluster(t, 0)
	c.gather("crashes")
	c.nodes[0].cut, c.nodes[1].cut = true, true
	c.run(25 * time.Hour)
	c.wantTold("crashes", "joined 0")
	c.nodes[0].cut, c.nodes[1].cut = false, false
	c.restart()
	c.run(11 * time.Minute)
	c.wantTold("crashes", "joined 0", "timeout 0")
}

// The first asks 2 ms after the holder's last packet. A relay's word of that takes 5 ms to come, so it passes for an answer to the roll.
func TestANamesakeThatIsRefusedAsTheHolderVanishesGetsInByDiallingAgain(t *testing.T) {
	c := newCluster(t, 0)
	holder := c.gather("b", "a")[1]
	c.run(time.Minute)
	first, second := c.dial("a", "another"), c.dial("a", "another")
	vanished, leader := c.Now(), c.nodes[0].registrar
	c.run(2 * time.Millisecond)
	first.say()
	c.run(500 * time.Millisecond)
	heard := meet.Silence{Holder: holder.holder(), Ms: (c.Now() - vanished).Milliseconds()}
	c.run(5 * time.Millisecond)
	leader.Quiet(c.now(), "eu-0", []meet.Quiet{{Seat: leader.Seat("c1"), Heard: []meet.Silence{heard}}})
	if w := first.ask(); w.Refused != meet.InUse {
		t.Fatalf("the first got %+v", w)
	}
	second.enter()
	if after := c.Now() - vanished; after < meet.FreeAfter || after > meet.FreeAfter+time.Second {
		t.Errorf("the name was free after %v", after)
	}
	if w := first.ask(); w.Refused != meet.InUse {
		t.Errorf("the first then got %+v", w)
	}
}
