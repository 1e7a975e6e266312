package event

// A Shortage is why a picture is paused against its sender's will. Such seconds still count as frozen.
type Shortage string

// What can run short. The zero Shortage is none.
const (
	// ThinLink says that the path has no room for both sound and the smallest picture.
	ThinLink Shortage = "link"
	// BusyRelay says that the relay carries only sound, and BusyDevice that the sender's processor cannot keep up.
	BusyRelay  Shortage = "relay"
	BusyDevice Shortage = "device"
	// OtherShortage is one that only a later release knows.
	OtherShortage Shortage = "other"
)

// Paused says Why no picture goes To a party, or comes From one, so that sound can go on. Another says when that is Over.
// It is told even of a party whose camera is off.
type Paused struct {
	From, To string
	Why      Shortage
	Over     bool
}

func (Paused) event() {}
