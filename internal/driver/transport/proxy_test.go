package transport

import (
	"errors"
	"io"
	"net"
	"strings"
	"testing"
)

func TestAProxyThatCannotWorkIsRefusedWithoutShowingItsPassword(t *testing.T) {
	for text, good := range map[string]bool{
		"": true, "proxy:3128": true, "http://anna:s%40same@proxy/": true, "http://[2001:db8::1]:80": true,
		"socks5://anna:sesame@proxy:1080": false, "https://proxy": false, "http://anna:sesame@": false,
		"http://proxy/wpad.pac": false, "http://anna:sesame%@proxy": false,
	} {
		if _, err := ParseProxy(text); (err == nil) != good || err != nil && strings.Contains(err.Error(), "sesame") {
			t.Errorf("%q gave %v", text, err)
		}
	}
}

func TestAProxysAnswerIsReadInBoundedMemory(t *testing.T) {
	ours, theirs := net.Pipe()
	defer ours.Close()
	go io.Copy(io.Discard, theirs)
	go func() {
		for _, err := io.WriteString(theirs, "HTTP/1.1 200 OK\r\n"); err == nil; {
			_, err = io.WriteString(theirs, "Padding: without end\r\n")
		}
	}()
	if err := askProxy(ours, nil, "c0.test:443"); err == nil || errors.Is(err, ErrProxyRefused) {
		t.Errorf("an endless answer gave %v", err)
	}
}
