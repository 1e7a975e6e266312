package browser

import (
	"context"
	"errors"
	"iter"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/harborline/harborline"
	"github.com/harborline/harborline/internal/gateway"
	"github.com/harborline/harborline/internal/proving/party"
	"github.com/harborline/harborline/internal/proving/record"
)

// PlayEncoder follows a script with Chromium's VP8 and Opus, through a gateway, in place of synthetic media.
func PlayEncoder(ctx context.Context, shared string, s party.Script) error {
	socket, err := net.ListenPacket("udp4", "127.0.0.1:0")
	if err != nil {
		return err
	}
	feed := &feed{log: s.Log, closed: make(chan struct{}), events: make(chan harborline.Event)}
	g, err := gateway.New(func(context.Context, string) (gateway.Call, error) { return feed, nil }, socket)
	if err != nil {
		return err
	}
	defer g.Close()
	mux := http.NewServeMux()
	mux.Handle("/", g)
	showing, stop := context.WithCancel(ctx)
	defer stop()
	shown := make(chan error, 1)
	go func() { shown <- show(showing, mux, "encoder.html", Window{Film: FilmIn(shared)}) }()

	var unready error
	s.Options.KeyFramesOnly, s.Hear = true, feed.hear
	s.Capture = func(ctx context.Context, call *harborline.Call) {
		if !feed.connect(call) {
			unready = ErrUnfair
		}
		<-ctx.Done()
		feed.connect(nil)
		stop()
	}
	err = party.Play(ctx, s)
	stop()
	return errors.Join(err, unready, <-shown)
}

// A feed is the call as the gateway sees it. The browser starts long before the party dials,
// so frames go nowhere until then. After that they are recorded and passed on.
type feed struct {
	log    *record.Log
	closed chan struct{}
	events chan harborline.Event

	mu    sync.Mutex
	call  *harborline.Call
	heard bool
	// early counts the camera's ticks before the call, by which the gateway's numbers are ahead.
	early, pictures, sounds uint32
}

// connect reports whether the browser was sending already.
func (f *feed) connect(call *harborline.Call) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.call = call
	return f.heard
}

func (f *feed) Orders() []harborline.Order {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.call == nil {
		return nil
	}
	return f.call.Orders()
}

func (f *feed) WriteVideo(captured time.Time, made ...harborline.Encoding) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.call == nil {
		f.early++
		return nil
	}
	for i := range made {
		if !made[i].Key {
			made[i].Ref -= f.early
		}
	}
	f.log.Video(record.TrueTime(captured), f.pictures, made)
	f.pictures++
	return f.call.WriteVideo(captured, made...)
}

func (f *feed) WriteAudio(captured time.Time, data []byte) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.heard = f.heard || len(data) > 0; f.call == nil {
		return nil
	}
	f.log.Audio(record.TrueTime(captured), f.sounds, data)
	f.sounds++
	return f.call.WriteAudio(captured, data)
}

func (f *feed) hear(e harborline.Event) {
	select {
	case f.events <- e:
	case <-f.closed:
	}
}

func (f *feed) Events() iter.Seq2[time.Time, harborline.Event] {
	return func(yield func(time.Time, harborline.Event) bool) {
		for more := true; more; {
			select {
			case e := <-f.events:
				more = yield(time.Now(), e)
			case <-f.closed:
				return
			}
		}
	}
}

// The script does the rest: it reads, and hangs up.

func (f *feed) Read(context.Context) (harborline.Frame, error) {
	<-f.closed
	return harborline.Frame{}, harborline.ErrEnded
}

func (f *feed) Hangup(context.Context) (r harborline.Report, err error) { return r, nil }
func (f *feed) Accepted(context.Context) error                          { return nil }
func (f *feed) Confirm(harborline.Frame, bool)                          {}
func (f *feed) SetState(harborline.State)                               {}
func (*feed) Watch([]gateway.Watcher)                                   {}
func (*feed) MaySend(string) bool                                       { return true }
func (f *feed) AskForKey(string)                                        {}
func (f *feed) Close()                                                  { close(f.closed) }
