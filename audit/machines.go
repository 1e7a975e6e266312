//go:build linux

package main

import (
	"encoding/binary"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"time"
)

// machine is one machine's part in a play on separate ones. The script of that name gives it its arguments and its environment.
func machine(args []string) {
	reference := os.Getenv("AUDIT_TIME")
	_, port, err := net.SplitHostPort(reference)
	if check(err); args[0] == "time" {
		serveTime(":" + port)
	}
	r := &Rig{Binary: filepath.Join(os.Getenv("AUDIT_BIN"), "harborline"), Keys: filepath.Join(os.Getenv("AUDIT_BIN"), "keys"), Dir: os.Getenv("AUDIT_RECORD")}
	for i, name := range strings.Split(os.Getenv("AUDIT_COORDINATORS"), ",") {
		r.Coordinators = append(r.Coordinators, &Node{Host: &Host{Addr: name}, Name: fmt.Sprint("c", i)})
	}
	r.log = open(filepath.Join(r.Dir, "rig.log"))
	followTime(reference, r.log)
	span := func() (from, until int64) {
		from = must(time.ParseDuration(args[1])).Microseconds()
		return from, from + must(time.ParseDuration(args[2])).Microseconds()
	}
	switch args[0] {
	case "note":
		r.log.put(strings.ReplaceAll(strings.Join(args[1:], " "), "NOW", fmt.Sprint(now())))
	case "callers":
		o := Rota{Keys: r.Keys, Dir: r.Dir, Slot: must(strconv.Atoi(args[3])), Lines: 8, Length: 30e6}
		o.App = App{URL: r.URL(), Kbps: 800, Outbox: filepath.Join(r.Dir, "outboxes", args[3])}
		o.From, o.Until = span()
		o.play()
	case "clerk":
		r.open()
		r.clerk, r.bucket, r.Sealing = newClerk(r, ":9000"), newBucket(":9001", r.Dir), true
		for _, n := range r.Coordinators {
			r.log.put("coordinator", n.Name)
		}
		from, until := span()
		sleepUntil(from)
		r.log.put("began")
		r.log.put("unhurried")
		r.Work(200)
		sleepUntil(until)
		r.clerk.stop()
		sleep(40) // for the last hang-ups
		r.Conclude()
	}
}

// ahead turns this machine's monotonic clock into the reference machine's.
var ahead atomic.Int64

// serveTime makes this machine the reference. It answers any datagram of eight bytes with the time.
func serveTime(addr string) {
	for c, b := must(net.ListenPacket("udp", addr)), make([]byte, 8); ; {
		n, from, err := c.ReadFrom(b)
		if check(err); n == len(b) {
			c.WriteTo(binary.BigEndian.AppendUint64(nil, uint64(now())), from)
		}
	}
}

// followTime sets true time by the reference, and again every few seconds. Each setting is recorded with its greatest error.
func followTime(addr string, log record) {
	const never = 1e6
	set := func() bool {
		best, offset := int64(never), int64(0)
		for range 20 {
			if o, trip, err := askTime(addr); err == nil && trip < best {
				best, offset = trip, o
			}
		}
		if ahead.Add(offset); best < never {
			log.put("clock", best/2)
		}
		return best < never
	}
	for !set() {
		sleep(1)
	}
	go func() {
		for range time.Tick(5 * time.Second) {
			set()
		}
	}()
}

func askTime(addr string) (offset, trip int64, err error) {
	c, err := net.Dial("udp", addr)
	if err != nil {
		return 0, 0, err
	}
	defer c.Close()
	c.SetDeadline(time.Now().Add(100 * time.Millisecond))
	b, sent := make([]byte, 8), now()
	c.Write(b)
	_, err = c.Read(b)
	trip = now() - sent
	return int64(binary.BigEndian.Uint64(b)) - sent - trip/2, trip, err
}
