package client

import (
	"bytes"
	"context"
	"crypto/sha256"
	"crypto/tls"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/harborline/harborline/internal/auth"
	"github.com/harborline/harborline/internal/sys/durable"
	"github.com/harborline/harborline/internal/sys/wait"
)

// Coordinators may move while a report waits, so the outbox keeps the URL by which each cluster was last dialled.
// They may get new keys too, so it keeps the pin with which each address was last dialled.
// Nothing is sent to a node that no token of the application's vouches for.
const urlSuffix, pinSuffix = ".url", ".ca"

func (o Outbox) pathOf(key []byte, suffix string) string {
	sum := sha256.Sum256(key)
	return filepath.Join(o.Dir, fmt.Sprintf("%x%s", sum[:12], suffix))
}

// Dialled records where a cluster's coordinators are now, and their pin.
func (o Outbox) Dialled(pin auth.Pin, coordinators []string) error {
	err := update(o.pathOf(pin, urlSuffix), []byte(strings.Join(coordinators, ",")))
	for _, addr := range coordinators {
		err = errors.Join(err, update(o.pathOf([]byte(addr), pinSuffix), pin))
	}
	return err
}

func update(path string, content []byte) error {
	if was, _ := os.ReadFile(path); bytes.Equal(was, content) {
		return nil
	}
	return durable.WriteFile(path, content)
}

// Client returns a client for one cluster's pending reports. It trusts their pin, and any with which their coordinators have been dialled since.
func (o Outbox) Client(pin auth.Pin, coordinators []string, dial Dialer) *Client {
	config := pin.ClientTLS(auth.Coordinator)
	config.NextProtos = []string{pin.Protocol()}
	verify := config.VerifyConnection
	config.VerifyConnection = func(s tls.ConnectionState) error {
		vouches := func(addr string) bool {
			later, _ := os.ReadFile(o.pathOf([]byte(addr), pinSuffix)) // only now, since a redial may overtake a hang-up
			return auth.Pin(later).ClientTLS(auth.Coordinator).VerifyConnection(s) == nil
		}
		if err := verify(s); err != nil && !slices.ContainsFunc(coordinators, vouches) {
			return err
		}
		return nil
	}
	return newClient(Purpose{Report: true}.offeredIn(config), dial)
}

func (o Outbox) lastDialled(pin auth.Pin) []string {
	return coordinatorsIn(o.pathOf(pin, urlSuffix))
}

func coordinatorsIn(path string) []string {
	url, _ := os.ReadFile(path)
	coordinators, _ := ParseURL(string(url)) // none, if it is missing or damaged
	return coordinators
}

// readdressed returns a pending report's coordinators, and those that its cluster has had since.
func (o Outbox) readdressed(l PendingReport, pin auth.Pin) []string {
	all := slices.Concat(l.Coordinators, o.lastDialled(pin))
	slices.Sort(all)
	return slices.Compact(all)
}

// sendToHeir is for a cluster that has both moved and got new keys. Once a pending report's own coordinators have had their turn, it is offered at
// the other addresses that this device has dialled. They must show a certificate under the pending report's pin, which only its cluster's heir has.
func (o Outbox) sendToHeir(ctx context.Context, dial Dialer, l PendingReport, pin auth.Pin) (stored bool) {
	if wait.For(ctx, insistAfter); ctx.Err() != nil {
		return false
	}
	var others []string
	files, _ := os.ReadDir(o.Dir)
	for _, f := range files {
		if strings.HasSuffix(f.Name(), urlSuffix) {
			others = append(others, coordinatorsIn(filepath.Join(o.Dir, f.Name()))...)
		}
	}
	l.Coordinators = slices.DeleteFunc(others, func(addr string) bool { return slices.Contains(l.Coordinators, addr) })
	c := o.Client(pin, nil, dial)
	defer c.End()
	return o.Send(ctx, c, l) == nil
}
