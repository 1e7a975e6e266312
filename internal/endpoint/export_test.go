package endpoint

import (
	"reflect"
	"slices"
)

// HasGroupKeysOf reports whether a party has given us the keys that it seals with for several receivers.
func (e *Endpoint) HasGroupKeysOf(party string) bool {
	return slices.ContainsFunc(e.peers[:], func(p *peer) bool {
		return p.accepted() && p.Party == party && reflect.ValueOf(p.run.keys).Elem().FieldByName("current").Len() > 0
	})
}
