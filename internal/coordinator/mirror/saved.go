package mirror

import (
	"encoding/binary"
	"net/netip"
	"time"

	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/protocol/wire"
)

// A party cannot tell that a coordinator has restarted until its next watch, so the watches that are taken are saved.
//
//	record = seat(4) token(8) socket(4) counter(4) address(16) port(2)

const (
	// RecordSize is the length of one saved watch.
	RecordSize = 38
	// mostUnsaved is three seconds of a whole fleet's.
	mostUnsaved = 100_000 * RecordSize
)

var order = binary.BigEndian

func (all *Watches) record(w watcher) {
	if addr := w.addr.Addr().As16(); len(all.unsaved) < mostUnsaved {
		b := order.AppendUint64(order.AppendUint32(all.unsaved, w.Seat), w.Token)
		b = order.AppendUint32(order.AppendUint32(b, w.Socket), w.Counter)
		all.unsaved = order.AppendUint16(append(b, addr[:]...), w.addr.Port())
	}
}

// Unsaved returns the records of the watches that were taken since it was last called.
func (all *Watches) Unsaved() (records []byte) {
	records, all.unsaved = all.unsaved, nil
	return records
}

// Recall takes back records from before a start, as if they had been heard then.
func (all *Watches) Recall(started time.Duration, records []byte, send Send) {
	for b := records; len(b) >= RecordSize; b = b[RecordSize:] {
		w := watcher{
			meet.Watch{Seat: order.Uint32(b), Token: order.Uint64(b[4:]), Socket: order.Uint32(b[12:]), Counter: order.Uint32(b[16:])},
			wire.Unmapped(netip.AddrPortFrom(netip.AddrFrom16([16]byte(b[20:])), order.Uint16(b[36:]))), started,
		}
		if all.put(w) {
			all.catchUp(w, send)
		}
	}
}
