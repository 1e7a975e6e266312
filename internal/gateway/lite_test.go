package gateway_test

import (
	"context"
	"fmt"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/harborline/harborline"
	"github.com/harborline/harborline/internal/gateway"
)

// Any page that is open on the gateway's machine may make this request.
func TestAStrangersOfferMakesTheGatewaySendToNobody(t *testing.T) {
	t.Parallel()
	victim, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer victim.Close()
	g := start(t, func(context.Context, string) (gateway.Call, error) {
		time.Sleep(time.Second) // a token of another cluster gets 20 s
		return nil, harborline.ErrRefused
	})
	candidate := fmt.Sprintf("a=candidate:1 1 udp 1 127.0.0.1 %d typ host\r\n", victim.LocalAddr().(*net.UDPAddr).Port)
	offer := strings.NewReplacer("m=video", "a=ice-lite\r\nm=video", "a=mid:0\r\n", "a=mid:0\r\n"+candidate).Replace(publishersOffer(t))
	ask(g, "POST /whip", "nonsense", offer)
	victim.SetReadDeadline(time.Now().Add(100 * time.Millisecond))
	if n, err := victim.Read(make([]byte, 1500)); err == nil {
		t.Errorf("an address that had said nothing was sent %d bytes", n)
	}
}
