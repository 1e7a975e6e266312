// Package websocket is the server's end of RFC 6455, as a stream of the messages' bytes.
//
// Unlike the libraries', a Read that fails beneath can be tried again, and goes on where it was. So one goroutine can serve many.
// It takes no extensions or subprotocols, and pages of any origin: a ticket is what admits them.
package websocket

import (
	"bufio"
	"crypto/sha1"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"math/bits"
	"net/http"
	"strings"
	"sync"
)

// mostRequest is several times what a browser says to open a WebSocket.
const mostRequest = 16 << 10

// The parts of a frame's first two bytes.
const (
	final, reserved, opcode = 0x80, 0x70, 0x0f
	masked, length          = 0x80, 0x7f
	// A length of twoBytes or eightBytes says how many follow, with the real one.
	twoBytes, eightBytes = 126, 127
)

// The opcodes. Those from opClose on are of control frames.
const opBinary, opClose, opPing, opPong = 0x2, 0x8, 0x9, 0xa

const (
	maskSize      = 4
	longestHeader = 2 + 8 + maskSize
)

// ErrMalformed is a frame that no client may send.
var ErrMalformed = errors.New("a malformed WebSocket frame")

// A Conn is not safe for concurrent use.
type Conn struct {
	under io.ReadWriter
	// header has so many bytes of the next frame's, once left is 0.
	header [longestHeader]byte
	have   uint8
	// The frame in hand has left bytes to come. mask is turned so that its low byte is for the next.
	op   byte
	mask uint32
	left uint64
	// control is a control frame's payload so far.
	control []byte
}

// Accept answers a request to open one.
func Accept(under io.ReadWriter) (*Conn, error) {
	// Nothing follows the request until it is answered, so this reader's buffer can be dropped.
	r, err := http.ReadRequest(bufio.NewReader(io.LimitReader(under, mostRequest)))
	if err != nil {
		return nil, err
	}
	key := r.Header.Get("Sec-WebSocket-Key")
	nonce, _ := base64.StdEncoding.DecodeString(key)
	upgrades := r.Method == http.MethodGet && strings.EqualFold(r.Header.Get("Upgrade"), "websocket")
	if !upgrades || r.Header.Get("Sec-WebSocket-Version") != "13" || len(nonce) != 16 {
		_, _ = io.WriteString(under, "HTTP/1.1 426 Upgrade Required\r\nUpgrade: websocket\r\nSec-WebSocket-Version: 13\r\nConnection: Upgrade, close\r\nContent-Length: 0\r\n\r\n")
		return nil, errors.New("not a request for a WebSocket")
	}
	proof := sha1.Sum([]byte(key + "258EAFA5-E914-47DA-95CA-C5AB0DC85B11"))
	_, err = fmt.Fprintf(under, "HTTP/1.1 101 Switching Protocols\r\nUpgrade: websocket\r\nConnection: Upgrade\r\nSec-WebSocket-Accept: %s\r\n\r\n",
		base64.StdEncoding.EncodeToString(proof[:]))
	return &Conn{under: under}, err
}

// Read returns bytes of messages, whatever their bounds. It answers pings, and a close, which it then reports as io.EOF.
func (c *Conn) Read(b []byte) (n int, err error) {
	for n == 0 && err == nil && len(b) > 0 {
		switch {
		case c.op >= opClose:
			err = c.readControl()
		case c.left > 0:
			n, err = c.readPayload(b)
		default:
			err = c.readHeader()
		}
	}
	return n, err
}

func (c *Conn) headerSize() uint8 {
	switch {
	case c.have < 2 || c.header[1]&length < twoBytes:
		return 2 + maskSize
	case c.header[1]&length == twoBytes:
		return 2 + 2 + maskSize
	}
	return longestHeader
}

func (c *Conn) readHeader() error {
	for c.have < c.headerSize() {
		n, err := c.under.Read(c.header[c.have:c.headerSize()])
		if c.have += uint8(n); err != nil {
			return err
		}
	}
	h, op := c.header[:c.have], c.header[0]&opcode
	size := uint64(h[1] & length)
	known := op <= opBinary
	if op >= opClose {
		known = op <= opPong && h[0]&final != 0 && size < twoBytes
	}
	if !known || h[0]&reserved != 0 || h[1]&masked == 0 {
		return ErrMalformed
	}
	if size == twoBytes {
		size = uint64(binary.BigEndian.Uint16(h[2:]))
	} else if size == eightBytes {
		size = binary.BigEndian.Uint64(h[2:])
	}
	c.op, c.left, c.mask, c.have = op, size, binary.LittleEndian.Uint32(h[len(h)-maskSize:]), 0
	return nil
}

func (c *Conn) readPayload(b []byte) (int, error) {
	n, err := c.under.Read(b[:min(uint64(len(b)), c.left)])
	b, c.left = b[:n], c.left-uint64(n)
	for wide := uint64(c.mask)<<32 | uint64(c.mask); len(b) >= 8; b = b[8:] {
		binary.LittleEndian.PutUint64(b, binary.LittleEndian.Uint64(b)^wide)
	}
	for i := range b {
		b[i], c.mask = b[i]^byte(c.mask), bits.RotateLeft32(c.mask, -8)
	}
	return n, err
}

func (c *Conn) readControl() error {
	for c.left > 0 {
		if c.control == nil {
			c.control = make([]byte, 0, c.left)
		}
		n, err := c.readPayload(c.control[len(c.control):cap(c.control)])
		if c.control = c.control[:len(c.control)+n]; err != nil {
			return err
		}
	}
	op, payload := c.op, c.control
	c.op, c.control = opBinary, nil
	switch op {
	case opPing:
		return c.writeFrame(opPong, payload)
	case opClose:
		_ = c.writeFrame(opClose, payload[:min(len(payload), 2)&^1]) // its code, if it has one
		return io.EOF
	}
	return nil
}

// Write sends one message, of up to 65,535 bytes, by one write beneath.
func (c *Conn) Write(b []byte) (int, error) {
	if len(b) > math.MaxUint16 {
		return 0, io.ErrShortWrite
	}
	return len(b), c.writeFrame(opBinary, b)
}

var spareFrames = sync.Pool{New: func() any { return new([]byte) }}

func (c *Conn) writeFrame(op byte, payload []byte) error {
	room := spareFrames.Get().(*[]byte)
	defer spareFrames.Put(room)
	frame := append((*room)[:0], final|op, byte(min(len(payload), twoBytes)))
	if len(payload) >= twoBytes {
		frame = binary.BigEndian.AppendUint16(frame, uint16(len(payload)))
	}
	*room = append(frame, payload...)
	_, err := c.under.Write(*room)
	return err
}
