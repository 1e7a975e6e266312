package webhooks

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/coordinator/consensus"
	"github.com/harborline/harborline/internal/coordinator/reports/archive"
	"github.com/harborline/harborline/internal/sys/redial"
)

func TestEventsComeThoughTheLeaderHasNoReceiverOrCannotReachIt(t *testing.T) {
	for _, url := range []string{"", "http://backend.test", "http://backend.test/ID"} {
		t.Run(url, func(t *testing.T) {
			simulate(t, func(r *rig) {
				r.cutOff = []int{0, 1}
				r.startThree(func(c *Config) {
					if c.ID < 2 {
						c.URL = strings.Replace(url, "ID", strconv.Itoa(c.ID), 1)
					}
				})
				r.tell("p", 10, "")
				r.file(5)
				r.hasGot(15, 20*time.Second)
				if r.isAtRest(0); (r.nodes[0].Trouble() != nil) != (url == "") {
					r.Errorf("the leader's trouble is %v", r.nodes[0].Trouble())
				}
			})
		})
	}
}

func TestAReceiverThatIsGivenBackIsToldWhatItMissed(t *testing.T) {
	simulate(t, func(r *rig) {
		without := r.config
		without.URL = ""
		var missed time.Time
		for i, c := range []Config{without, r.config, without, r.config} {
			s, stop := r.startWith(c)
			if r.tell("p", 1, ""); i == 2 {
				missed = time.Now()
			}
			time.Sleep(5 * time.Second)
			if stop(); len(r.events) > 0 || i < 3 && (len(r.lost) > 0 || s.Trouble() != nil) {
				r.Errorf("step %d: the outbox keeps %d, the notices are %+v, and the trouble is %v", i, len(r.events), r.lost, s.Trouble())
			}
		}
		r.hasLost(missed, missed)
	})
}

func TestEventsThatHaveLongWaitedAreATrouble(t *testing.T) {
	simulate(t, func(r *rig) {
		r.refuse(refused, all)
		s, _ := r.start()
		time.Sleep(2 * stuckAfter)
		r.tell("p", 1, "")
		if time.Sleep(stuckAfter / 2); s.Trouble() != nil {
			r.Error(s.Trouble())
		}
		if time.Sleep(stuckAfter); s.Trouble() == nil || !strings.Contains(s.Trouble().Error(), "party.joined") {
			r.Errorf("the trouble is %v", s.Trouble())
		}
		r.recover()
		if r.hasGot(1, lastRetry+time.Second); s.Trouble() != nil {
			r.Error(s.Trouble())
		}
	})
}

func TestReportsThatCannotBeReadHoldUpNoOtherAndStayOwed(t *testing.T) {
	simulate(t, func(r *rig) {
		r.refuse(refused, all)
		r.start()
		r.file(20)
		time.Sleep(5 * time.Second)
		r.locked(func() { r.unreadable, r.answer = span{0, 10}, nil })
		r.hasGot(10, lastRetry)
		r.locked(func() { r.unreadable, r.store.Last = span{20, 25}, 30 })
		r.hasGot(25, lastRetry+time.Second)
		r.locked(func() { r.unreadable = span{} })
		r.hasGot(30, lastRetry+time.Second)
		r.isAtRest(0)
	})
}

// A pipes is a listener whose first connection is forgotten on the way, once that is set.
type pipes struct {
	net.Listener
	accepted  chan net.Conn
	dials     atomic.Int64
	forgotten atomic.Bool
}

func (p *pipes) Close() error   { close(p.accepted); return nil }
func (p *pipes) Addr() net.Addr { return new(net.TCPAddr) }

func (p *pipes) Accept() (net.Conn, error) {
	if c, ok := <-p.accepted; ok {
		return c, nil
	}
	return nil, net.ErrClosed
}

func (p *pipes) dial(context.Context, string, string) (net.Conn, error) {
	near, far := net.Pipe()
	if p.accepted <- far; p.dials.Add(1) == 1 {
		return forgettable{near, &p.forgotten}, nil
	}
	return near, nil
}

type forgettable struct {
	net.Conn
	forgotten *atomic.Bool
}

func (c forgettable) Write(b []byte) (int, error) {
	if c.forgotten.Load() {
		return len(b), nil
	}
	return c.Conn.Write(b)
}

func TestABusyConnectionGivesWaySoThatTheReceiversNameIsLookedUpAgain(t *testing.T) {
	simulate(t, func(r *rig) {
		way := &pipes{accepted: make(chan net.Conn)}
		receiver := &http.Server{Handler: http.HandlerFunc(func(http.ResponseWriter, *http.Request) {})}
		go receiver.Serve(way)
		defer receiver.Close()
		s, _ := Open(r.config)
		transport := s.client.Transport.(*redial.Transport).Model
		transport.DialContext, transport.Proxy = way.dial, nil
		for range 45 {
			if !s.post(r.Context(), loss{}.event()) {
				r.Fatal("an event was not taken")
			}
			time.Sleep(time.Second)
		}
		if n := way.dials.Load(); n != 2 {
			r.Errorf("it dialled %d times in 45 s", n)
		}
	})
}

func TestADeadHTTP2ConnectionIsReplaced(t *testing.T) {
	simulate(t, func(r *rig) {
		var h2 http.Protocols
		h2.SetUnencryptedHTTP2(true)
		way := &pipes{accepted: make(chan net.Conn)}
		receiver := &http.Server{Protocols: &h2, Handler: http.HandlerFunc(func(http.ResponseWriter, *http.Request) {})}
		go receiver.Serve(way)
		defer receiver.Close()
		s, _ := Open(r.config)
		transport := s.client.Transport.(*redial.Transport).Model
		transport.Protocols, transport.DialContext, transport.Proxy = &h2, way.dial, nil
		post := func() bool { return s.post(r.Context(), loss{}.event()) }
		if !post() {
			r.Fatal("the first event was not taken")
		}
		if way.forgotten.Store(true); post() {
			r.Fatal("the connection still works")
		} else if !post() {
			r.Error("the next try went the same way")
		}
	})
}

// A loop with no pause would keep the virtual clock from moving.
func TestAStoreThatIsNeverTheSameIsAskedAtTheUsualPace(t *testing.T) {
	simulate(t, func(r *rig) {
		var asked atomic.Int64
		r.config.Reports = func(ctx context.Context, _ archive.Position) (p archive.Page, err error) {
			if asked.Add(1) > 1000 {
				<-ctx.Done()
			}
			return p, ctx.Err()
		}
		r.start()
		if time.Sleep(10 * time.Second); asked.Load() > 200 {
			r.Errorf("it was asked %d times", asked.Load())
		}
	})
}

func TestAKeyInTheReceiversAddressIsNotLogged(t *testing.T) {
	simulate(t, func(r *rig) {
		var log strings.Builder
		r.config.URL, r.config.Log = "http://cut-off.test/?key=hunter2", slog.New(slog.NewTextHandler(&log, nil))
		_, stop := r.start()
		r.tell("p", 1, "")
		time.Sleep(time.Second)
		if stop(); log.Len() == 0 || strings.Contains(log.String(), "hunter2") {
			r.Errorf("the log has %q", log.String())
		}
	})
}

type roundTripper func(*http.Request) (*http.Response, error)

func (f roundTripper) RoundTrip(r *http.Request) (*http.Response, error) { return f(r) }

func TestAWebhookIsSignedByTheClustersDate(t *testing.T) {
	simulate(t, func(r *rig) {
		r.config.Dates = func() consensus.Dates { return consensus.Dates{Now: time.Unix(1_800_000_000, 0)} }
		s, _ := Open(r.config)
		var signed string
		s.client.Transport = roundTripper(func(req *http.Request) (*http.Response, error) {
			signed = req.Header.Get("Webhook-Timestamp")
			return nil, net.ErrClosed
		})
		if s.post(r.Context(), loss{}.event()); signed != "1800000000" {
			r.Errorf("it is dated %q", signed)
		}
	})
}

func TestTheLeaderGoesBackToItsOwnRouteOnceThatWorks(t *testing.T) {
	simulate(t, func(r *rig) {
		var detours atomic.Int64
		r.config.Ask = func(ctx context.Context, id int, q Question) (Answer, error) {
			if q.Post != nil {
				detours.Add(1)
				r.recover() // just then
			}
			return r.ask(ctx, id, q)
		}
		r.refuse(refused, all)
		r.startThree(asUsual)
		r.tell("p", 1, "")
		r.hasGot(1, lastRetry)
		r.tell("p", 10, "")
		if r.hasGot(11, time.Second); detours.Load() != 1 {
			r.Errorf("%d events went through another coordinator", detours.Load())
		}
	})
}

func TestNoEventGoesToTheURLThatOnlyOneCoordinatorHas(t *testing.T) {
	for odd := range 3 {
		t.Run("", func(t *testing.T) {
			simulate(t, func(r *rig) {
				r.refuse(refused, all)
				r.startThree(func(c *Config) {
					if c.ID == odd {
						c.URL = "http://staging.test"
					}
				})
				time.Sleep(2 * watchEvery)
				r.tell("p", 10, "")
				time.Sleep(20 * time.Second)
				r.recover()
				if r.hasGot(10, lastRetry); r.nodes[0].Trouble() == nil {
					r.Error("it is no trouble")
				}
			})
		})
	}
}

func TestEventsWaitForTheOnlyCoordinatorWithAReceiverToStart(t *testing.T) {
	simulate(t, func(r *rig) {
		for id := range 2 {
			c := r.node(id)
			c.URL = ""
			r.startWith(c)
		}
		r.tell("p", 10, "")
		time.Sleep(10 * time.Second)
		r.startWith(r.node(2))
		r.hasGot(10, 5*time.Second)
	})
}

func TestAnOutvotedURLIsSentNothingThoughOneOfTheOthersIsLateToRestart(t *testing.T) {
	simulate(t, func(r *rig) {
		wrong := r.node(0)
		wrong.URL = "http://staging.test"
		r.startWith(r.node(1))
		_, stopThird := r.startWith(r.node(2))
		_, stop := r.startWith(wrong)
		r.tell("before", 10, "")
		r.hasGot(10, 10*time.Second)
		stop()
		stopThird()
		r.tell("after", 10, "")
		r.startWith(wrong)
		r.hasGot(20, 10*time.Second)
		r.locked(func() {
			if r.strayed > 0 {
				r.Errorf("it was sent %d", r.strayed)
			}
		})
	})
}
