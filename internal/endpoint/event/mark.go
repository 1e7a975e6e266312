package event

import (
	"errors"
	"fmt"
	"slices"
)

// MaxMarkPoints makes a mark at most about 2 kB, which holds a message up for three round trips.
const MaxMarkPoints = 500

// A Mark is Lines that are drawn on one frame of a Party's picture. The zero value is no mark.
type Mark struct {
	// Track is empty for the camera.
	Party, Track string
	Stay         int
	Frame        uint32
	Lines        [][]Point
}

// A Point is across and down a picture, each from 0 to 1.
type Point [2]float32

func (p Point) outside() bool { return !(min(p[0], p[1]) >= 0 && max(p[0], p[1]) <= 1) }

// CheckLines accepts those that a Mark can have.
func CheckLines(lines [][]Point) error {
	points := 0
	for _, line := range lines {
		if len(line) == 0 || slices.ContainsFunc(line, Point.outside) {
			return errors.New("a line needs one or more points, each of two numbers from 0 to 1")
		}
		points += len(line)
	}
	if points > MaxMarkPoints {
		return fmt.Errorf("a mark of %d points is over the limit of %d", points, MaxMarkPoints)
	}
	return nil
}

// MarkChange says that the party it is From has a new Mark, in place of its last.
type MarkChange struct {
	From string
	Mark
}

func (MarkChange) event() {}
