package body

import (
	"slices"

	"github.com/harborline/harborline/internal/endpoint/event"
)

// shortages are in the order that packets number them.
var shortages = [...]event.Shortage{"", event.ThinLink, event.BusyRelay, event.BusyDevice}

// ShortageByte is a shortage's number. One that has none gets the last.
func ShortageByte(why event.Shortage) byte { return byte(slices.Index(shortages[:], why)) }

// ShortageOf reads that.
func ShortageOf(b byte) event.Shortage {
	if int(b) >= len(shortages) {
		return event.OtherShortage
	}
	return shortages[b]
}
