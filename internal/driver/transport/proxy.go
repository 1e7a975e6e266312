package transport

import (
	"bufio"
	"cmp"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strings"
)

// maxProxyAnswer is far more than the head of any proxy's answer.
const maxProxyAnswer = 64 << 10

// A Proxy opens TCP connections by HTTP CONNECT (RFC 9110, 9.3.6). The zero value follows HTTPS_PROXY and NO_PROXY.
type Proxy struct{ url *url.URL }

// Why a proxy did not serve. None quotes its URL, which may hold a password.
var (
	ErrProxyURL   = errors.New("a proxy must be http://HOST:PORT or http://USER:PASSWORD@HOST:PORT")
	ErrProxyLogin = errors.New("the proxy wants a login, and takes none that it was given")
	// ErrProxyRefused is wrapped along with the proxy's own words.
	ErrProxyRefused = errors.New("the proxy refused")
)

// ParseProxy returns the zero Proxy for "". The scheme may be left out, as in the environment.
func ParseProxy(text string) (Proxy, error) {
	if text == "" {
		return Proxy{}, nil
	}
	if !strings.Contains(text, "://") {
		text = "http://" + text
	}
	u, err := url.Parse(text)
	if err != nil || !usable(u) {
		return Proxy{}, ErrProxyURL
	}
	return Proxy{u}, nil
}

func usable(proxy *url.URL) bool {
	return proxy.Scheme == "http" && proxy.Hostname() != "" && strings.Trim(proxy.Path, "/") == ""
}

// to returns nil if there is no proxy for a host:port.
func (p Proxy) to(addr string) (*url.URL, error) {
	if p.url != nil {
		return p.url, nil
	}
	u, err := http.ProxyFromEnvironment(&http.Request{URL: &url.URL{Scheme: "https", Host: addr}})
	if err != nil || u != nil && !usable(u) {
		return nil, ErrProxyURL
	}
	return u, nil
}

// tunnel returns a TCP connection to the proxy, once that leads on to addr. The proxy looks up the name.
func (i Interface) tunnel(ctx context.Context, addr string, m manner) (*conn, error) {
	proxy, err := i.access.Proxy.to(addr)
	if proxy == nil && err == nil {
		return nil, errNoWay
	}
	step := Step{How: Tunnel, To: addr}
	ended := i.try(step)
	if err != nil {
		return nil, ended(err)
	}
	toProxy, err := i.direct(ctx, net.JoinHostPort(proxy.Hostname(), cmp.Or(proxy.Port(), "80")), nil, manner{control: m.control})
	if err != nil {
		return nil, ended(fmt.Errorf("the proxy at %s: %w", proxy.Host, err))
	}
	i.try(toProxy.step)(nil) // it is not the cluster that is to answer there
	letBe := context.AfterFunc(ctx, func() { toProxy.Close() })
	if err = askProxy(toProxy.TCPConn, proxy.User, addr); !letBe() {
		err = ctx.Err()
	}
	if err != nil {
		toProxy.Close()
		return nil, ended(err)
	}
	ended(ErrUnanswered)
	return m.made(ctx, toProxy.leadsBy(step)) // what the handshake shows is of the tunnel, and its success vouches for the proxy's address too
}

// askProxy reads nothing of the server's, which says nothing until TLS has begun.
func askProxy(conn net.Conn, login *url.Userinfo, addr string) error {
	request := &http.Request{Method: http.MethodConnect, URL: &url.URL{Opaque: addr}, Host: addr, Header: http.Header{"User-Agent": {"harborline"}}}
	if login != nil {
		password, _ := login.Password()
		request.Header.Set("Proxy-Authorization", "Basic "+base64.StdEncoding.EncodeToString([]byte(login.Username()+":"+password)))
	}
	if err := request.Write(conn); err != nil {
		return err
	}
	answer, err := http.ReadResponse(bufio.NewReader(io.LimitReader(conn, maxProxyAnswer)), request)
	switch {
	case err != nil:
		return fmt.Errorf("the proxy's answer: %w", err)
	case answer.StatusCode == http.StatusProxyAuthRequired, answer.StatusCode == http.StatusUnauthorized:
		return ErrProxyLogin
	case answer.StatusCode/100 != 2:
		return fmt.Errorf("%w: %d %s", ErrProxyRefused, answer.StatusCode, http.StatusText(answer.StatusCode))
	}
	return nil
}
