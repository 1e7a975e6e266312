package endpoint

import (
	"reflect"
	"slices"

	"github.com/harborline/harborline/internal/endpoint/peers"
)

// HasGroupKeysOf reports whether a party has given us the keys that it seals with for several receivers.
func (e *Endpoint) HasGroupKeysOf(party string) bool {
	return slices.ContainsFunc(e.members.Slots[:], func(p *peers.Peer) bool {
		return p.Accepted() && p.Party == party && reflect.ValueOf(p.Run.Keys).Elem().FieldByName("current").Len() > 0
	})
}
