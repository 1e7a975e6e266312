package link

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"net/http"
	"sync"
	"time"

	"github.com/klauspost/reedsolomon"
)

const (
	// pieceBytes, with its headers, is two packets: the least that CUBIC sends at once.
	pieceBytes = 2400
	// mostPieces is twice what a round trip of a fleet's reports takes. A larger message has larger pieces.
	mostPieces = 64
	// mostBytes is above the most that Raft sends at once.
	mostBytes = 32 << 20
	// lingers is how long a message's pieces, and then its answer, wait for the other pieces.
	lingers = 3 * Timeout
)

// piecesFor returns how many pieces make a message, and how many to send. At 2% loss, too few come at once for one message in a thousand.
func piecesFor(size int) (need, total int) {
	need = min(size/pieceBytes+1, mostPieces)
	return need, need + 2 + need/6
}

// A header starts each piece.
type header struct {
	Label label
	Index uint8
}

// A label is what the pieces of a message have in common.
type label struct {
	ID          uint64
	Size        uint32
	Need, Total uint8
}

func codeFor(m label) (reedsolomon.Encoder, error) {
	return reedsolomon.New(int(m.Need), int(m.Total-m.Need), reedsolomon.WithCauchyMatrix(), reedsolomon.WithMaxGoroutines(1), reedsolomon.WithInversionCache(false))
}

// cut returns pieces, of which any need make the message.
func cut(id uint64, message []byte, need, total int) ([][]byte, error) {
	m, shards := label{id, uint32(len(message)), uint8(need), uint8(total)}, make([][]byte, total)
	for i := range shards {
		shards[i] = message
	}
	if need > 1 {
		code, err := codeFor(m)
		if err == nil {
			shards, err = code.Split(bytes.Clone(message))
		}
		if err == nil {
			err = code.Encode(shards)
		}
		if err != nil {
			return nil, err
		}
	}
	for i, shard := range shards {
		start, _ := binary.Append(nil, binary.BigEndian, header{m, uint8(i)}) // its size is fixed
		shards[i] = append(start, shard...)
	}
	return shards, nil
}

func join(m label, shards [][]byte, last []byte) ([]byte, error) {
	if m.Need == 1 {
		return last, nil
	}
	var message bytes.Buffer
	code, err := codeFor(m)
	if err == nil {
		err = code.ReconstructData(shards)
	}
	if err == nil {
		err = code.Join(&message, shards, int(m.Size))
	}
	return message.Bytes(), err
}

// A Gatherer puts messages together again. Its zero value is ready, and it is safe for concurrent use.
type Gatherer struct {
	mu      sync.Mutex
	pending map[label]*gathering
}

type gathering struct {
	// shards is nil once the message has been made.
	shards  [][]byte
	arrived int
	forget  *time.Timer
	// answer and err are set before done is closed.
	answer []byte
	err    error
	done   chan struct{}
}

// Serve takes one piece. The one that completes a message has it handled, and that piece and all
// later ones carry the answer back, so that it too gets past a loss.
func (g *Gatherer) Serve(w http.ResponseWriter, r *http.Request, handle func(message []byte) (answer []byte, err error)) {
	var h header
	body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, mostBytes))
	n, short := binary.Decode(body, binary.BigEndian, &h)
	if err = errors.Join(err, short); err != nil || h.Label.Need == 0 || h.Label.Need > h.Label.Total || h.Index >= h.Label.Total {
		http.Error(w, "that is no piece of a message", http.StatusBadRequest)
		return
	}
	m, enough, shards := g.add(h, body[n:])
	if !enough {
		w.WriteHeader(http.StatusAccepted)
		return
	}
	if shards != nil {
		if m.answer, m.err = join(h.Label, shards, body[n:]); m.err == nil {
			m.answer, m.err = handle(m.answer)
		}
		close(m.done)
	}
	select {
	case <-m.done:
		Answer(w, m.answer, m.err)
	case <-r.Context().Done():
		http.Error(w, "given up", http.StatusRequestTimeout)
	}
}

// add returns the shards to the caller whose piece completes the message.
func (g *Gatherer) add(h header, shard []byte) (m *gathering, enough bool, shards [][]byte) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.pending == nil {
		g.pending = map[label]*gathering{}
	}
	if m = g.pending[h.Label]; m == nil {
		m = &gathering{shards: make([][]byte, h.Label.Total), done: make(chan struct{})}
		m.forget = time.AfterFunc(lingers+time.Duration(h.Label.Size)*time.Second/slowestRate, func() {
			g.mu.Lock()
			defer g.mu.Unlock()
			delete(g.pending, h.Label)
		})
		g.pending[h.Label] = m
	}
	if m.shards != nil && m.shards[h.Index] != nil {
		return m, false, nil
	}
	if m.arrived++; m.arrived == int(h.Label.Total) {
		m.forget.Stop()
		delete(g.pending, h.Label)
	}
	if m.shards != nil {
		m.shards[h.Index] = shard
	}
	if m.arrived == int(h.Label.Need) {
		shards, m.shards = m.shards, nil
	}
	return m, m.arrived >= int(h.Label.Need), shards
}

// Answer replies to a Link.
func Answer(w http.ResponseWriter, answer []byte, err error) {
	if err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	w.Header()["Date"], w.Header()["Content-Type"] = nil, nil
	w.Write(answer) // a peer that has gone will ask again
}
