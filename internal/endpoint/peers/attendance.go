package peers

import (
	"cmp"
	"slices"
	"time"

	"github.com/harborline/harborline/internal/endpoint/event"
	"github.com/harborline/harborline/internal/endpoint/receive"
	"github.com/harborline/harborline/internal/protocol/wire"
)

// An Attendee is a stay that is in the call, with all that it may be sending.
type Attendee struct {
	Party, Name string
	Recorder    bool
	// Unmet says that only the coordinators have told of it. Nothing is then known but its Party, and how long ago that was.
	Unmet bool
	// Of one that is Unmet, Heard says that some other party has heard it, and Unheard that all say that they have not.
	Heard, Unheard bool
	// Undated says that its clock is not known yet, so that Stayed is only since it was met. None of its frames can play.
	Undated bool
	// HungUp says that it has lately left, and has been Silent since. It has no Sources.
	HungUp bool
	// Stay is as in its frames.
	Stay int
	// Stayed is the time since it dialled, and Silent since it was last heard.
	Stayed, Silent time.Duration
	// Visit is its token's claim "since", or 0 with none. By that claim, it got its place so far Into the visit.
	Visit   int64
	Into    time.Duration
	Sources []receive.Source
}

// Attendance is the Roster for a party that must account for all that it did not get.
func (m *Members) Attendance(now time.Duration) (all []Attendee) {
	now -= m.dialled
	for _, p := range m.PeersThat((*Peer).InCall) {
		a := Attendee{Party: p.Party, Name: p.Profile.Name, Recorder: p.Profile.Recorder, Stay: p.Stay, Silent: now - p.HeardAt}
		a.Undated = !p.Receiver.Dated(now)
		if p.Since != 0 {
			a.Visit, a.Into = p.Since, time.Duration(p.Granted)-time.Duration(p.Since)*time.Second
		}
		a.Sources, a.Stayed = p.Receiver.Sources(now)
		if p.State.CameraOff { // one that has failed declares no pause
			a.Sources[event.Camera].On = false
		}
		a.Sources = slices.DeleteFunc(a.Sources, func(s receive.Source) bool {
			usual := [...]string{event.Audio: event.MicrophoneName, event.Video: event.CameraName}
			return p.ReceiveOnly || !p.MaySend(s.Kind, cmp.Or(s.Track, usual[s.Kind]))
		})
		all = append(all, a)
	}
	for _, p := range m.PeersThat((*Peer).HasReceiver) {
		if at, left := p.Account.HungUpAt(); left {
			_, stayed := p.Receiver.Sources(now)
			all = append(all, Attendee{Party: p.Party, Recorder: p.Profile.Recorder, HungUp: true, Stay: p.Stay, Stayed: stayed, Silent: max(stayed-at, 0)})
		}
	}
	for slot, a := range m.notes.accounts {
		if m.strange(a) && !m.notes.receiveOnly[slot] {
			heard, unheard := m.hearsay(wire.Slot(slot))
			all = append(all, Attendee{Party: a.Party, Unmet: true, Heard: heard, Unheard: unheard, Stayed: now - m.notes.firstAt[slot]})
		}
	}
	return all
}
