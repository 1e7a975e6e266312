package phone

import (
	"slices"

	"github.com/harborline/harborline"
)

// The SDK's limits.
const (
	DeadlineMicros  = int64(harborline.Deadline / 1000)
	MaxAudioBytes   = int32(harborline.MaxAudioBytes)
	MaxVideoBytes   = int32(harborline.MaxVideoBytes)
	MaxMessageBytes = int32(harborline.MaxMessageBytes)
)

// Orders say how to encode the next video frame: one for each layer, and none if it is to be skipped.
type Orders struct {
	Serial int64
	all    []harborline.Order
}

// Orders is to be asked once for each tick, just before encoding.
func (c *Call) Orders() *Orders { return &Orders{serial(), c.call.Orders()} }

// Count returns how many there are.
func (o *Orders) Count() int32 { return int32(len(o.all)) }

// Get returns one of them, or nil.
func (o *Orders) Get(i int32) *Order {
	if i < 0 || i >= o.Count() {
		return nil
	}
	order := o.all[i]
	return &Order{Layer: int32(order.Layer), Kbps: order.Kbps, Key: order.Key, Ref: int64(order.Ref), keep: order.Keep}
}

// An Order asks for one Layer at a target of Kbps, either as a Key frame or predicted from frame number Ref.
type Order struct {
	Layer int32
	Kbps  float64
	Key   bool
	Ref   int64
	keep  []uint32
}

// KeepCount returns how many frames to hold as references afterwards, at most eight.
func (o *Order) KeepCount() int32 { return int32(len(o.keep)) }

// Keep returns the number of one of them, or -1.
func (o *Order) Keep(i int32) int64 {
	if i < 0 || i >= o.KeepCount() {
		return -1
	}
	return int64(o.keep[i])
}

// A Picture is what the encoder made of one tick of the camera. It is for one thread at a time.
type Picture struct {
	Serial int64
	layers []harborline.Encoding
}

// NewPicture has no layers.
func NewPicture() *Picture { return &Picture{Serial: serial()} }

// Add copies one layer. Key and ref say what the encoder really did.
func (p *Picture) Add(layer int32, key bool, ref int64, data []byte) {
	p.layers = append(p.layers, harborline.Encoding{Layer: int(layer), Key: key, Ref: uint32(ref), Data: slices.Clone(data)})
}

// WriteVideo sends the camera's next tick, captured at a time by Now. Call it 30 times a second, with nil for one that was skipped.
func (c *Call) WriteVideo(captured int64, p *Picture) error {
	return c.call.WriteVideo(timeOf(captured), p.encodings()...)
}

func (p *Picture) encodings() []harborline.Encoding {
	if p == nil {
		return nil
	}
	return p.layers
}

// AudioOrder returns the most kbit/s that the microphone's next frame should have, or 0 for no limit. Ask once for each tick, or never.
func (c *Call) AudioOrder() float64 { return c.call.AudioOrder().Kbps }

// WriteAudio is WriteVideo for the microphone, 50 times a second.
func (c *Call) WriteAudio(captured int64, data []byte) error {
	return c.call.WriteAudio(timeOf(captured), data)
}

// A Frame is another party's audio or Video.
type Frame struct {
	From, Path string
	Video      bool
	Stay       int32
	Number     int64
	Layer      int32
	Key        bool
	Ref        int64
	Data       []byte
	// At is when it was handed over, by Now, and Age the most microseconds that it could then be after capture.
	At, Age int64
	// DecodeOnly marks video that is not to be shown, but that later frames of its Layer refer to.
	DecodeOnly bool
	// Assumed is the microseconds that have been taken off Age on somebody's word, as in the SDK. Age plus Assumed holds even if that is false.
	Assumed int64
	// Track is empty for the camera and the microphone. Captured is in microseconds by the sender's clock, since its Stay began.
	Track    string
	Captured int64
}

// Read waits for the next frame. Keep reading during Hangup, until the error is CodeEnded.
func (c *Call) Read(waitMs int32) (*Frame, error) {
	ctx, cancel := within(waitMs)
	defer cancel()
	f, err := c.call.Read(ctx)
	if err != nil {
		return nil, err
	}
	return &Frame{
		From: f.From, Path: f.Path, Video: f.Kind == harborline.Video, Stay: int32(f.Stay), Number: int64(f.Number),
		Layer: int32(f.Layer), Key: f.Key, Ref: int64(f.Ref), Data: f.Data,
		At: micros(f.At), Age: f.Age.Microseconds(), DecodeOnly: f.DecodeOnly, Assumed: f.Assumed.Microseconds(),
		Track: f.Track, Captured: f.Captured.Microseconds(),
	}, nil
}

// AskForKey asks a party for a key frame.
func (c *Call) AskForKey(from string) { c.call.AskForKey(from) }
