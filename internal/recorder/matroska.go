package recorder

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"time"

	"github.com/at-wat/ebml-go"
	"github.com/at-wat/ebml-go/webm"
)

// A Disk is an empty file.
type Disk interface {
	io.WriterAt
	Truncate(size int64) error
	Sync() error
}

// Matroska lists its tracks before any frame, and parties come at any time. So the file begins with room for them, and for its length,
// which are filled in as it grows. It can be played after any write, and after any part of one.
const infoRoom, tracksRoom = 512, MaxTracks * (maxPrivate + 512)

// Unfinished ends a file's title until its recorder has stopped in good order.
const Unfinished = " (unfinished)"

// A matroska writes the file.
type matroska struct {
	disk   Disk
	title  string
	date   time.Time
	length time.Duration
	// These are where the next of each is to be written, and where the tracks' room ends.
	infoAt, trackAt, clusterAt, tracksEnd int64
	// quietAt is where the silence after the last frame begins, which is no part of the length.
	quietAt int64
}

// element encodes one. Only a type that the library cannot encode would fail.
func element(name string, value any, options ...ebml.MarshalOption) []byte {
	var b bytes.Buffer
	if err := ebml.Marshal(&map[string]any{name: value}, &b, options...); err != nil {
		panic(err)
	}
	return b.Bytes()
}

// A void is room that players skip. With longSizes, its id and size take voidHead.
const voidHead = 9

var longSizes = ebml.WithDataSizeLen(8)

// padded fills up so much room with a void.
func padded(b []byte, room int64) []byte {
	return append(b, element("Void", make([]byte, int(room)-len(b)-voidHead), longSizes)...)
}

func newMatroska(disk Disk, title string) (*matroska, error) {
	m := &matroska{disk: disk, title: title, date: time.Now()}
	header := *webm.DefaultEBMLHeader
	header.DocType = "matroska"
	head := bytes.NewBuffer(element("EBML", header))
	ebml.Marshal(&struct {
		Segment struct{} `ebml:"Segment,size=unknown"`
	}{}, head)
	all := slices.Concat(head.Bytes(), m.info(Unfinished), element("Tracks", struct{ Void []byte }{make([]byte, tracksRoom-voidHead)}, longSizes))
	m.infoAt, m.tracksEnd = int64(head.Len()), int64(len(all))
	m.trackAt, m.clusterAt, m.quietAt = m.tracksEnd-tracksRoom, m.tracksEnd, m.tracksEnd
	return m, m.put(all, 0)
}

func (m *matroska) put(b []byte, at int64) error {
	_, err := m.disk.WriteAt(b, at)
	return err
}

func (m *matroska) info(state string) []byte {
	return padded(element("Info", struct {
		TimecodeScale         uint64
		Duration              float64
		DateUTC               time.Time
		MuxingApp, WritingApp string
		Title                 string
	}{uint64(time.Millisecond), float64(m.length.Milliseconds() + 1), m.date, "ebml-go", "harborline record", m.title + state}), infoRoom)
}

func (m *matroska) addTrack(t track) error {
	entry := webm.TrackEntry{Name: t.title, TrackNumber: uint64(t.number), TrackUID: uint64(t.number), CodecID: string(t.codec), CodecPrivate: t.private}
	if t.codec == Opus {
		entry.TrackType, entry.Audio, entry.SeekPreRoll = 2, &webm.Audio{SamplingFrequency: sampleRate, Channels: uint64(t.channels)}, uint64(80*time.Millisecond)
	} else {
		entry.TrackType, entry.Video = 1, &webm.Video{PixelWidth: uint64(t.width), PixelHeight: uint64(t.height)}
	}
	encoded := element("TrackEntry", entry)
	b, at := padded(encoded, m.tracksEnd-m.trackAt)[:len(encoded)+voidHead], m.trackAt
	m.trackAt += int64(len(encoded))
	if err := m.put(b[voidHead:], at+voidHead); err != nil { // the old void hides this until it is whole
		return err
	}
	return m.put(b[:voidHead], at)
}

// write adds a cluster. If the disk takes only a part of it, that is taken off again.
func (m *matroska) write(c cluster) error {
	for _, t := range c.tracks {
		if err := m.addTrack(t); err != nil {
			return err
		}
	}
	first := c.blocks[0].at.Milliseconds()
	out := webm.Cluster{Timecode: uint64(first)}
	for _, b := range c.blocks {
		out.SimpleBlock = append(out.SimpleBlock, ebml.Block{TrackNumber: uint64(b.track), Timecode: int16(b.at.Milliseconds() - first), Keyframe: b.key, Data: [][]byte{b.data}})
	}
	encoded := element("Cluster", out)
	if err := m.put(encoded, m.clusterAt); err != nil {
		return errors.Join(err, m.disk.Truncate(m.clusterAt))
	}
	if m.clusterAt += int64(len(encoded)); c.quiet {
		return nil
	}
	m.quietAt, m.date, m.length = m.clusterAt, c.zero, c.blocks[len(c.blocks)-1].at+soundTick
	return m.put(m.info(Unfinished), m.infoAt)
}

// finish says that the file is whole, once all of it is on the disk.
func (m *matroska) finish() error {
	if err := errors.Join(m.disk.Truncate(m.quietAt), m.disk.Sync()); err != nil {
		return err
	}
	return errors.Join(m.put(m.info(""), m.infoAt), m.disk.Sync())
}
