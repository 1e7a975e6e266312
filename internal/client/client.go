// Package client speaks the coordinators' HTTPS API, which docs/openapi.yaml
// describes, for parties, relays and operators.
package client

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/harborline/harborline/internal/auth"
	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/protocol/table"
)

const (
	// connectTimeout allows for three lost SYNs, or as many lost handshake flights.
	connectTimeout = 10 * time.Second
	// A connection that has been silent for pingAfter is tested, and closed after
	// pingTimeout: a phone that changed networks gets no reset to tell it.
	pingAfter   = 5 * time.Second
	pingTimeout = 5 * time.Second
)

// A Dialer opens TCP connections, as net.Dialer.DialContext does. Nil means the system's own.
type Dialer func(ctx context.Context, network, addr string) (net.Conn, error)

// A Client keeps a connection to each coordinator that it is pointed at. Its
// methods name a coordinator by its host:port. It is safe for concurrent use.
type Client struct {
	transport *http.Transport
	end       context.CancelFunc
	config    *tls.Config
	dial      Dialer
	opener    opener
	detours   *detours
}

// New returns a client for a party or an operator, whose token has the pin.
func New(pin auth.Pin, dial Dialer) *Client { return newClient(pin.ClientTLS(auth.Coordinator), dial) }

// ForNode returns a client that proves itself with a node's certificate.
func ForNode(k *auth.Keys, dial Dialer) *Client {
	return newClient(k.ClientTLS(auth.Coordinator), dial)
}

func newClient(config *tls.Config, dial Dialer) *Client {
	if dial == nil {
		dial = new(net.Dialer).DialContext
	}
	life, end := context.WithCancel(context.Background())
	// net/http keeps a transport for seconds after a connection closes, and a dialer may hold a whole call.
	var dialer atomic.Pointer[Dialer]
	dialer.Store(&dial)
	forget := func() { dialer.Store(nil); end() }
	around := &detours{to: map[string]string{}, shunned: map[string]time.Time{}}
	return &Client{end: forget, detours: around, config: config.Clone(), dial: dial, transport: &http.Transport{
		DialContext: func(ctx context.Context, network, addr string) (net.Conn, error) {
			dial := dialer.Load()
			if dial == nil {
				return nil, context.Canceled
			}
			ctx, cancel := context.WithTimeout(ctx, connectTimeout)
			defer cancel()
			defer context.AfterFunc(life, cancel)()
			conn, err := around.dial(ctx, *dial, network, addr)
			if err != nil {
				return nil, err
			}
			awaitVerdict(ctx, conn)
			return mortalConn{conn, context.AfterFunc(life, func() { conn.Close() })}, nil
		},
		TLSClientConfig:     config,
		TLSHandshakeTimeout: connectTimeout,
		// With HTTP/2, giving up on a held Hello does not cost the connection.
		ForceAttemptHTTP2:  true,
		HTTP2:              &http.HTTP2Config{SendPingTimeout: pingAfter, PingTimeout: pingTimeout},
		DisableCompression: true,
		IdleConnTimeout:    time.Minute,
	}}
}

// Close closes the connections that no request is using. The client can still be used.
func (c *Client) Close() { c.transport.CloseIdleConnections() }

// End closes every connection for good. Close would miss one whose request has only just been given up.
func (c *Client) End() {
	c.Close()
	c.end()
}

// A mortalConn is closed when its client ends, unless it was closed before.
type mortalConn struct {
	net.Conn
	release func() bool
}

func (c mortalConn) Close() error {
	c.release()
	return c.Conn.Close()
}

// ParseURL returns the host:port of each coordinator in a comma-separated
// list such as "https://a:7400,https://b:7400". The scheme may be left out.
func ParseURL(list string) ([]string, error) {
	var addrs []string
	for item := range strings.SplitSeq(list, ",") {
		item = strings.TrimSpace(item)
		if !strings.Contains(item, "://") {
			item = "https://" + item
		}
		u, err := url.Parse(item)
		if err != nil || u.Scheme != "https" || u.Hostname() == "" || strings.Trim(u.Path, "/") != "" {
			return nil, fmt.Errorf("coordinator %q: want https://HOST:PORT", item)
		}
		port := u.Port()
		if port == "" {
			port = "443"
		}
		addrs = append(addrs, net.JoinHostPort(u.Hostname(), port))
	}
	return addrs, nil
}

// An Error is a coordinator's refusal, and the body that it came in.
type Error struct {
	Status int `json:"-"`
	// Reason is a fixed name, such as "token_expired". Message is for people.
	Reason       string `json:"reason"`
	Message      string `json:"message"`
	RetryAfterMs int    `json:"retry_after_ms,omitempty"`
	// ComeBackMs, from a coordinator that paces those whom it turns away, takes the place of RetryAfterMs and of any backoff.
	ComeBackMs int `json:"come_back_ms,omitempty"`
	// Ask is the host:port of the coordinator that a redirect is to.
	Ask string `json:"ask,omitempty"`
}

func (e *Error) Error() string { return fmt.Sprintf("%s (%d %s)", e.Message, e.Status, e.Reason) }

// Final reports whether err is a refusal that asking again will not change.
func Final(err error) bool {
	e, ok := errors.AsType[*Error](err)
	return ok && e.Status/100 == 4 && e.Status != http.StatusTooManyRequests && e.Status != http.StatusRequestTimeout
}

// Hello says h to one coordinator, once.
func (c *Client) Hello(ctx context.Context, addr, token string, h meet.Hello) (w meet.Welcome, err error) {
	h.Protocol = cmp.Or(h.Protocol, meet.Protocol)
	var used net.Conn
	err = c.call(noting(ctx, &used), http.MethodPost, addr, "/v1/hello", token, h, &w)
	if w.Partial {
		c.leave(ctx, addr, used) // for the next Hello
	}
	if err = cmp.Or(err, checkProtocol(addr, w.Protocol)); err != nil {
		return meet.Welcome{}, err
	}
	return w, nil
}

func checkProtocol(addr string, named int) error {
	if err := meet.CheckProtocol(named); err != nil {
		return fmt.Errorf("coordinator %s: %w", addr, err)
	}
	return nil
}

// A Bulletin is what a coordinator tells each relay that reports to it.
type Bulletin struct {
	Protocol int                 `json:"protocol"`
	Relays   []table.Entry       `json:"relays"`
	Notified []meet.Notification `json:"summoned,omitempty"`
	// Void has the tokens of the removals that the relay had not been told of, as far as Removals. More says that others follow.
	Void     []meet.Notification `json:"void,omitempty"`
	Removals meet.Cursor         `json:"removals"`
	More     bool                `json:"more,omitempty"`
	// Digest, for a relay that offers feature.Calm, is package digest's.
	Digest []byte `json:"digest,omitempty"`
	// Census asks for the next Publication's Seats, at once.
	Census bool `json:"census,omitempty"`
	// Cell is the coordinator's own, and Cells has where to report to each, if there is a map. Cell 0 has no name here.
	Cell  string              `json:"cell,omitempty"`
	Cells map[string][]string `json:"cells,omitempty"`
	// NoTable says that Relays is left out, as was asked.
	NoTable bool `json:"no_table,omitempty"`
}

// A Publication is a relay's state, the Removals of its last Bulletin from that coordinator, and its answers to that one's rolls.
type Publication struct {
	table.Entry
	Protocol int          `json:"protocol"`
	Removals meet.Cursor  `json:"removals,omitzero"`
	Quiet    []meet.Quiet `json:"quiet,omitempty"`
	// Knock asks the coordinator to try the relay's advertised address.
	Knock bool `json:"knock,omitempty"`
	// NoTable says that another cell gives it the table.
	NoTable bool `json:"no_table,omitempty"`
	// Seats, if they were asked for, are all that it has lately heard.
	Seats *[]uint32 `json:"seats,omitempty"`
	// Signs are the new signs of life from that cell's parties.
	Signs []byte `json:"signs,omitempty"`
	// Troubles are what an operator must mend there, though it carries on.
	Troubles []string `json:"troubles,omitempty"`
}

// Publish gives one coordinator a relay's state. It needs ForNode.
func (c *Client) Publish(ctx context.Context, addr string, said Publication) (b Bulletin, err error) {
	said.Protocol = cmp.Or(said.Protocol, meet.Protocol)
	err = c.call(ctx, http.MethodPost, addr, "/v1/relays", "", said, &b)
	if err = cmp.Or(err, checkProtocol(addr, b.Protocol)); err != nil {
		return Bulletin{}, err
	}
	return b, nil
}

// Renew has one coordinator certify a relay's next key. It needs ForNode.
func (c *Client) Renew(ctx context.Context, addr string, publicKey []byte) (fresh auth.Credentials, err error) {
	err = c.call(ctx, http.MethodPost, addr, "/v1/relays/renew", "", Renewal{publicKey}, &fresh)
	return fresh, err
}

// A Renewal is what Renew sends.
type Renewal struct {
	PublicKey []byte `json:"public_key"`
}

// Relays returns one coordinator's table. It needs ForNode or an operator's token.
func (c *Client) Relays(ctx context.Context, addr, token string) (all []table.Entry, err error) {
	err = c.call(ctx, http.MethodGet, addr, "/v1/relays", token, nil, &all)
	return all, err
}

// AskPeer is for one coordinator's own business with another. It needs ForNode.
func (c *Client) AskPeer(ctx context.Context, addr, what string, in, out any) error {
	return c.call(ctx, http.MethodPost, addr, "/peer/"+what, "", in, out)
}

// TellPeer is AskPeer for a body that is not JSON, and needs no answer.
func (c *Client) TellPeer(ctx context.Context, addr, what string, body []byte) error {
	answer, err := c.open(ctx, http.MethodPost, addr, "/peer/"+what, "", body)
	if err != nil {
		return err
	}
	return answer.Close()
}

// RoundTrip sends a request as it is, for a coordinator that forwards one.
func (c *Client) RoundTrip(r *http.Request) (*http.Response, error) { return c.transport.RoundTrip(r) }

// A Status is what a coordinator says of itself.
type Status struct {
	ID int `json:"id"`
	// Size is how many coordinators its cluster has, or 0 if it does not say.
	Size int `json:"size,omitempty"`
	// Ready is set while it can set up calls, and take and return reports. If not, Why says why; if so, Why may say what is wrong with the object storage.
	Ready  bool   `json:"ready"`
	Why    string `json:"why,omitempty"`
	Leader bool   `json:"leader"`
	// Relays is how many relays are in its table.
	Relays int `json:"relays"`
	// With a map of cells, Cell is its own, Map stands for that map, and Away are the cells of which it hears no ready coordinator.
	Cell string   `json:"cell,omitempty"`
	Map  string   `json:"map,omitempty"`
	Away []string `json:"away,omitempty"`
	// Trust stands for the keys and relays that it trusts.
	Trust string `json:"trust,omitempty"`
	// Secrets stand for those in its keys.json.
	Secrets map[string]string `json:"secrets,omitempty"`
	// Troubles are what an operator must mend, though it carries on.
	Troubles []string `json:"troubles,omitempty"`
}

// Status asks one coordinator how it is. It needs no token.
func (c *Client) Status(ctx context.Context, addr string) (s Status, err error) {
	err = c.call(ctx, http.MethodGet, addr, "/v1/status", "", nil, &s)
	return s, err
}

// call sends in and reads out as JSON. Either may be nil.
func (c *Client) call(ctx context.Context, method, addr, path, token string, in, out any) error {
	var body []byte
	if in != nil {
		var err error
		if body, err = json.Marshal(in); err != nil {
			return err
		}
	}
	answer, err := c.open(ctx, method, addr, path, token, body)
	if err != nil {
		return err
	}
	defer answer.Close()
	b, err := io.ReadAll(answer)
	if err != nil || out == nil {
		return err
	}
	return json.Unmarshal(b, out)
}

type originKey struct{}

// AsPage has the requests that are made with a context pass for those of a page, for a load that stands in for browsers.
func AsPage(ctx context.Context, origin string) context.Context {
	return context.WithValue(ctx, originKey{}, origin)
}

// open returns the body of a successful answer.
func (c *Client) open(ctx context.Context, method, addr, path, token string, body []byte) (io.ReadCloser, error) {
	for detour := 0; ; detour++ {
		var used net.Conn
		answer, err := c.openOnce(noting(ctx, &used), method, addr, path, token, body)
		if to := redirected(err); to != "" && method == http.MethodGet { // its certificate is checked as any other's
			return c.openOnce(ctx, method, to, path, token, body)
		} else if !isUnavailable(err) || detour == mostDetours || !c.leave(ctx, addr, used) {
			return answer, err
		}
	}
}

func (c *Client) openOnce(ctx context.Context, method, addr, path, token string, body []byte) (io.ReadCloser, error) {
	req, err := http.NewRequestWithContext(passingVerdicts(ctx), method, "https://"+addr+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	req.Header.Set("User-Agent", "")
	if origin, ok := ctx.Value(originKey{}).(string); ok {
		req.Header.Set("Origin", origin)
	}
	if token != "" {
		req.Header.Set("Authorization", "Bearer "+token)
	}
	resp, err := c.transport.RoundTrip(req)
	if err != nil {
		return nil, fmt.Errorf("coordinator %s: %w", addr, err)
	}
	if resp.StatusCode/100 == 2 {
		return resp.Body, nil
	}
	defer resp.Body.Close()
	refusal := &Error{Status: resp.StatusCode, Message: resp.Status}
	if seconds, _ := strconv.Atoi(resp.Header.Get("Retry-After")); seconds > 0 {
		refusal.RetryAfterMs = seconds * (1000 + rand.N(1000)) // the body may say better
	}
	text, err := io.ReadAll(io.LimitReader(resp.Body, 1<<16))
	if err != nil { // cut off before its reason and retry hint, so it is no answer at all
		return nil, fmt.Errorf("coordinator %s: %s: %w", addr, resp.Status, err)
	}
	json.Unmarshal(text, refusal) // without a body, the status must do
	return nil, refusal
}
