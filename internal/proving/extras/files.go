package extras

import (
	"fmt"
	"hash/crc32"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/harborline/harborline/internal/endpoint/event"
	"github.com/harborline/harborline/internal/proving/record"
	"github.com/harborline/harborline/internal/proving/scenario"
)

// An Outgoing is a file that was offered.
type Outgoing interface {
	// Write takes what there is room for. The error is io.EOF once the file is delivered.
	Write([]byte) (int, error)
	Cancel()
}

// An Incoming is a file that was accepted. Read returns nothing while nothing has come.
type Incoming = io.Reader

// A tally is the line that will be written when a file ends.
type tally struct {
	record.File
	sum uint32
}

func (t *tally) add(b []byte) {
	t.Bytes, t.sum = t.Bytes+int64(len(b)), crc32.Update(t.sum, crc32.IEEETable, b)
}

// ended records the end of a file, unless err is nil.
func (p *Player) ended(now time.Duration, t *tally, err error) bool {
	if err == nil {
		return false
	}
	if t.State, t.Sum = record.FileDone, fmt.Sprintf("%08x", t.sum); err != io.EOF {
		t.State, t.Why = record.FileFailed, err.Error()
	}
	p.Log.Write(p.Epoch+now, t.File)
	return true
}

const piece = 32 << 10

// Sending returns a step for each file that no earlier life has offered. Call each once more after the hang-up.
func (p *Player) Sending() (steps []Step) {
	for i, spec := range p.Files {
		offer := record.File{From: p.Party, To: spec.To, Name: fmt.Sprint("file-", i), State: record.FileOffered, Bytes: spec.Bytes}
		if !slices.ContainsFunc(p.Past, func(e record.Entry) bool { line, _ := e.Line.(record.File); return line == offer }) {
			steps = append(steps, (&sending{Player: p, spec: spec, tally: tally{File: offer}, content: rand.NewChaCha8([32]byte{byte(i)})}).run)
		}
	}
	return steps
}

type sending struct {
	*Player
	spec    scenario.File
	tally   tally
	file    Outgoing
	content io.Reader
	next    []byte
}

func (s *sending) run(now time.Duration) time.Duration {
	if now < s.spec.At {
		return s.spec.At
	}
	if s.file == nil {
		file, err := s.Call.OfferFile(s.spec.To, event.File{Name: s.tally.Name, Size: s.spec.Bytes}, s.spec.Hurry)
		if err != nil {
			return now + lookEvery // until its receiver has come
		}
		s.Log.Write(s.Epoch+now, s.tally.File)
		s.file, s.tally.Bytes = file, 0
	}
	if s.spec.Cancel > 0 && now >= s.spec.Cancel {
		s.file.Cancel()
	}
	for {
		if len(s.next) == 0 {
			s.next = make([]byte, min(s.spec.Bytes-s.tally.Bytes, piece))
			s.content.Read(s.next)
		}
		n, err := s.file.Write(s.next)
		if s.tally.add(s.next[:n]); s.ended(now, &s.tally, err) {
			return Never
		}
		if s.next = s.next[n:]; n == 0 {
			return now + lookEvery
		}
	}
}

// Receiving accepts every file, and reads it as it comes. Call it once more after the hang-up.
func (p *Player) Receiving() Step {
	type receiving struct {
		tally
		file Incoming
	}
	var open []*receiving
	b := make([]byte, piece)
	return func(now time.Duration) time.Duration {
		for file, offer := p.Call.NextFile(); file != nil; file, offer = p.Call.NextFile() {
			line := record.File{From: offer.From, To: p.Party, Name: offer.Name, State: record.FileAccepted}
			p.Log.Write(p.Epoch+now, line)
			open = append(open, &receiving{tally{File: line}, file})
		}
		open = slices.DeleteFunc(open, func(r *receiving) bool {
			for {
				n, err := r.file.Read(b)
				if r.add(b[:n]); n == 0 {
					return p.ended(now, &r.tally, err)
				}
			}
		})
		return now + lookEvery
	}
}
