package gateway_test

import (
	"context"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/harborline"
	"github.com/harborline/harborline/internal/gateway"
	"github.com/harborline/harborline/internal/proving/browser"
	"github.com/harborline/harborline/internal/proving/need"
)

// A mirror is a call that gives a tool its own pictures back, and every lateEvery-th of them too late.
type mirror struct {
	*stage
	number             uint32
	wantsKey           atomic.Bool
	late, played, keys atomic.Int32
}

const lateEvery = 20

func (m *mirror) Orders() []harborline.Order {
	return []harborline.Order{{Kbps: 300, Key: m.wantsKey.Load()}}
}

func (m *mirror) WriteVideo(_ time.Time, made ...harborline.Encoding) error {
	for _, e := range made {
		if e.Key {
			m.keys.Add(1)
			m.wantsKey.Store(false)
		}
		select {
		case m.frames <- harborline.Frame{From: "mirror", Kind: harborline.Video, Number: m.number, Encoding: e, DecodeOnly: m.number%lateEvery == 0}:
		case <-m.closed:
		}
	}
	m.number++
	return nil
}

func (m *mirror) AskForKey(string) { m.wantsKey.Store(true) }

func (m *mirror) Confirm(f harborline.Frame, played bool) {
	if played {
		m.played.Add(1)
	} else if f.DecodeOnly {
		m.late.Add(1)
	}
}

// The page counts all that its decoder puts out, whatever the timestamps.
func TestABrowserThatWatchesDecodesNoLatePictureForShow(t *testing.T) {
	need.Time(t)
	need.Program(t, browser.Program)
	film := filepath.Join(t.TempDir(), "film.y4m")
	if err := browser.WriteFilm(film); err != nil {
		t.Fatal(err)
	}
	for _, codec := range []string{"VP8", "H264"} {
		t.Run(codec, func(t *testing.T) {
			m := &mirror{stage: &stage{frames: make(chan harborline.Frame), closed: make(chan struct{})}}
			d := &desk{t: t, name: "tech"}
			d.open(func(context.Context, string) (gateway.Call, error) { return m, nil }, "token", film, codec)
			d.await("pictures among late ones", func(s sight) bool {
				if played := int(m.played.Load()); s.Pictures > played+1 { // one may be about to be confirmed
					t.Fatalf("%d pictures were shown, and only %d were in time", s.Pictures, played)
				}
				return m.late.Load() >= 15 && s.Pictures > 100
			})
			t.Logf("%d played, %d late, %d key frames", m.played.Load(), m.late.Load(), m.keys.Load())
		})
	}
}
