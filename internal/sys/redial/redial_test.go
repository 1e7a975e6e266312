package redial

import (
	"bufio"
	"context"
	"fmt"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestRequestsFollowANameThoughTheOldMachineGoesOnAnswering(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var machine, dials, open atomic.Int32
		transport := &Transport{Model: &http.Transport{IdleConnTimeout: time.Hour, DialContext: func(context.Context, string, string) (net.Conn, error) {
			near, far := net.Pipe()
			dials.Add(1)
			open.Add(1)
			go func(this int32) {
				defer open.Add(-1)
				for in := bufio.NewReader(far); ; fmt.Fprintf(far, "HTTP/1.1 204 No Content\r\nMachine: %d\r\n\r\n", this) {
					if _, err := http.ReadRequest(in); err != nil {
						return
					}
				}
			}(machine.Load())
			return near, nil
		}}}
		defer transport.CloseIdleConnections()
		var answering string
		for range Every/time.Second + 2 {
			answer, err := (&http.Client{Transport: transport}).Get("http://app.test/")
			if err != nil {
				t.Fatal(err)
			}
			answering = answer.Header.Get("Machine")
			machine.Store(1)
			time.Sleep(time.Second)
		}
		if answering != "1" || dials.Load() != 2 || open.Load() != 1 {
			t.Errorf("machine %s answers, after %d dials, of which %d are open", answering, dials.Load(), open.Load())
		}
	})
}
