package check

import (
	"github.com/harborline/harborline/internal/proving/record"
)

// A FileScore is how one file went: how many of its Size in Bytes its receiver read, in so many Seconds from the offer.
type FileScore struct {
	From    string  `json:"from"`
	To      string  `json:"to"`
	Name    string  `json:"name"`
	Size    int64   `json:"size"`
	Bytes   int64   `json:"bytes"`
	Seconds float64 `json:"seconds"`
	Done    bool    `json:"done"`
}

// A fileEnd is what one party recorded of a file.
type fileEnd struct {
	accepted, ended int
	last            record.File
	at              float64
}

func (c *checker) fileEnd(party string, offer record.File) (e fileEnd) {
	for micros, line := range record.All[record.File](c.run[party]) {
		switch {
		case line.From != offer.From || line.Name != offer.Name, line.State == record.FileOffered:
		case line.State == record.FileAccepted:
			e.accepted++
		default:
			e.ended, e.last, e.at = e.ended+1, line, c.since(micros)
		}
	}
	return e
}

// files checks that each arrives whole and once, or that both ends are told.
func (c *checker) files() {
	for _, p := range c.scenario.Parties {
		if len(p.Files) == 0 {
			continue
		}
		for micros, offer := range record.All[record.File](c.run[p.ID]) {
			if offer.State == record.FileOffered {
				c.file(c.since(micros), offer)
			}
		}
	}
}

func (c *checker) file(offeredAt float64, offer record.File) {
	sender, receiver := c.fileEnd(offer.From, offer), c.fileEnd(offer.To, offer)
	name, done := offer.From+">"+offer.To+" "+offer.Name, receiver.last.State == record.FileDone
	c.Files = append(c.Files, FileScore{offer.From, offer.To, offer.Name, offer.Bytes, receiver.last.Bytes, hundredths(max(receiver.at-offeredAt, 0)), done})
	differs := receiver.last.Bytes != offer.Bytes || sender.ended > 0 && receiver.last.Sum != sender.last.Sum
	switch {
	case done && differs:
		c.breaks("file", "%s was read as %d bytes with the sum %s, and sent as %d with %s", name, receiver.last.Bytes, receiver.last.Sum, offer.Bytes, sender.last.Sum)
	case sender.last.State == record.FileDone && !done:
		c.breaks("file", "%s was said to be delivered, and was not", name)
	case receiver.accepted > 1 && !c.faults.stopped(offer.To):
		c.breaks("file", "%s was offered %d times", name, receiver.accepted)
	case sender.ended == 0 && !c.faults.stopped(offer.From):
		c.breaks("file", "%s never ended for its sender", name)
	case receiver.ended < receiver.accepted && !c.faults.stopped(offer.To):
		c.breaks("file", "%s never ended for its receiver", name)
	}
}
