package registrar

import (
	"encoding/binary"
	"errors"
	"time"
)

// Every coordinator reads every Hello's batch, so it is not JSON. Its fields are varints, and bytes after their length.
// Each member ends with bytes that a later release may put more fields in, and that this one skips.

// A coder writes or reads, so that one list of fields serves both.
type coder struct {
	b             []byte
	reads, broken bool
}

func number[T ~int | ~int64 | ~uint8 | ~uint32 | ~uint64](c *coder, n *T) {
	if !c.reads {
		c.b = binary.AppendUvarint(c.b, uint64(*n))
	} else if v, size := binary.Uvarint(c.b); size > 0 {
		*n, c.b = T(v), c.b[size:]
	} else {
		*n, c.b, c.broken = 0, nil, true
	}
}

// length is never more than the bytes that are left to read.
func (c *coder) length(n int) int {
	if number(c, &n); c.reads && uint(n) > uint(len(c.b)) {
		n, c.b, c.broken = 0, nil, true
	}
	return n
}

func text[T string | []byte](c *coder, t *T) {
	if n := c.length(len(*t)); !c.reads {
		c.b = append(c.b, *t...)
	} else if n > 0 {
		*t, c.b = T(c.b[:n:n]), c.b[n:]
	}
}

func (c *coder) flag(set *bool) {
	n := 0
	if *set {
		n = 1
	}
	number(c, &n)
	*set = n != 0
}

func (c *coder) age(age **time.Duration) {
	has := *age != nil
	if c.flag(&has); has && c.reads {
		*age = new(time.Duration)
	}
	if has {
		number(c, *age)
	}
}

func each[T any](c *coder, all *[]T, code func(*T, *coder)) {
	for i, n := 0, c.length(len(*all)); i < n && !c.broken; i++ {
		if c.reads {
			*all = append(*all, *new(T))
		}
		code(&(*all)[i], c)
	}
}

func (b *Batch) code(c *coder) {
	number(c, &b.From)
	each(c, &b.Calls, func(s *sharedCall, c *coder) {
		text(c, &s.ID)
		each(c, &s.Members, (*sharedMember).code)
	})
}

func (s *sharedMember) code(c *coder) {
	m, n := &s.Member, &s.Note
	text(c, &m.Party)
	text(c, &m.Signer)
	text(c, &s.Region)
	text(c, (*string)(&m.Left))
	for _, b := range [...]*[]byte{&n.Key, &n.Where, &n.Sealed} {
		text(c, b)
	}
	for _, v := range [...]*uint64{(*uint64)(&m.Holder), &m.Number, &s.Sum, &s.Said, &n.Version} {
		number(c, v)
	}
	for _, v := range [...]*int64{&m.Issued, &m.Expires, &m.Since, &n.AgeMs} {
		number(c, v)
	}
	for _, v := range [...]*time.Duration{&m.Version, &m.Joined, &m.LeftAt, &s.Left} {
		number(c, v)
	}
	number(c, &m.Slot)
	number(c, &m.Visit)
	number(c, &m.Returns)
	c.flag(&s.Came)
	c.flag(&s.InTouch)
	c.age(&s.Heard)
	c.age(&s.Witnessed)
	c.age(&s.Seen)
	text(c, new([]byte))
}

// Encode returns what ParseBatch reads.
func (b Batch) Encode() []byte {
	const usualCall = 800
	c := coder{b: make([]byte, 0, usualCall*len(b.Calls))}
	b.code(&c)
	return c.b
}

// ParseBatch returns a Batch that shares its bytes.
func ParseBatch(encoded []byte) (b Batch, _ error) {
	c := coder{b: encoded, reads: true}
	if b.code(&c); c.broken || len(c.b) > 0 {
		return Batch{}, errors.New("that is no batch of notes")
	}
	return b, nil
}
