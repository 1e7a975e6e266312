package send

import (
	"testing"
	"time"

	"github.com/harborline/harborline/internal/endpoint/body"
	"github.com/harborline/harborline/internal/endpoint/forecast"
)

func TestNothingLeansOnAKeyFrameThatWasLostOnAnOldPath(t *testing.T) {
	p, key := &peer{arrivedUpTo: 2 * time.Second}, &sentFrame{number: 1, key: true}
	key.state[p.slot], key.expired[p.slot] = open, &forecast.Packet{Sent: time.Second}
	l := layer{frames: []*sentFrame{key}, kept: []*sentFrame{key}, head: key}
	if l.report(p, body.Layer{}); l.intact(p) {
		t.Error("a second's worth of later packets has arrived, and the key frame is still waited for")
	}
}

func TestAFrameThatWasGivenUpOnAndArrivesSavesAKeyFrame(t *testing.T) {
	p, key := &peer{}, &sentFrame{number: 1, key: true}
	key.state[p.slot] = dead
	l := layer{kept: []*sentFrame{key}, head: key}
	l.report(p, body.Layer{Newest: 1, Usable: 1})
	if order, _ := l.reference(time.Second, 30, []*peer{p}, false); order.Key {
		t.Error("the receiver has a reference, and is sent a key frame")
	}
}
