package envelope

import (
	"net/netip"
	"time"

	"github.com/pion/stun/v4"

	"github.com/harborline/harborline/internal/sys/ration"
)

// A page asks a few times for each party that it might reach directly. The answer is up to 24 bytes longer than the request, whose address may be
// forged. So one address is answered 64 times at once and then 10 times a second, and all together 1,024 times and then 2,000 a second.
const (
	reflectAtOnce, anyReflectAtOnce = 64, 1024
	reflectEvery, anyReflectEvery   = 100 * time.Millisecond, 500 * time.Microsecond
)

// A reflector is a STUN server (RFC 8489): it tells a browser its address beyond any NAT, and keeps no session.
type reflector struct {
	each ration.Rate[netip.Addr]
	all  ration.Rate[struct{}]
}

func newReflector() *reflector {
	return &reflector{
		each: ration.Rate[netip.Addr]{Every: reflectEvery, Burst: reflectAtOnce},
		all:  ration.Rate[struct{}]{Every: anyReflectEvery, Burst: anyReflectAtOnce},
	}
}

// answer takes a Binding request that names no session.
func (r *reflector) answer(now time.Duration, from netip.AddrPort, request *stun.Message, write func(netip.AddrPort, []byte)) {
	source := ration.Source(from.Addr())
	if r.all.Wait(now, struct{}{}) > 0 || r.each.Wait(now, source) > 0 {
		return
	}
	r.all.Spend(now, struct{}{})
	r.each.Spend(now, source)
	if answer, err := stun.Build(request, stun.BindingSuccess, &stun.XORMappedAddress{IP: from.Addr().AsSlice(), Port: int(from.Port())}); err == nil {
		write(from, answer.Raw)
	}
}
