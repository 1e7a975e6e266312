package registrar

import (
	"crypto/hmac"
	"encoding/binary"
	"time"

	"github.com/harborline/harborline/internal/coordinator/roster"
	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/protocol/wire"
)

// A party carries its place, under a MAC. So a registrar that is behind or cut off can take its notes and renew
// its ticket, and a roster that has been lost can be put together again.
//
//	slot(1) version(8) visit(4) returns(4) mac(8)
const placeFields, placeSize = 17, 25

// placeMAC ties a place to one stay, its key, and when its token was made.
func placeMAC(secret, fields []byte, who Caller, h meet.Hello) []byte {
	stay := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, h.Stay), uint64(meet.HolderOf(who.Party, h.Device)))
	stay = binary.BigEndian.AppendUint64(stay, uint64(seconds(who.Issued)))
	return derive(secret, "place", who.Call+"\x00"+string(fields)+string(stay)+string(h.Key))[:placeSize-placeFields]
}

func encodePlace(secret []byte, p roster.Place, who Caller, h meet.Hello) []byte {
	b := binary.BigEndian.AppendUint64(append(make([]byte, 0, placeSize), byte(p.Slot)), uint64(p.Version))
	b = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(b, p.Visit), uint32(p.Returns))
	return append(b, placeMAC(secret, b, who, h)...)
}

// claimed returns the place that a Hello shows, if some registrar did grant it.
func claimed(secret []byte, who Caller, h meet.Hello) *roster.Place {
	b := h.Place
	if len(b) != placeSize || !hmac.Equal(b[placeFields:], placeMAC(secret, b[:placeFields], who, h)) {
		return nil
	}
	return &roster.Place{
		Slot: wire.Slot(b[0]), Version: time.Duration(binary.BigEndian.Uint64(b[1:])),
		Visit: binary.BigEndian.Uint32(b[9:]), Returns: int(binary.BigEndian.Uint32(b[13:])),
	}
}
