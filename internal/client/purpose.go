package client

import (
	"crypto/tls"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"net"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/harborline/harborline/internal/auth"
	"github.com/harborline/harborline/internal/protocol/meet"
)

// A busy coordinator must choose among connections before it spends a handshake on any. So a client says what it wants in
// application protocols that it offers, and that are never chosen. The answer may be an alert that says when to come back.

const (
	// HelloProtocol says that the connection is a party's, and may wait behind others. The rest are offered beside it.
	HelloProtocol = "harborline-hello"
	// HedgeProtocol is offered by a newcomer that waits for another coordinator too.
	HedgeProtocol = "hedge"
	// waitedProtocol is followed by milliseconds.
	placedProtocol, waitedProtocol = "placed", "waited="
	// reportProtocol is offered alone.
	reportProtocol = "harborline-report"
)

// A Purpose is what a client says of itself in its handshake. Nothing proves it.
type Purpose struct {
	Hello, Hedge, Report bool
	// Placed says that its party has a place, or is leaving. Otherwise Waited, unless it is 0, is how long it has been asking for one.
	Placed bool
	Waited time.Duration
}

func purposeFor(h meet.Hello, hedge bool) Purpose {
	if h.Place != nil || h.Left {
		return Purpose{Hello: true, Placed: true}
	}
	return Purpose{Hello: true, Hedge: hedge, Waited: max(h.Waited(), time.Millisecond)}
}

// offeredIn returns a copy of a config that says it.
func (p Purpose) offeredIn(config *tls.Config) *tls.Config {
	config = config.Clone()
	offer := func(wanted bool, protocol string) {
		if wanted {
			config.NextProtos = append(slices.Clip(config.NextProtos), protocol)
		}
	}
	offer(p.Hello, HelloProtocol)
	offer(p.Hedge, HedgeProtocol)
	offer(p.Report, reportProtocol)
	offer(p.Placed, placedProtocol)
	offer(p.Waited > 0, fmt.Sprint(waitedProtocol, p.Waited.Milliseconds()))
	return config
}

// PurposeOf reads the protocols that a client has offered.
func PurposeOf(protocols []string) (p Purpose) {
	for _, protocol := range protocols {
		switch protocol {
		case HelloProtocol:
			p.Hello = true
		case HedgeProtocol:
			p.Hedge = true
		case reportProtocol:
			p.Report = true
		case placedProtocol:
			p.Placed = true
		}
		if text, ok := strings.CutPrefix(protocol, waitedProtocol); ok {
			ms, _ := strconv.ParseUint(text, 10, 32) // the most that fits, or 0
			p.Waited = time.Duration(ms) * time.Millisecond
		}
	}
	return p
}

// HearsComeBack reports whether the client is of a release that knows a ComeBackAlert.
func (p Purpose) HearsComeBack() bool { return p.Placed || p.Report || p.Waited > 0 }

// ForHellos returns a client for a party's Hellos alone, which a busy coordinator can turn away before the handshake.
func ForHellos(pin auth.Pin, dial Dialer) *Client {
	return newClient(Purpose{Hello: true}.offeredIn(pin.ClientTLS(auth.Coordinator)), dial)
}

// ForReports returns a client for filing them, which a busy coordinator serves after the calls under way.
func ForReports(pin auth.Pin, dial Dialer) *Client {
	return newClient(Purpose{Report: true}.offeredIn(pin.ClientTLS(auth.Coordinator)), dial)
}

// The alerts from firstAlert on, which TLS does not use, stand for waits from firstWait that double every alertsPerDoubling.
const firstAlert, alerts, alertsPerDoubling, firstWait = 160, 56, 8, 250 * time.Millisecond

// ComeBackAlert returns the TLS record that ends a handshake, and asks the client to wait for about so long.
func ComeBackAlert(wait time.Duration) []byte {
	const alertRecord, fatal = 21, 2
	step := min(int(alertsPerDoubling*math.Log2(float64(max(wait, firstWait))/float64(firstWait))), alerts-1)
	return []byte{alertRecord, 3, 3, 0, 2, fatal, byte(firstAlert + step)}
}

// ComeBack returns when a coordinator that paces those whom it turns away has asked to be tried again, or 0.
func ComeBack(err error) time.Duration {
	if e, ok := errors.AsType[*Error](err); ok {
		return time.Duration(e.ComeBackMs) * time.Millisecond
	}
	alert, ok := alertIn(err)
	if step := int(alert) - firstAlert; ok && step >= 0 && step < alerts {
		return time.Duration(float64(firstWait) * math.Exp2((float64(step)+rand.Float64())/alertsPerDoubling))
	}
	return 0
}

// alertIn returns the one that the other end sent. Its type in crypto/tls has no exported name.
func alertIn(err error) (uint8, bool) {
	if e, ok := errors.AsType[*net.OpError](err); ok && e.Op == "remote error" {
		if alert := reflect.ValueOf(e.Err); alert.CanUint() {
			return uint8(alert.Uint()), true
		}
	}
	return 0, false
}
