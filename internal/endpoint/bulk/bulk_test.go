package bulk

import (
	"errors"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/endpoint/body"
	"github.com/harborline/harborline/internal/endpoint/event"
)

// An end is a Pair, with what its application has been told.
type end struct {
	Pair
	offers    []event.FileOffer
	withdrawn []string
}

func newEnd() *end {
	e := &end{Pair: Pair{Shared: new(Shared)}}
	e.Events = func(_ time.Duration, what event.Event) {
		if offer, ok := what.(event.FileOffer); ok {
			e.offers = append(e.offers, offer)
		} else {
			e.withdrawn = append(e.withdrawn, what.(event.FileWithdrawn).Why)
		}
	}
	return e
}

// talk passes offers one way, and statuses back.
func talk(now time.Duration, from, to *end) {
	from.Poll(now, func(b []byte) { to.TakeOffer(now, b) })
	to.Poll(now, func(b []byte) { from.TakeStatus(b) })
}

func accepted(t testing.TB, size int64) (from, to *end, out *Outgoing, in *Incoming) {
	from, to = newEnd(), newEnd()
	out, err := from.Offer(0, event.File{Name: "x", Size: size})
	if err != nil {
		t.Fatal(err)
	}
	talk(0, from, to)
	in = to.Offered(to.offers[0].ID)
	in.Accept()
	talk(0, from, to)
	return from, to, out, in
}

func TestTheLastByteOfAWrongFileIsNeverRead(t *testing.T) {
	from, to, out, in := accepted(t, 5)
	out.Write([]byte("right"))
	from.Next(Chance{Room: body.Max})
	to.TakeChunk(body.Chunk{Number: uint32(out.ID), Data: []byte("wrong")}.Append(nil))
	read := in.Read(make([]byte, 9))
	talk(time.Second, from, to)
	if read += in.Read(make([]byte, 9)); read == 5 || in.Outcome != Corrupt || out.Outcome != Corrupt {
		t.Errorf("%d bytes were read, and the ends have %q and %q", read, in.Outcome, out.Outcome)
	}
}

func TestAnOfferThatIsNotAcceptedEndsAtBothEnds(t *testing.T) {
	for want, withdrawn := range map[Outcome]string{Refused: "", Cancelled: "cancelled", NotTaken: "not_taken"} {
		from, to := newEnd(), newEnd()
		out, _ := from.Offer(0, event.File{Name: "x", Size: 1})
		talk(0, from, to)
		switch want {
		case Refused:
			to.Offered(to.offers[0].ID).Cancel()
		case Cancelled:
			out.Cancel()
		}
		for now := time.Second; now < OfferLasts+5*time.Second; now += time.Second {
			talk(now, from, to)
		}
		if out.Outcome != want || strings.Join(to.withdrawn, ",") != withdrawn {
			t.Errorf("want %q: the sender has %q, and the receiver heard %q", want, out.Outcome, to.withdrawn)
		}
		if len(to.offers) != 1 || len(from.out)+len(to.in) > 0 {
			t.Errorf("%q: it was offered %d times, or is still kept", want, len(to.offers))
		}
	}
}

func TestAFileThatIsNotReadHoldsItsSenderToAWindow(t *testing.T) {
	_, to, out, in := accepted(t, MaxSize)
	if n := out.Write(make([]byte, 3*window)); n != window || len(in.ring) != window {
		t.Errorf("the sender holds %d bytes, and the receiver %d", n, len(in.ring))
	}
	if to.TakeChunk(body.Chunk{Number: uint32(out.ID), Offset: window, Data: make([]byte, block)}.Append(nil)) == nil {
		t.Error("took a chunk beyond the window")
	}
}

func TestAReceiverCannotClaimWhatWasNeverSent(t *testing.T) {
	from, _, out, _ := accepted(t, 100)
	from.TakeStatus(body.FileStatus{Number: uint32(out.ID), Ended: byte(Done), Arrived: 100, Read: 100}.Append(nil))
	if out.Outcome.Err() == nil {
		t.Errorf("it ended as %q", out.Outcome)
	}
}

func TestBadFilesAreRefusedAtBothEnds(t *testing.T) {
	for _, f := range []event.File{
		{Name: "x", Size: MaxSize + 1}, {Name: "x", Size: -1}, {}, {Name: "../x"}, {Name: `c:\x`}, {Name: "\xff"}, {Name: strings.Repeat("x", 255)},
		{Name: "x", Type: "a\r\nb"}, {Name: "x", Type: strings.Repeat("x", 101)},
	} {
		e := newEnd()
		if _, err := e.Offer(0, f); (err == nil) != (f.Name != "x") { // a sender's own name is made to fit
			t.Errorf("offering %+v: %v", f, err)
		}
		if err := e.TakeOffer(0, body.FileOffer{Number: 1, File: f}.Append(nil)); err == nil || len(e.offers) > 0 {
			t.Errorf("was offered %+v", f)
		}
	}
	e := newEnd()
	for i := range MaxOpen + 1 {
		if _, err := e.Offer(0, event.File{Name: "x"}); errors.Is(err, ErrTooMany) != (i == MaxOpen) {
			t.Errorf("file %d: %v", i, err)
		}
	}
}

func TestALongOrOddNameIsMadeToFit(t *testing.T) {
	for name, want := range map[string]string{
		"рана 傷.jpg": "рана 傷.jpg", "": "file", `left\arm.png`: "left_arm.png", "../x": ".._x", "a\xffb": "a_b",
		strings.Repeat("я", 130) + ".jpeg": strings.Repeat("я", 124) + ".jpeg",
		strings.Repeat("傷", 100):           strings.Repeat("傷", 84),
		"a." + strings.Repeat("x", 300):    "a." + strings.Repeat("x", 252),
	} {
		if out, err := newEnd().Offer(0, event.File{Name: name}); err != nil || out.Name != want {
			t.Errorf("%q became %+v, want %q: %v", name, out, want, err)
		}
	}
}

func TestANameIsMadeThatOfAPlainFile(t *testing.T) {
	for name, want := range map[string]string{
		"рана 傷.jpg": "рана 傷.jpg", "..": "_", ".": "_", ".bashrc": "_.bashrc", "c:x": "c_x", "nul.txt": "_nul.txt", "COM1": "_COM1",
		"a\x00b\n": "a_b_", "photo\u202egpj.exe": "photo_gpj.exe", "x.exe. ": "x.exe", "<b>": "_b_",
	} {
		e := newEnd()
		if e.TakeOffer(0, body.FileOffer{Number: 1, File: event.File{Name: name}}.Append(nil)); e.offers[0].Name != want {
			t.Errorf("%q became %q, want %q", name, e.offers[0].Name, want)
		}
	}
}

func TestAFloodOfOffersTakesBoundedMemoryAndFewEvents(t *testing.T) {
	const lasts = 100 * time.Second
	e := newEnd()
	for n := uint32(1); n < 100_000; n++ {
		now, offer := time.Duration(n)*time.Millisecond, body.FileOffer{Number: n, File: event.File{Name: "x", Size: MaxSize}}
		e.TakeOffer(now, offer.Append(nil))
		offer.Ended = byte(Cancelled)
		e.TakeOffer(now, offer.Append(nil))
		if n%100 == 0 {
			e.Poll(now, func([]byte) {})
		}
		if len(e.in) > MaxOpen || len(e.answers) > MaxOpen || len(e.ended) > mostEnded {
			t.Fatalf("it keeps %d files, %d answers and %d outcomes", len(e.in), len(e.answers), len(e.ended))
		}
	}
	if n := len(e.offers); n < MaxOpen || n > int(lasts/offerEvery)+MaxOpen+1 {
		t.Errorf("the application heard of %d", n)
	}
	heard := len(e.offers)
	if e.TakeOffer(time.Hour, body.FileOffer{Number: 1, File: event.File{Name: "x"}}.Append(nil)); len(e.offers) > heard {
		t.Error("the first was offered again")
	}
}

func FuzzAPeersWord(f *testing.F) {
	f.Add(body.FileOffer{Number: 2, File: event.File{Name: "x", Size: 9}}.Append(nil), body.Chunk{Number: 1, Offset: 64, Data: make([]byte, 36)}.Append(nil),
		body.FileStatus{Number: 1, Accepted: true, Arrived: 7, Read: 3}.Append(nil))
	f.Fuzz(func(t *testing.T, offer, chunk, status []byte) {
		from, to, out, in := accepted(t, 100)
		out.Write(make([]byte, 100))
		from.Next(Chance{Room: body.Max})
		if len(offer) > 0 && len(status) > 0 {
			to.TakeOffer(0, offer)
			from.TakeStatus(status)
		}
		to.TakeChunk(chunk)
		from.Next(Chance{Room: 200})
		in.Read(make([]byte, 200))
		talk(time.Second, from, to)
		for _, o := range to.offers {
			if !filepath.IsLocal(o.Name) || filepath.Base(o.Name) != o.Name {
				t.Errorf("%q is a path", o.Name)
			}
		}
	})
}
