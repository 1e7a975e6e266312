package harborline

import "github.com/harborline/harborline/internal/endpoint/event"

// MaxMarkPoints is the most that all the lines of a [Mark] may have.
const MaxMarkPoints = event.MaxMarkPoints

// A Mark is Lines that are drawn on one picture, which is named by the From, Track, Stay and Number of its [Frame]: here Party, Track, Stay and Frame.
// For the party that sent the picture, Stay is 0 and Frame counts its calls of WriteVideo, as its orders do. The zero value is no mark.
type Mark = event.Mark

// A Point is across and down a picture, each from 0 to 1, so it holds at any size.
type Point = event.Point

// MarkChange says that the party it is From has a new [Mark], in place of its last. A party's mark ends with its stay, with no event of its own.
type MarkChange = event.MarkChange

// Mark names the frame, with lines on it or none.
func (f Frame) Mark(lines ...[]Point) Mark {
	return Mark{Party: f.From, Track: f.Track, Stay: f.Stay, Frame: f.Number, Lines: lines}
}

// Point shows the other parties a mark, in place of this party's last. It may be called at each move of a finger, since a party that is behind gets
// only the newest. The mark goes when its picture's track or stay ends, and the error then wraps [ErrNoTrack]. It does not keep the lines.
//
// To show a mark on its own picture, a sender keeps the last few seconds of that. So point as soon as a picture is frozen, before there are lines.
func (c *Call) Point(m Mark) error { return c.driver.Point(m) }
