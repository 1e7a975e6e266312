package send

import (
	"errors"

	"github.com/harborline/harborline/internal/endpoint/forecast"
	"github.com/harborline/harborline/internal/endpoint/hindsight"
	"github.com/harborline/harborline/internal/endpoint/leg"
)

// A Controller is one design of the sender's estimates and decisions. The zero value is "predictive", which is what calls use.
// A pointer to one is a flag's value.
type Controller struct {
	// Reactive replaces each forecast with the last measurement. It gains a call nothing, and is off because
	// it had 17.5% bad seconds for 13.6%. Set it only to measure what the forecast buys. See journal/legs.md.
	Reactive bool
	// Net, if set, corrects each frame's bitrate, and brings the rules and constants that it was taught with. With the built-in net that gains
	// about 1 point of bad seconds on recordings, and 2 with an encoder like a browser's. It is off because it redraws every call, and some
	// tests then fail. Turn it on once those are mended: journal/learned-correction.md lists them.
	Net *hindsight.Net
	// Watch, if set, is told of each of the Net's choices, for a teacher. It must not keep the Choice.
	Watch func(from, to string, c *hindsight.Choice)
}

// Maker returns what estimates its legs.
func (c Controller) Maker() forecast.Maker {
	return leg.Maker{Reactive: c.Reactive, Jittery: c.Net != nil}
}

// A spacing is how far apart reports and probes go at their most frequent.
type spacing struct{ reports, probes forecast.Seconds }

func (c Controller) spacing() spacing {
	if c.Net != nil {
		return spacing{0.0337, 0.345} // searched
	}
	return spacing{reportEvery, probeEvery}
}

// String returns the name that Set takes.
func (c Controller) String() string {
	switch {
	case c.Reactive:
		return "reactive"
	case c.Net != nil:
		return "learned"
	}
	return "predictive"
}

// Set chooses a controller by name.
func (c *Controller) Set(name string) error {
	switch name {
	case "predictive":
		*c = Controller{}
	case "reactive":
		*c = Controller{Reactive: true}
	case "learned":
		*c = Controller{Net: hindsight.Taught()}
	default:
		return errors.New("want predictive or reactive, or else learned")
	}
	return nil
}

// Type is what a flag's help calls its value.
func (Controller) Type() string { return "name" }
