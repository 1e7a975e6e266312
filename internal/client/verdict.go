package client

import (
	"context"
	"crypto/tls"
	"net"
	"net/http/httptrace"
	"sync/atomic"
)

// A judged connection is from a Dialer that wants to hear how the TLS handshake went, so as to choose its next way by that.
type judged interface{ Handshook(error) }

type dialledKey struct{}

// passingVerdicts returns the context for one request, which package http hands to the dial that it causes.
func passingVerdicts(ctx context.Context) context.Context {
	dialled := new(atomic.Pointer[judged])
	return httptrace.WithClientTrace(context.WithValue(ctx, dialledKey{}, dialled), &httptrace.ClientTrace{
		TLSHandshakeDone: func(_ tls.ConnectionState, err error) {
			if conn := dialled.Swap(nil); conn != nil {
				(*conn).Handshook(err)
			}
		},
	})
}

func awaitVerdict(ctx context.Context, conn net.Conn) {
	dialled, _ := ctx.Value(dialledKey{}).(*atomic.Pointer[judged])
	if j, ok := conn.(judged); ok && dialled != nil {
		dialled.Store(&j)
	}
}
